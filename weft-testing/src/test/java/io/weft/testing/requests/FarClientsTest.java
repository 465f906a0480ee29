package io.weft.testing.requests;

import static io.weft.testing.requests.Operator.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Reader;
import io.weft.client.Weft;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nearby clients repeat a call without a pause, and one that is further away makes it too. */
class FarClientsTest {
    private final Operator operator = new Operator();
    private int nearCalls;

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void aFarAdminChangesASetting(int near) {
        check(near, weft -> weft.admin().changeSettings(Map.of("retention.time", (30 + nearCalls % 7) + "d")));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aFarReaderJoinsAGroup(int near) {
        check(near, weft -> weft.reader().group(GROUP).sharedByKey().openAsync().thenCompose(Reader::closeAsync));
    }

    @Test
    void andOneThatIsOverASecondAway() {
        check(
                1,
                Duration.ofMillis(600),
                Duration.ofSeconds(60),
                weft -> weft.admin().changeSettings(Map.of("retention.time", "30d")));
    }

    private void check(int near, Function<Weft, CompletableFuture<?>> call) {
        check(near, Duration.ofMillis(50), Duration.ofSeconds(3), call);
    }

    private void check(int near, Duration delay, Duration limit, Function<Weft, CompletableFuture<?>> call) {
        operator.cluster.world().network().slow(operator.machine, delay);
        CompletableFuture<?> failed = new CompletableFuture<>();
        for (int i = 0; i < near; i++) {
            repeat(operator.cluster.client("near" + i), call, failed);
        }
        operator.cluster.world().runUntil("they are busy", Duration.ofSeconds(5), () -> nearCalls > 20);
        int before = nearCalls;

        for (int i = 0; i < 3; i++) {
            CompletableFuture<?> far = call.apply(operator.weft);
            operator.cluster.world().runUntil("the far call ends", limit, far::isDone);
            assertThat(far).isCompleted();
        }

        assertThat(failed).isNotDone();
        assertThat(nearCalls).isGreaterThan(before + 10);
    }

    private void repeat(Weft weft, Function<Weft, CompletableFuture<?>> call, CompletableFuture<?> failed) {
        call.apply(weft).whenComplete((reply, failure) -> {
            if (failure == null) {
                nearCalls++;
                repeat(weft, call, failed);
            } else {
                failed.completeExceptionally(failure);
            }
        });
    }
}
