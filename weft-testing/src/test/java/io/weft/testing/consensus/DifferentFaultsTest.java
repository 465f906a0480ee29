package io.weft.testing.consensus;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The three first voters of a new cluster, whose files differ in `faults`. */
class DifferentFaultsTest {
    private final SimCluster cluster = new SimCluster(1, 1);

    private void startWithNoFaultsOn(Integer... nodes) {
        List.of(nodes).forEach(node -> cluster.set(node, "faults", "0"));
        cluster.init();
        cluster.machines().forEach(machine -> machine.expectHalt());
        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(10));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void oneFileDoesNotLowerTheCopies(int odd) {
        startWithNoFaultsOn(odd);

        assertThat(cluster.status().faults()).isEqualTo(1);
        assertThat(cluster.machine(odd).host().haltReason()).contains("faults is 0 here and 1 in the cluster");
    }

    @Test
    void statusNamesTheValuesAndTheClusterFormsOnceTheyAgree() {
        startWithNoFaultsOn(1, 2);
        cluster.awaitStatus("it says why", report -> report.waitingFor().contains("{1=0, 2=0, 3=1}"));

        for (int node : List.of(1, 2)) {
            cluster.machine(node).kill();
            cluster.set(node, "faults", "1").start(node);
        }

        assertThat(cluster.awaitHealthy().faults()).isEqualTo(1);
    }

    @Test
    void votersThatAgreeMayChooseLess() {
        startWithNoFaultsOn(1, 2, 3);

        assertThat(cluster.awaitHealthy().faults()).isZero();
    }
}
