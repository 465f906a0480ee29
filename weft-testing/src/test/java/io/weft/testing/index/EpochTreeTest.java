package io.weft.testing.index;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Weft;
import io.weft.core.cluster.Tree;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimMachine;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Which nodes of a large cluster get the epochs. */
class EpochTreeTest {
    private static final int NODES = 40;

    @Test
    void brokersFollowTheEpochsOnlyWhileSomebodyReadsFromThem() {
        SimCluster cluster = new SimCluster(2, 2);
        while (cluster.ids().size() < NODES) {
            cluster.addNode("broker");
        }
        cluster.start().world().run(ofSeconds(15));
        assertThat(following(cluster)).isEqualTo(Tree.FANOUT);

        SimLoad load = new SimLoad(cluster);
        // Filtered readers wake no node at the bottom of the tree, and one whole reader may happen to ask the top.
        Weft readers = cluster.client("readers");
        for (int i = 0; i < 8; i++) {
            cluster.await(readers.reader().openAsync());
        }
        cluster.world().run(ofSeconds(2));
        assertThat(following(cluster)).isGreaterThan(Tree.FANOUT);
        assertThat(load.finish().acknowledged()).isPositive();

        load.machines().forEach(SimMachine::kill);
        cluster.clientMachine("readers").kill();
        cluster.world().run(ofSeconds(40));
        assertThat(following(cluster)).isEqualTo(Tree.FANOUT);

        Weft late = cluster.client("late");
        assertThat(cluster.await(late.log().positionAtAsync(Instant.EPOCH))).isZero();
    }

    private static long following(SimCluster cluster) {
        return cluster.machines().stream()
                .filter(machine -> machine.traffic().connections(Service.EPOCHS) > 0)
                .count();
    }
}
