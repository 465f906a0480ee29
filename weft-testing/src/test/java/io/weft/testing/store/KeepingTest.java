package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.front.Status;
import io.weft.testing.sim.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Inventory, repair, scrubbing and deletion, as seen on the brokers' disks. */
class KeepingTest {
    @Test
    void anOldDiskCountsOnlyForWhatItReallyHas() {
        StoreRig rig = new StoreRig(1, 1, 2, "segment.bytes", "8MiB");
        StoreRig.Load load = rig.new Load(1);
        rig.run(500);
        SimDisk.Backup old = rig.machine(2).disk().backUp();
        rig.run(500);
        load.finish();
        rig.machine(2).kill();
        rig.machine(2).disk().restore(old);
        rig.start(2);
        rig.verify();

        rig.awaitWhole();
        rig.destroy(1);
        rig.verify();
    }

    @Test
    void anOldOpenFileIsNotTrustedForItsSize() throws IOException {
        StoreRig rig = new StoreRig(11, 1, 2, "segment.bytes", "8MiB", "scrub.rate", "1KiB");
        StoreRig.Load load = rig.new Load(1);
        rig.run(200);
        SimDisk.Backup old = rig.machine(2).disk().backUp();
        rig.run(200);
        load.finish();
        rig.machine(2).kill();
        rig.machine(2).disk().restore(old);
        // A reused file goes on with the bytes of its last segment.
        Disk folder = rig.machine(2).disk().folder("data/segments");
        for (String name : folder.list()) {
            folder.open(name).write(1 << 20, Unpooled.wrappedBuffer(new byte[] {1}));
        }
        rig.start(2);
        rig.world.runUntil(
                "all copies count",
                Duration.ofSeconds(10),
                () -> rig.root.catalog().underReplicatedSegments() == 0);

        rig.destroy(1);
        rig.verify();
    }

    @Test
    void repairBesideAppendsIsNotHeldUpBySlowSyncs() {
        StoreRig rig = new StoreRig(12, 1, 3, "segment.bytes", "4MiB");
        StoreRig.Load load = rig.new Load(1);
        rig.run(60_000);
        rig.ids().forEach(node -> rig.machine(node).disk().setSyncTime(Duration.ofMillis(30)));
        int lost = rig.machine(2).disk().usedBytes() > rig.machine(3).disk().usedBytes() ? 2 : 3;
        long sinceNs = rig.world.nowNs();
        rig.destroy(lost);
        rig.run(100);
        rig.world.runUntil(
                "all is repaired",
                Duration.ofSeconds(60),
                () -> rig.root.catalog().underReplicatedSegments() == 0);

        double bytesPerSecond = rig.counter("weft.store.repaired.bytes") * 1e9 / (rig.world.nowNs() - sinceNs);
        System.out.printf("Repaired %.1f MB a second (simulated)%n", bytesPerSecond / 1e6);
        assertThat(bytesPerSecond).isGreaterThan(1.5e6);
        load.finish();
        rig.verify();
    }

    @Test
    void aRestartCopiesNothing() {
        StoreRig rig = written(new StoreRig(2, 2, 5));
        rig.machine(2).cutPower();
        rig.start(2);
        assertThat(rig.root.catalog().underReplicatedSegments()).isPositive();

        rig.awaitWhole();
        assertThat(rig.counter("weft.store.repaired.bytes")).isZero();
    }

    @Test
    void aBrokerThatWasReplacedTakesItsCopiesBackAndTheOthersDeleteTheirs() {
        StoreRig rig = written(new StoreRig(3, 2, 5));
        rig.awaitWhole();
        List<List<String>> before =
                rig.ids().stream().map(node -> sealedFiles(rig, node)).toList();
        rig.machine(2).kill();
        rig.root.declareDead(2);
        rig.awaitWhole();
        assertThat(rig.root.catalog().segmentsOn(2)).isZero();

        rig.start(2);
        rig.awaitWhole();
        assertThat(rig.ids()).map(node -> sealedFiles(rig, node)).isEqualTo(before);
        assertEverySegmentHasFiles(rig, 3);
    }

    @Test
    void drainingMovesEveryCopyAway() {
        StoreRig rig = new StoreRig(4, 1, 3);
        StoreRig.Load load = rig.new Load(1);
        rig.run(1000);
        rig.root.drain(2);
        rig.world.runUntil(
                "node 2 is drained",
                Duration.ofSeconds(10),
                () -> rig.root.catalog().segmentsOn(2) == 0);
        load.finish();

        rig.destroy(2);
        rig.destroy(1);
        rig.verify();
    }

    @Test
    void theScrubFindsDamageThatNobodyReads() {
        StoreRig rig = written(new StoreRig(5, 1, 2));
        rig.awaitWhole();
        sealedFiles(rig, 2).forEach(path -> rig.machine(2).disk().flipBit(path, 50));
        rig.awaitWhole();

        assertThat(rig.counter("weft.store.damaged"))
                .isEqualTo(sealedFiles(rig, 2).size());
        rig.destroy(1);
        rig.verify();
    }

    @Test
    void aFileThatIsDeletedUnderARunningBrokerIsMadeAgain() throws IOException {
        StoreRig rig = written(new StoreRig(10, 1, 2));
        for (String name : rig.machine(2).disk().folder("data/segments").list()) {
            rig.machine(2).disk().folder("data/segments").delete(name);
        }
        rig.awaitWhole();
        rig.awaitWhole();

        assertEverySegmentHasFiles(rig, 2);
        rig.destroy(1);
        rig.verify();
    }

    @Test
    void copiesThatAreAllDamagedInDifferentPlacesArePutTogether() {
        StoreRig rig = written(new StoreRig(6, 1, 2));
        rig.awaitWhole();
        String path = sealedFiles(rig, 1).get(0);
        rig.machine(1).disk().flipBit(path, 50);
        rig.machine(2).disk().flipBit(path, 20_000);
        rig.verify();

        rig.awaitWhole();
        assertThat(rig.root.catalog().lostSegments()).isZero();
        rig.destroy(1);
        rig.verify();
    }

    @Test
    void losingEveryCopyIsNoticedAndUndoneWhenADiskComesBack() {
        StoreRig rig = written(new StoreRig(7, 1, 2));
        SimDisk.Backup disk = rig.machine(2).disk().backUp();
        rig.ids().forEach(rig::destroy);
        rig.ids().forEach(rig::start);
        rig.run(1000);
        assertThat(rig.root.catalog().lostSegments()).isPositive();

        rig.machine(2).kill();
        rig.machine(2).disk().restore(disk);
        rig.start(2);
        rig.awaitWhole();
        assertThat(rig.root.catalog().lostSegments()).isZero();
        rig.verify();
    }

    @Test
    void retentionBySizeKeepsDisksLevelAndReusesFiles() {
        StoreRig rig = new StoreRig(8, 2, 5, "retention.bytes", "512KiB");
        List<StoreRig.Load> loads =
                rig.ids().stream().map(node -> rig.new Load(node)).toList();
        rig.run(6_000);
        // Segments linger before they close, and do so in bursts, so one moment says little about the rest of a disk.
        Map<Integer, Long> sums = new HashMap<>();
        for (int sample = 0; sample < 40; sample++) {
            rig.run(97);
            for (int node : rig.ids()) {
                sums.merge(node, rig.machine(node).disk().usedBytes(), Long::sum);
                assertThat(rig.machine(node).disk().usedBytes()).isBetween(400L << 10, 800L << 10);
            }
        }
        assertThat(sums.values()).allSatisfy(sum -> assertThat(sum / 40).isLessThan(768L << 10));
        loads.forEach(StoreRig.Load::finish);
        rig.awaitWhole();

        assertThat(rig.root.view().start()).isBetween(rig.log.size() / 2L, rig.log.size() - 1000L);
        assertThat(rig.machine(1).disk().usedBytes()).isLessThan(600 << 10);
        rig.verify();
    }

    @Test
    void retentionByTimeTrimsAtTheAgeAndNotBefore() {
        StoreRig rig = written(new StoreRig(9, 1, 3, "retention.time", "20s"));
        rig.run(17_500);
        assertThat(rig.root.view().start()).isZero();

        rig.run(5000);
        assertThat(rig.root.view().start()).isEqualTo(rig.log.size());
        assertThat(sealedFiles(rig, 1)).isEmpty();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("weft.seeds", 12));
    }

    /** Up to f brokers at a time lose their disk or its contents, and any number lose power or are wrongly declared dead. */
    @ParameterizedTest
    @MethodSource("seeds")
    void nothingIsLostInRoundsOfRandomFaults(long seed) {
        int faults = 1 + (int) (seed % 2);
        StoreRig rig = new StoreRig(seed, faults, 2 * faults + 1, "segment.bytes", "16KiB", "repair.delay", "50ms");
        SplittableRandom random = rig.world.random();
        Map<Integer, SimDisk.Backup> backups = new HashMap<>();
        for (int round = 0; round < 4; round++) {
            List<StoreRig.Load> loads =
                    rig.ids().stream().map(node -> rig.new Load(node)).toList();
            rig.run(random.nextInt(200));
            rig.ids()
                    .forEach(node -> backups.merge(
                            node, rig.machine(node).disk().backUp(), (old, now) -> random.nextBoolean() ? old : now));
            rig.run(random.nextInt(200));
            List<Integer> victims = new ArrayList<>(rig.ids());
            for (int i = 0; i < faults; i++) {
                int node = victims.remove(random.nextInt(victims.size()));
                rig.machine(node).cutPower();
                switch (random.nextInt(3)) {
                    case 0 -> rig.machine(node).disk().wipe();
                    case 1 -> rig.machine(node).disk().restore(backups.get(node));
                    default -> rig.machine(node).disk().flipBit(path -> path.endsWith(".segment"));
                }
                rig.root.declareDead(node);
            }
            loads.forEach(load -> load.sending = false);
            for (int step = 0; step < 12; step++) {
                rig.run(random.nextInt(400));
                int node = 1 + random.nextInt(rig.ids().size());
                if (!rig.machine(node).isRunning()) {
                    rig.start(node);
                } else if (random.nextBoolean()) {
                    rig.machine(node).disk().cutPowerAfter(random.nextInt(30));
                } else {
                    rig.machine(node).kill();
                    rig.root.declareDead(node);
                }
                rig.root.reload();
            }
            rig.ids().forEach(node -> rig.machine(node).disk().cutPowerAfter(-1));
            rig.ids().stream().filter(node -> !rig.machine(node).isRunning()).forEach(rig::start);
            rig.verify();
            rig.run(5000);
            rig.awaitWhole();
            assertEverySegmentHasFiles(rig, faults + 1);
        }
    }

    /**
     * While a segment stays closing, idle shards get a new generation every two seconds, which would cut their
     * checkpoints short.
     */
    @Test
    void aLostBrokersSegmentsCloseAndTheShardsAreThenLeftAlone() {
        FilledCluster filled = new FilledCluster(FilledCluster.withBrokers(3).set("shards", "96")).publish(60);
        filled.destroy(4);
        filled.run(12);

        Status.Report report = filled.cluster.status();
        List<Status.Shard> shards = report.shards();
        assertThat(shards).hasSize(96);
        assertThat(report.underReplicatedSegments()).isZero();
        filled.run(6);
        assertThat(filled.cluster.status().shards()).isEqualTo(shards);
    }

    private static StoreRig written(StoreRig rig) {
        StoreRig.Load load = rig.new Load(1);
        rig.run(2000);
        load.finish();
        return rig;
    }

    private static List<String> sealedFiles(StoreRig rig, int node) {
        return rig.machine(node).disk().paths().stream()
                .filter(path -> path.endsWith(".segment"))
                .toList();
    }

    private static void assertEverySegmentHasFiles(StoreRig rig, int copies) {
        List<String> files = rig.ids().stream()
                .flatMap(node -> sealedFiles(rig, node).stream())
                .toList();
        rig.log.stream()
                .map(record -> record.ref().segment())
                .distinct()
                .forEach(segment -> assertThat(files.stream()
                                .filter(path -> path.endsWith("/" + segment + ".segment"))
                                .count())
                        .as("copies of segment %d", segment)
                        .isEqualTo(copies));
    }
}
