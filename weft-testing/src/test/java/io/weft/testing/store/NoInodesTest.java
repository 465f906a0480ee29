package io.weft.testing.store;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.DiskSet;
import io.weft.core.store.SegmentStore;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Done;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.List;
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

    /** No appends run, whose failures would put the disk in doubt by themselves. */
    @Test
    void repairTurnsToTheDiskWithFewerFreeBytes() throws IOException {
        SimMachine broker = cluster.machine(4);
        broker.addDisk("second");
        broker.disks().get("second").setCapacity(4L << 30);
        SimHost host = broker.start(cluster.settings(4));
        Loop loop = host.newLoop("main");
        DiskLoops keeper = new DiskLoops(host, loop, "keeper", 1);
        DiskSet store = new DiskSet(host);
        loop.execute(() -> store.start(loop, keeper, () -> {}, segment -> {}));
        cluster.world().run(ofSeconds(1));
        broker.disk().lackInodes(true);

        for (long segment : List.of(1L, 2L, 3L)) {
            loop.execute(() -> keeper.submit(() -> importCopy(store, segment), done -> {}, failure -> {}));
            cluster.world().run(ofSeconds(7));
        }

        assertThat(store.segments()).contains(2, 3);
    }

    private static Done importCopy(DiskSet store, long segment) throws IOException {
        SegmentStore.Import copy = store.beginImport(segment, SegmentStore.Use.REPAIR);
        copy.write(0, Unpooled.copyLong(segment));
        copy.finish(Long.BYTES);
        return new Done();
    }
}
