package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code /ready} waits for no repair that cannot happen. */
class GateWithoutRoomTest {
    private static final long RESERVE = 4 << 20;

    @Test
    void aSmallRackThatHasRoomOnlyForPublishersHoldsUpNoStart() {
        SimCluster cluster = brokers(4).set("rack", "a").set(7, "rack", "b");
        FilledCluster filled = new FilledCluster(cluster).settle();
        Gates gates = new Gates(filled);
        cluster.stop(7);
        filled.publish(600).run(12);
        leaveLittleRoom(filled, 7);
        gates.start(7);
        filled.run(20);

        cluster.stop(4);
        gates.start(4);

        gates.awaitAll();
        assertThat(cluster.status().oneRackLeft()).isFalse();
        assertThat(cluster.status().segmentsInTooFewRacks()).isPositive();
    }

    /** With 10 brokers, more refuse than repair tries while the first of them rests. */
    @ParameterizedTest
    @ValueSource(ints = {4, 10})
    void brokersWithoutRoomOrDiskHoldUpNoStart(int count) {
        SimCluster cluster = brokers(count);
        FilledCluster filled = new FilledCluster(cluster).settle();
        Gates gates = new Gates(filled);
        List<Integer> small = cluster.ids().subList(5, 3 + count);
        small.forEach(cluster::stop);
        filled.publish(600).run(12);
        for (int node : small) {
            leaveLittleRoom(filled, node);
            gates.start(node);
        }
        filled.disk(5).failWhere((operation, path) -> true);
        filled.run(10);

        cluster.stop(7);
        gates.start(7);

        gates.awaitAll();
        assertThat(cluster.status().underReplicatedSegments()).isPositive();
    }

    private static SimCluster brokers(int count) {
        return FilledCluster.withBrokers(count)
                .set("disk.reserved.bytes", "" + RESERVE)
                .set("shard.checkpoint.time", "1h");
    }

    private static void leaveLittleRoom(FilledCluster filled, int node) {
        filled.disk(node).setCapacity(filled.disk(node).usedBytes() + RESERVE + (100 << 10));
    }
}
