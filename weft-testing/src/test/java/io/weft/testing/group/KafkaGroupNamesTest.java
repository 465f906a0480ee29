package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Member;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.client.Weft;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Weft's own calls meet a group that a Kafka listener has stored, with one member. */
class KafkaGroupNamesTest {
    private static final String GROUP = "billing";

    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Weft weft = cluster.client("program");

    @BeforeEach
    void storeTheGroupAsAListenerDoes() {
        Map<String, Offset> offsets = Map.of(
                KafkaGroups.IDLE,
                new Offset(0, ""),
                KafkaGroups.ROSTER,
                new Offset(1, ""),
                KafkaGroups.OWNERS,
                KafkaGroups.owners(1, List.of(new Member(7, 1, OptionalLong.empty()))),
                "orders/0",
                new Offset(0, ""));
        cluster.await(weft.groups().commitOffsetsAsync(GROUP, 1, offsets));
        assertThat(cluster.await(weft.groups().describeAsync(GROUP)).members()).hasSize(1);
    }

    @Test
    void itIsNotDeleted() {
        assertRefused(weft.groups().deleteAsync(GROUP));
    }

    @Test
    void itIsNotReset() {
        assertRefused(weft.groups().resetAsync(GROUP, 0));
    }

    @Test
    void noReaderJoinsIt() {
        assertRefused(weft.reader().group(GROUP).openAsync());
    }

    @Test
    void aListenerDoesNotTakeOverOneOfWeftsGroups() {
        cluster.await(weft.groups().resetAsync("native", 0));

        assertRefused(weft.groups().commitOffsetsAsync("native", 1, Map.of(KafkaGroups.IDLE, new Offset(0, ""))));
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE / 2 - 1, Long.MAX_VALUE - 5})
    void aGroupThatEndsUnderAHugeFenceLeavesTheFencesOfItsBucketAlone(long fence) {
        String neighbour = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "g" + i)
                .filter(name -> Buckets.ofName(name) == Buckets.ofName(GROUP))
                .findFirst()
                .orElseThrow();

        cluster.await(
                weft.groups().commitOffsetsAsync(neighbour, fence, Map.of(GroupMessages.FORGET, new Offset(0, ""))));

        assertThat(cluster.await(weft.groups().listAsync())).containsExactly(GROUP);
        assertThat(cluster.await(weft.groups().fenceAsync(neighbour))).isGreaterThan(fence);
        assertThat(cluster.await(weft.groups().fenceAsync(GROUP))).isOne();
    }

    private void assertRefused(CompletableFuture<?> call) {
        Throwable failure = cluster.await(call.handle((reply, thrown) -> thrown));

        assertThat(failure).hasMessageContaining("Kafka");
        assertThat(cluster.await(weft.groups().describeAsync(GROUP)).position()).isEmpty();
    }
}
