package io.weft.testing.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 3 still runs release 0.3. */
class DrainInAnUpgradeTest {
    @Test
    void aDrainThatCountsOnAFullDiskIsRefused() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("0.3.0.zip")));
        int full = cluster.addNode("broker");
        cluster.machine(3).speakRelease(3);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        Admin admin = Weft.on(List.of(cluster.clientMachine("operator").newLoop()), List.of("n1:7400"))
                .admin();
        cluster.await(admin.drain(3));
        cluster.world().run(Duration.ofSeconds(15));
        SimDisk disk = cluster.machine(full).disk();
        disk.setCapacity(disk.usedBytes());
        cluster.world().run(Duration.ofSeconds(2));

        assertThat(cluster.node(1).format()).isEqualTo(3);
        assertThatThrownBy(() -> cluster.await(admin.drain(2))).hasMessageContaining("[" + full + "]");
    }
}
