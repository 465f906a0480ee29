package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status.StartWait;
import io.weft.testing.cluster.SimCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code /ready} answers while three nodes are restarted or replaced, with a slow repair. */
class ReturnGateTest {
    private final SimCluster cluster =
            new SimCluster(1, 1).set("segment.bytes", "64KiB").set("repair.rate", "64KiB");
    private final FilledCluster filled = new FilledCluster(cluster).publish(400);
    private final Gates gates = new Gates(filled);

    @Test
    void replacingEachNodeOnceAllAreReadyLosesNothingAndOnlyTheNewNodeWaits() {
        for (int node : cluster.ids()) {
            cluster.stop(node);
            filled.disk(node).wipe();
            gates.start(node);
            filled.run(3);
            assertThat(gates.ready()).hasSize(2).doesNotContain(node);
            gates.awaitAll();
            assertThat(cluster.status().underReplicatedSegments()).isZero();
        }
        filled.readAll();
    }

    /** Either the copies or the votes take longer to come back. */
    @ParameterizedTest
    @ValueSource(strings = {"1s", "60s"})
    void replacingEachNodeUnderANewIdLosesNeitherCopiesNorTheRoot(String voterDelay) {
        cluster.await(filled.weft.admin().changeSettings(Map.of("voter.replace.after", voterDelay)));
        for (int old : cluster.ids()) {
            cluster.stop(old);
            filled.disk(old).wipe();
            int fresh = cluster.addNode("broker,sequencer,root");
            cluster.set(fresh, "seeds", cluster.settings(fresh - 1).values().get("listen"));
            gates.start(fresh);
            filled.run(2);
            assertThat(gates.ready()).hasSize(2).doesNotContain(fresh);
            assertThat(cluster.status().startWaits())
                    .extracting(StartWait::node)
                    .contains(fresh);

            gates.awaitAll();

            assertThat(cluster.status().underReplicatedSegments()).isZero();
            assertThat(cluster.status().absentVoters()).isEmpty();
        }
        assertThat(filled.takesAPublish()).isTrue();
        filled.readAll();
    }

    @Test
    void aNodeThatIsDownKeepsNoRunningNodeUnreadyAndOneThatRestartsOnlyUntilTheRepairEnds() {
        gates.start(cluster.addNode("broker"));
        filled.publish(400).destroy(3);
        filled.run(3);
        assertThat(gates.ready()).containsExactly(1, 2, 4);

        cluster.stop(4);
        gates.start(4);
        filled.run(3);

        assertThat(cluster.status().underReplicatedSegments()).isPositive();
        assertThat(gates.ready()).containsExactly(1, 2);
        gates.awaitAll();
        assertThat(cluster.status().underReplicatedSegments()).isZero();
    }

    @Test
    void afterAFullRestartWithoutOneNodeOnlyTheLastToStartWaits() {
        gates.start(cluster.addNode("broker"));
        filled.publish(400).run(12);
        cluster.ids().forEach(node -> cluster.machine(node).kill());

        gates.start(1, 2, 3);
        filled.run(4);

        assertThat(cluster.status().underReplicatedSegments()).isPositive();
        assertThat(gates.ready()).hasSize(2);
        gates.awaitAll();
        assertThat(cluster.status().underReplicatedSegments()).isZero();
    }
}
