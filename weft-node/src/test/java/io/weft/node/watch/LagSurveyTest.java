package io.weft.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.Lag;
import io.weft.protocol.net.Principal;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LagSurveyTest {
    private static final Lag LAG = new Lag(3, true, Map.of());

    private CompletableFuture<Map<String, Lag>> slow = new CompletableFuture<>();

    @Test
    void aSlowCountHidesNoOtherUsersLagAndIsShownOnceItComes() {
        WatchedGroup fleet = group("fleet", 7);
        List<WatchedGroup> groups = List.of(group("billing", 9), fleet);
        LagSurvey<Lag> survey = new LagSurvey<>(
                some -> some.contains(fleet) ? slow : CompletableFuture.completedFuture(Map.of("billing", LAG)));

        assertThat(survey.get(groups, Principal.TRUSTED).join()).containsOnlyKeys("billing");

        slow.complete(Map.of("fleet", LAG));
        slow = new CompletableFuture<>();
        assertThat(survey.get(groups, Principal.TRUSTED).join()).containsOnlyKeys("billing", "fleet");
    }

    private static WatchedGroup group(String name, long readScope) {
        return WatchedGroup.of(
                new GroupInfo(name, false, List.of(), 0, List.of(), OptionalLong.of(0), 3, Map.of(), 0), readScope);
    }
}
