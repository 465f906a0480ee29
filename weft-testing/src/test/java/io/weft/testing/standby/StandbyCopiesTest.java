package io.weft.testing.standby;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A standby counts and repairs its copies as a primary does. Its nodes 1 and 2 are its only brokers. */
class StandbyCopiesTest {
    private static final int IN_FIRST_RECORD = 44;

    private final Sites sites = new Sites(new SimCluster(1, 1).set("segment.bytes", "64MiB"), 1);

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void aDamagedCopyOfAnOpenSegmentIsMadeAgain(int node, boolean isPrimaryAway) {
        fill();
        if (isPrimaryAway) {
            sites.separate();
        }
        damage(node, ".part");

        assertThatOneDiskHasAll(node);
    }

    @Test
    void aCopyThatWasMadeAgainIsScrubbedWhileItsSegmentStaysOpen() {
        fill();
        sites.separate();
        damage(1, ".part");
        damage(1, ".segment");

        assertThatOneDiskHasAll(1);
    }

    private void fill() {
        sites.west.set(3, "roles", "root,sequencer");
        sites.start().world.run(ofSeconds(8));
        Publisher publisher =
                sites.east.await(sites.client(sites.east).publisher().openAsync());
        for (int i = 0; i < 30; i++) {
            sites.east.await(publisher.publish("orders", new byte[60 << 10]));
        }
        sites.awaitCaughtUp(sites.west);
    }

    private void damage(int node, String suffix) {
        double found = sites.west.metric("weft.store.damaged");
        SimDisk disk = sites.west.machine(node).disk();
        List<String> files =
                disk.paths().stream().filter(path -> path.endsWith(suffix)).toList();
        // A file begins with a hole if the store has kept the first records in its log.
        files.forEach(path -> disk.flipBitUnderCache(path, Math.max(IN_FIRST_RECORD, disk.firstUsed(path))));
        sites.world.run(ofSeconds(25));

        assertThat(files).isNotEmpty();
        assertThat(sites.west.metric("weft.store.damaged")).isEqualTo(found + files.size());
        assertThat(sites.west.status().underReplicatedSegments()).isZero();
    }

    private void assertThatOneDiskHasAll(int node) {
        sites.east.machines().forEach(SimMachine::cutPower);
        sites.west.machines().forEach(SimMachine::cutPower);
        sites.west.machine(3 - node).disk().wipe();
        sites.west.ids().forEach(sites.west::start);
        sites.world.run(ofSeconds(10));
        sites.west.await(sites.client(sites.west).admin().standby().promote());
        sites.west.awaitHealthy();

        assertThat(sites.readAll(sites.west)).hasSize(30);
    }
}
