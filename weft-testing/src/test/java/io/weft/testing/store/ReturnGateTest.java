package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.membership.ReturnGate;
import io.weft.testing.cluster.SimCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What {@code /ready} answers while three nodes are restarted or replaced, with a slow repair. */
class ReturnGateTest {
    private final SimCluster cluster =
            new SimCluster(1, 1).set("segment.bytes", "64KiB").set("repair.rate", "64KiB");
    private final FilledCluster filled = new FilledCluster(cluster).publish(400);
    private final Map<Integer, ReturnGate> gates = new HashMap<>();

    ReturnGateTest() {
        cluster.ids().forEach(node -> gates.put(node, cluster.node(node).watchReturns()));
        filled.run(2);
    }

    @Test
    void replacingEachNodeOnceAllAreReadyLosesNothingAndOnlyTheNewNodeWaits() {
        for (int node : cluster.ids()) {
            cluster.stop(node);
            filled.disk(node).wipe();
            start(node);
            filled.run(3);
            assertThat(ready()).hasSize(2).doesNotContain(node);
            for (int i = 0; i < 1000 && ready().size() < 3; i++) {
                cluster.world().run(ofMillis(100));
            }
            assertThat(ready()).hasSize(3);
            assertThat(cluster.status().underReplicatedSegments()).isZero();
        }
        filled.readAll();
    }

    @Test
    void aNodeThatIsDownKeepsNoOtherUnreadyNotEvenOneThatRestarts() {
        cluster.set(cluster.addNode("broker"), "repair.rate", "1KiB");
        start(4);
        filled.publish(400).destroy(3);
        cluster.stop(4);
        start(4);
        filled.run(3);

        assertThat(cluster.status().underReplicatedSegments()).isPositive();
        assertThat(ready()).containsExactly(1, 2, 4);
    }

    private void start(int node) {
        cluster.start(node);
        filled.run(1);
        gates.put(node, cluster.node(node).watchReturns());
    }

    private List<Integer> ready() {
        return cluster.ids().stream()
                .filter(node -> cluster.machine(node).isRunning()
                        && gates.get(node)
                                .passes(cluster.await(cluster.node(node).health())))
                .toList();
    }
}
