package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import org.junit.jupiter.api.Test;

/** A disk has free bytes, and can make no new file. */
class NoInodesTest {
    private final SimCluster cluster = FilledCluster.withBrokers(2);

    @Test
    void theClusterIsNotReadyUntilFilesCanBeMadeAgain() {
        FilledCluster filled = new FilledCluster(cluster).publish(20);
        filled.disk(4).lackInodes(true);
        for (int i = 0; i < 30 && filled.takesAPublish(); i++) {
            filled.run(1);
        }
        assertThat(filled.takesAPublish()).isFalse();

        filled.run(3);
        assertThat(cluster.status().ready()).isFalse();

        filled.disk(4).lackInodes(false);
        assertThat(filled.settle().takesAPublish()).isTrue();
        filled.readAll();
    }

    @Test
    void repairTurnsToTheDiskWithFewerFreeBytes() {
        cluster.machine(4).addDisk("second");
        cluster.machine(4).disks().get("second").setCapacity(4L << 30);
        int third = cluster.addNode("broker");
        FilledCluster filled = new FilledCluster(cluster).publish(200).settle();
        filled.disk(4).lackInodes(true);

        filled.destroy(third);

        filled.run(12);
        cluster.awaitStatus("repair has ended", report -> report.ready() && report.underReplicatedSegments() == 0);
        filled.destroy(5);
        filled.readAll();
    }
}
