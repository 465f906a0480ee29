package io.weft.testing.formats;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 3 still runs release 0.3. */
class RollbackInAnUpgradeTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    @Test
    void theLossCanBeAccepted() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("0.3.0.zip")));
        List<SimDisk.Backup> old = VOTERS.stream()
                .map(node -> cluster.machine(node).disk().backUp())
                .toList();
        int broker = cluster.addNode("broker");
        cluster.machine(3).speakRelease(3);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        // The broker gets segments with ids that the old disks do not reach by themselves.
        for (int round = 0; round < 3; round++) {
            cluster.machines().forEach(machine -> machine.kill());
            cluster.ids().forEach(cluster::start);
            cluster.awaitHealthy();
        }
        StoredCluster.check(cluster);
        cluster.machines().forEach(machine -> machine.kill());
        VOTERS.forEach(node -> cluster.machine(node).disk().restore(old.get(node - 1)));

        cluster.set(broker, "accept.root.loss", "true");
        cluster.machines().forEach(machine -> machine.expectHalt());
        cluster.ids().forEach(cluster::start);
        // As after any recovery, the nodes stop once: the voters first, and the broker when it meets them again.
        for (int round = 0; round < 2; round++) {
            cluster.world().run(ofSeconds(15));
            cluster.ids().stream()
                    .filter(node -> !cluster.machine(node).isRunning())
                    .forEach(cluster::start);
        }

        cluster.awaitHealthy();
        assertThat(cluster.node(1).format()).isEqualTo(3);
        StoredCluster.check(cluster);
    }
}
