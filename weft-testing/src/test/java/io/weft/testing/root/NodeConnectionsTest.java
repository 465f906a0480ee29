package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each connection between nodes takes a file descriptor at both ends, and a node has only so many. */
class NodeConnectionsTest {
    @Test
    @ExpectedToFail("large-cluster-does-not-form")
    void noNodesConnectionsGrowWithTheClusterWhileItForms() {
        int few = mostConnections(40);
        assertThat(mostConnections(160))
                .as("the most at one of 160 nodes, and %d of 40", few)
                .isLessThan(2 * few);
    }

    private static int mostConnections(int nodes) {
        SimCluster cluster = new SimCluster(1, 2);
        while (cluster.ids().size() < nodes) {
            cluster.addNode("broker");
        }
        int[] most = {0};
        watch(cluster, most);
        cluster.start().world().run(ofMillis(1_000));
        return most[0];
    }

    private static void watch(SimCluster cluster, int[] most) {
        for (SimMachine machine : cluster.machines()) {
            int open = Arrays.stream(Service.values())
                    .mapToInt(machine.traffic()::connections)
                    .sum();
            most[0] = Math.max(most[0], open);
        }
        cluster.world().after(ofMillis(10), () -> watch(cluster, most));
    }
}
