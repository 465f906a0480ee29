package io.weft.testing.kafka;

import static io.weft.client.KafkaGroups.PARTITION_COUNTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Weft;
import io.weft.protocol.front.Buckets;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The table of Kafka's topics is a group, and shares its bucket with users' groups. */
class PartitionTableRoomTest {
    private static final int TOPICS = 10_000;

    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Weft client = cluster.client("operator");
    private final String neighbour = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "group-" + i)
            .filter(name -> Buckets.ofName(name) == Buckets.ofName(PARTITION_COUNTS))
            .findFirst()
            .orElseThrow();

    @Test
    void itHoldsTheMostTopicsWithTheLongestNamesThroughARestart() {
        for (int from = 0; from < TOPICS; from += 1000) {
            assertThat(add(PARTITION_COUNTS, from, 1000)).isTrue();
        }
        assertThat(add(neighbour, 0, 1000)).isTrue();

        cluster.world().run(Duration.ofSeconds(25));
        cluster.machines().forEach(SimMachine::kill);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        assertThat(cluster.await(client.groups().describeAsync(PARTITION_COUNTS))
                        .offsets()
                        .size())
                .isEqualTo(TOPICS);
    }

    @Test
    void aGroupThatFillsTheBucketKeepsNoTopicOut() {
        int added = 0;
        while (add(neighbour, added, 100)) {
            added += 100;
        }

        assertThat(added).isBetween(3000, 4000);
        assertThat(add(PARTITION_COUNTS, 0, 100)).isTrue();
    }

    private boolean add(String group, int from, int count) {
        Map<String, Offset> entries = IntStream.range(from, from + count)
                .boxed()
                .collect(Collectors.toMap("%0249d"::formatted, i -> new Offset(1, "max.message.bytes=8388608")));
        return cluster.await(
                client.groups().commitOffsetsAsync(group, 1, entries).handle((done, thrown) -> thrown == null));
    }
}
