package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Small appends, which are durable in a replica's log before they are in their segment's file. */
class JournalTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("weft.seeds", 6));
    }

    @Test
    void oneSyncServesAllTheSegmentsOfADisk() {
        StoreRig rig = new StoreRig(1, 2, 3, "segment.bytes", "128MiB");
        rig.ids().forEach(node -> rig.machine(node).disk().setSyncTime(ofMillis(5)));
        List<StoreRig.Load> loads = loads(rig);
        rig.run(2000);
        loads.forEach(StoreRig.Load::finish);

        long syncs = rig.machine(1).disk().syncs();
        assertThat(syncs)
                .as("where a sync for each of three segments makes over 800")
                .isBetween(200L, 500L);
        rig.verify();
    }

    /** With one copy of everything, no other replica can make up for a mistake. Segments close and are sealed throughout. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aLoneCopyOutlivesPowerCutsInCommitsEvacuationsAndStarts(long seed) {
        StoreRig rig = new StoreRig(seed, 0, 1, "segment.bytes", seed % 2 == 0 ? "32KiB" : "1MiB");
        SimMachine machine = rig.machine(1);
        for (int round = 0; round < 8; round++) {
            rig.new Load(1);
            rig.new Load(1);
            rig.run(100 + rig.world.random().nextInt(1500));
            machine.disk().cutPowerAfter(rig.world.random().nextInt(30));
            rig.run(100);
            machine.cutPower();
            machine.disk().cutPowerAfter(rig.world.random().nextInt(40));
            rig.start(1);
            rig.run(20);
            restart(rig);
        }
        rig.awaitWhole();
        assertThat(rig.log).hasSizeGreaterThan(2000);
        rig.verify();
    }

    /** The failure may hit a commit, an evacuation or a seal. The log must keep what a segment's file then lacks. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aFailedWriteBackLosesNothingThatWasConfirmed(long seed) {
        StoreRig rig = new StoreRig(seed, 0, 1, "segment.bytes", seed % 2 == 0 ? "32KiB" : "1MiB");
        SimDisk disk = rig.machine(1).disk();
        disk.forgetFailedWrites();
        for (int round = 0; round < 4; round++) {
            StoreRig.Load load = rig.new Load(1);
            rig.run(200 + rig.world.random().nextInt(500));
            load.finish();
            disk.failNextSyncs(1);
            rig.run(600);
            load.sending = true;
            rig.run(2000);
            restart(rig);
        }
        rig.awaitWhole();
        rig.verify();
    }

    @Test
    void aDamagedExtentCostsOneCopyAndIsRepaired() {
        StoreRig rig = new StoreRig(1, 1, 2, "segment.bytes", "128MiB");
        rig.new Load(1);
        rig.run(1300);
        rig.ids().forEach(node -> rig.machine(node).cutPower());
        SimDisk disk = rig.machine(1).disk();
        disk.paths().stream().filter(path -> path.endsWith(".extent")).forEach(path -> disk.flipBit(path, 30));
        rig.ids().forEach(rig::start);
        rig.awaitWhole();
        assertThat(rig.counter("weft.store.repaired.bytes")).isPositive();

        rig.destroy(2);
        rig.verify();
    }

    @Test
    void aStartOnAFullDiskFindsEverything() {
        StoreRig rig = new StoreRig(1, 0, 1, "segment.bytes", "128MiB");
        rig.new Load(1);
        rig.run(1300);
        rig.machine(1).cutPower();
        rig.machine(1).disk().takeAllFreeSpace(true);
        rig.start(1);
        rig.run(5000);
        assertThat(rig.root.catalog().underReplicatedSegments()).isZero();
        rig.verify();

        rig.machine(1).disk().takeAllFreeSpace(false);
        rig.machine(1).disk().setCapacity(Long.MAX_VALUE);
        rig.awaitWhole();
        restart(rig);
        rig.verify();
    }

    @Test
    void disksThatAllStallForAMomentAreNotLeft() {
        StoreRig rig = new StoreRig(1, 2, 5, "segment.bytes", "128MiB");
        List<StoreRig.Load> loads = loads(rig);
        rig.run(1000);
        rig.ids().forEach(node -> rig.machine(node).disk().stall(ofMillis(400)));
        rig.run(1000);
        loads.forEach(StoreRig.Load::finish);
        assertThat(rig.counter("weft.store.moves")).isZero();
    }

    @Test
    void aDiskThatStallsIsLeftAtOnce() {
        StoreRig rig = new StoreRig(1, 2, 5, "segment.bytes", "128MiB");
        StoreRig.Load load = rig.new Load(1);
        rig.run(1000);
        rig.machine(2).disk().stall(ofMillis(5000));
        rig.run(1000);
        load.finish();
        assertThat(load.longestWaitMs).isLessThan(150);
    }

    private static List<StoreRig.Load> loads(StoreRig rig) {
        return rig.ids().stream().map(node -> rig.new Load(node)).toList();
    }

    private static void restart(StoreRig rig) {
        rig.machine(1).cutPower();
        rig.start(1);
        rig.run(100);
    }
}
