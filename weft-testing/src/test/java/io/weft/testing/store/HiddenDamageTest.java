package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.store.SegmentFiles;
import io.weft.protocol.record.Records;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that no reader meets: under the page cache, in open segments, and in blocks that were being written. */
class HiddenDamageTest {
    private static final String CASES = "io.weft.testing.store.StorageFaultsTest#cases";
    private static final int IN_HEADER = 20;
    private static final int IN_FIRST_RECORD = 44;

    @Test
    void theScrubReadsTheMediumAndNotTheCache() {
        StoreRig rig = new StoreRig(1, 1, 2);
        StoreRig.Load load = rig.new Load(1);
        rig.run(2000);
        load.finish();
        rig.awaitWhole();
        SimDisk disk = rig.machine(1).disk();
        List<String> files = files(disk, ".segment");
        files.forEach(path -> disk.flipBitUnderCache(path, IN_FIRST_RECORD));
        rig.awaitWhole();
        assertThat(rig.counter("weft.store.damaged")).isPositive().isEqualTo(files.size());
        rig.run(11_000);
        assertThat(rig.counter("weft.store.scrub.rounds")).isPositive();

        rig.destroy(2);
        rig.machine(1).cutPower();
        rig.start(1);
        rig.verify();
    }

    /** Each record takes two commits, and the disks are so slow that the scrub comes between them. */
    @Test
    void aRecordThatIsOnlyPartlyWrittenYetIsNoDamage() {
        StoreRig rig = new StoreRig(1, 1, 2, "segment.bytes", "128MiB");
        rig.extraRecordBytes = 2 << 20;
        rig.ids().forEach(node -> rig.machine(node).disk().setOperationsPerSecond(4));
        StoreRig.Load load = rig.new Load(1);
        rig.run(30_000);
        load.finish();

        assertThat(rig.counter("weft.store.damaged")).isZero();
        rig.verify();
    }

    /** As when the archive has taken them. The deletions take so long that the scrub comes between them. */
    @Test
    void copiesThatAreDeletedDuringARoundAreNoDamage() {
        StoreRig rig = new StoreRig(1, 1, 2, "segment.bytes", "4KiB");
        StoreRig.Load load = rig.new Load(1, Kind.ARCHIVE);
        rig.run(4000);
        load.finish();
        rig.awaitWhole();
        SimDisk disk = rig.machine(1).disk();
        disk.setDeleteTime(ofMillis(5));
        List<String> checked = new ArrayList<>();
        disk.failWhere((operation, path) -> operation == SimDisk.Operation.READ && !checked.add(path));
        rig.world.runUntil("a round begins", ofSeconds(20), () -> !checked.isEmpty());

        rig.log.stream().mapToLong(record -> record.ref().segment()).distinct().forEach(rig.root.catalog()::delete);
        rig.run(3000);

        assertThat(disk.paths()).doesNotContain(checked.get(0));
        assertThat(rig.counter("weft.store.damaged")).isZero();
    }

    /** As when the process is out of file handles for a moment. The next round of a large disk is days away. */
    @Test
    void aCopyThatCouldNotBeOpenedForItsCheckIsNotLeftToTheNextRound() {
        StoreRig rig = new StoreRig(1, 1, 2);
        StoreRig.Load load = rig.new Load(1);
        rig.run(2000);
        load.finish();
        rig.awaitWhole();
        SimDisk disk = rig.machine(1).disk();
        String damaged = files(disk, ".segment").get(0);
        disk.flipBitUnderCache(damaged, IN_FIRST_RECORD);
        Deque<String> failing = new ArrayDeque<>(List.of(damaged, "write-test"));
        disk.failWhere((operation, path) -> operation == SimDisk.Operation.OPEN
                && !failing.isEmpty()
                && path.endsWith(failing.element())
                && failing.poll() != null);
        for (int tenths = 0; !failing.isEmpty(); tenths++) {
            assertThat(tenths).as("the scrub reaches the copy").isLessThan(300);
            rig.run(100);
        }

        rig.run(1000);

        assertThat(rig.counter("weft.store.damaged")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {IN_HEADER, IN_FIRST_RECORD})
    void twoDamagedCopiesOfAnOpenSegmentAreCountedAndRepaired(int offset) {
        StoreRig rig = new StoreRig(2, 2, 3, "segment.bytes", "128MiB");
        StoreRig.Load load = rig.new Load(1);
        rig.run(1000);
        rig.shardsConfirm = false;
        for (int node : List.of(1, 2)) {
            SimDisk disk = rig.machine(node).disk();
            files(disk, ".part").forEach(path -> disk.flipBitUnderCache(path, offset));
        }
        rig.run(11_000);
        assertThat(rig.counter("weft.store.damaged")).isEqualTo(2);
        assertThat(rig.root.catalog().underReplicatedSegments())
                .as("although the segment cannot close yet")
                .isEqualTo(1);

        rig.shardsConfirm = true;
        load.finish();
        rig.awaitWhole();
        rig.destroy(3);
        rig.destroy(2);
        rig.machine(1).cutPower();
        rig.start(1);
        rig.verify();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGrowingCopyWhoseFileIsDeletedOrShortenedIsRepairedAtOnce(boolean deleted) throws IOException {
        StoreRig rig = new StoreRig(2, 1, 2, "segment.bytes", "128MiB");
        StoreRig.Load load = rig.new Load(1);
        rig.run(1000);
        Disk folder = rig.machine(1).disk().folder("data/segments");
        String name = folder.list().stream()
                .filter(file -> file.endsWith(".part"))
                .findFirst()
                .orElseThrow();
        if (deleted) {
            folder.delete(name);
        } else {
            try (Disk.File file = folder.open(name)) {
                file.truncate(IN_FIRST_RECORD);
            }
        }
        rig.run(2000);
        assertThat(rig.counter("weft.store.damaged")).isEqualTo(1);

        load.finish();
        rig.awaitWhole();
        rig.destroy(2);
        rig.verify();
    }

    /** With segments of the usual size, all the batches, checkpoints and epochs are in open ones. */
    @ParameterizedTest
    @MethodSource(CASES)
    void damageUnderTheCacheInOpenSegmentsIsRepairedBeforeTheOtherCopiesGo(long seed, int faults) {
        SimCluster cluster =
                new SimCluster(seed, faults).set("segment.bytes", "128MiB").start();
        SimLoad load = new SimLoad(cluster);
        cluster.world().run(ofSeconds(2));
        for (SimMachine machine : cluster.machines().subList(0, faults)) {
            files(machine.disk(), ".part").forEach(path -> machine.disk().flipBitUnderCache(path, IN_FIRST_RECORD));
        }
        cluster.awaitStatus("status shows the damage", report -> report.underReplicatedSegments() > 0);
        cluster.world().run(ofSeconds(11));
        cluster.awaitHealthy();

        cluster.machines().forEach(SimMachine::cutPower);
        cluster.machines()
                .subList(faults, 2 * faults)
                .forEach(machine -> machine.disk().wipe());
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        load.crashClient(0);
        load.finish();
    }

    @ParameterizedTest
    @MethodSource(CASES)
    void disksThatAllGarbleWhatTheyWereWritingLoseNothing(long seed, int faults) {
        SimCluster cluster = new SimCluster(seed, faults).start();
        List<SimMachine> first = cluster.machines().subList(0, faults);
        cluster.machines().forEach(machine -> machine.disk().garbleTornBlocks());
        SimLoad load = new SimLoad(cluster);
        double repairedBytes = 0;
        for (int round = 0; round < 12; round++) {
            cluster.world().run(ofMillis(500));
            if (round < 8) {
                cluster.machines()
                        .forEach(machine -> machine.disk()
                                .cutPowerAfter(cluster.world().random().nextInt(8)));
                cluster.world().run(ofMillis(20));
            } else {
                // Chance alone may never hit a segment's block.
                first.forEach(machine -> machine.disk().cutPowerInNextAppend());
                cluster.world()
                        .runUntil(
                                "the cuts", ofSeconds(10), () -> first.stream().noneMatch(SimMachine::isRunning));
            }
            cluster.machines().forEach(SimMachine::cutPower);
            cluster.ids().forEach(cluster::start);
            cluster.awaitHealthy();
            repairedBytes += cluster.metric("weft.store.repaired.bytes");
        }
        load.finish();
        assertThat(repairedBytes).as("copies that lost synced bytes").isZero();
    }

    /** A quiet log is not replaced for minutes. */
    @Test
    void damageUnderTheCacheInEveryVotersLogIsRepairedBeforeThePowerIsCut() {
        SimCluster cluster =
                new SimCluster(1, 1).set("root.snapshot.entries", "65536").start();
        // Until then appends rewrite the first block, which would mend it.
        cluster.world().run(ofSeconds(2));
        for (SimMachine machine : cluster.machines()) {
            machine.disk().paths().stream()
                    .filter(path -> path.contains("/log-"))
                    .forEach(path -> machine.disk().flipBitUnderCache(path, 100));
        }
        cluster.world().run(ofSeconds(21));
        assertThat(cluster.metric("weft.root.damaged.logs")).isEqualTo(3);

        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
    }

    /** Files are reused, and one may have records that were never ordered, so they may differ at their ends. */
    @Test
    void sealedCopiesHoldTheSameRecordsAfterKillsUnderLoad() throws IOException {
        SimCluster cluster = new SimCluster(3, 2).set("segment.bytes", "64KiB").start();
        SimLoad load = new SimLoad(cluster);
        for (int node : cluster.ids()) {
            cluster.world().run(ofSeconds(1));
            cluster.machine(node).kill();
            cluster.world().run(ofSeconds(1));
            cluster.start(node);
        }
        load.finish();
        cluster.awaitHealthy();

        Map<String, List<ByteBuf>> copies = new TreeMap<>();
        for (SimMachine machine : cluster.machines()) {
            for (String path : files(machine.disk(), ".segment")) {
                String name = path.substring(path.lastIndexOf('/') + 1);
                Disk folder = machine.disk().folder(path.substring(0, path.lastIndexOf('/')));
                try (Disk.Reader file = folder.openUncached(name)) {
                    ByteBuf bytes = Unpooled.buffer(1 << 20);
                    file.read(SegmentFiles.HEADER_BYTES, bytes, bytes.capacity());
                    int intact = new Records().intactPrefix(bytes, Long.parseLong(name.split("\\.")[0]), 0);
                    copies.computeIfAbsent(name, any -> new ArrayList<>()).add(bytes.copy(0, intact));
                }
            }
        }
        assertThat(copies).hasSizeGreaterThan(20).allSatisfy((name, each) -> {
            int shared = each.stream().mapToInt(ByteBuf::readableBytes).min().orElseThrow();
            assertThat(shared).as(name).isPositive();
            assertThat(each)
                    .as(name)
                    .extracting(copy -> copy.slice(0, shared))
                    .containsOnly(each.get(0).slice(0, shared));
        });
    }

    private static List<String> files(SimDisk disk, String suffix) {
        return disk.paths().stream().filter(path -> path.endsWith(suffix)).toList();
    }
}
