package io.weft.testing.store;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One block of a file that is no copy can be neither read nor written. */
class BadBlockTest {
    /** The last two offsets of the log are beyond its records, and appends would reach the first of them again. */
    @ParameterizedTest
    @CsvSource({
        "root/raft/log-, 0",
        "root/raft/log-, 8192",
        "root/raft/log-, 409600",
        "root/raft/log-, 4000000",
        "root/raft/spare, 0",
        "data/segments/write-test, 0"
    })
    void aNodeStartsAndGoesOn(String prefix, long offset) {
        FilledCluster filled = new FilledCluster(new SimCluster(1, 1)).publish(60);
        filled.run(6);
        filled.cluster.machines().forEach(SimMachine::kill);
        spoil(filled.disk(3), prefix, offset);
        filled.cluster.ids().forEach(filled.cluster::start);

        // The messages take several snapshots, so both of the log's files have their turn.
        filled.settle().publish(600).settle();
        assertThat(filled.cluster.machine(3).isRunning()).isTrue();
        filled.destroy(1);
        assertThat(filled.takesAPublish()).isTrue();
        filled.readAll();
    }

    @Test
    void aLogThatTheScrubCannotReadDoesNotBecomeTheSpare() throws IOException {
        SimCluster cluster =
                new SimCluster(1, 1).set("root.snapshot.entries", "65536").start();
        SimDisk disk = cluster.machine(3).disk();
        spoil(disk, "root/raft/log-", 0);
        cluster.world().run(ofSeconds(22));

        assertThat(cluster.metric("weft.root.damaged.logs")).isEqualTo(1);
        try (Disk.Reader spare = disk.folder("root/raft").openUncached("spare")) {
            assertThat(spare.read(0, Unpooled.buffer(1), 1)).isEqualTo(1);
        }
    }

    @Test
    void aDamagedLogThatCanBeReadKeepsItsSpaceOnAFullDisk() {
        SimCluster cluster =
                new SimCluster(1, 1).set("root.snapshot.entries", "65536").start();
        cluster.world().run(ofSeconds(2));
        SimDisk disk = cluster.machine(3).disk();
        disk.takeAllFreeSpace(true);
        long ownedBytes = disk.usedBytes();
        disk.paths().stream().filter(path -> path.startsWith("root/raft/log-")).forEach(path -> disk.flipBit(path, 20));
        cluster.world().run(ofSeconds(22));

        assertThat(cluster.metric("weft.root.damaged.logs")).isEqualTo(1);
        assertThat(disk.usedBytes()).isGreaterThan(ownedBytes - (1 << 20));
    }

    private static void spoil(SimDisk disk, String prefix, long offset) {
        List<String> paths =
                disk.paths().stream().filter(path -> path.startsWith(prefix)).toList();
        assertThat(paths).isNotEmpty();
        paths.forEach(path -> disk.spoilBlock(path, offset));
        disk.failWritesToBadBlocks();
    }
}
