package io.weft.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.sim.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log of one disk, under loads that stay in it and loads that pass through it. No other copy can make up for a mistake. */
class DiskStoreTest {
    private static final int HEAVY_BYTES = 100_000;

    /** Its extents have 1 MiB. */
    private final LoneStore lone = new LoneStore(1, "256KiB");

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("weft.seeds", 16));
    }

    /** Commits overlap, loads change, and segments are sealed and deleted throughout. */
    @ParameterizedTest
    @MethodSource("seeds")
    void confirmedBytesOutliveKillsAndGarblingCutsAtAnyStep(long seed) {
        LoneStore one = new LoneStore(seed, seed % 2 == 0 ? "32KiB" : "256KiB");
        RandomGenerator random = one.world.random();
        one.disk.garbleSomeTornBlocks();
        one.disk.forgetFailedWrites();
        long first = 1;
        for (int round = 0; round < 40; round++, first += 3) {
            one.restart();
            one.assertConfirmedBytesAreThere();
            one.disk.cutPowerAfter(random.nextInt(random.nextBoolean() ? 20 : 200));
            for (long segment : one.store.segments()) {
                if (!one.confirmed.containsKey(segment) || random.nextInt(3) == 0) {
                    one.delete(segment);
                } else if (random.nextBoolean()) {
                    one.seal(segment);
                }
            }
            int most = 1;
            for (int step = 0; step < 80 && one.machine.isRunning(); step++) {
                most = step % 20 == 0 ? List.of(100, 9000, 300_000).get(random.nextInt(3)) : most;
                one.send(1 + random.nextInt(most), first + random.nextInt(3));
                one.world.run(Duration.ofNanos(random.nextInt(random.nextInt(30) == 0 ? 1_500_000_000 : 400_000)));
                if (random.nextInt(20) == 0) {
                    one.seal(first++);
                }
                one.disk.failNextSyncs(seed % 4 == 3 && random.nextInt(20) == 0 ? 1 : 0);
            }
            one.disk.failNextSyncs(0);
            if (one.machine.isRunning()) {
                one.machine.kill();
                one.start();
                one.idle(random.nextInt(5));
            }
        }
    }

    /** The commit carries the confirmed bytes to a new extent, so the start frees the old one. */
    @Test
    void aCommitThatAKillLeftUnsyncedTakesNothingAlongAtALaterCut() {
        lone.disk.garbleTornBlocks();
        lone.start();
        lone.append(1, 100, 1);
        lone.idle(2000);
        lone.disk.stall(Duration.ofMillis(100));
        lone.send(100, 1);
        lone.idle(90);
        lone.machine.kill();
        lone.start();
        lone.idle(1000);

        lone.restart();
        lone.assertConfirmedBytesAreThere();
    }

    @Test
    void anOpenCopyIsCheckedOnlyToTheEndOfItsLastWholeAppend() {
        int bytes = 700_000;
        lone.start();
        lone.disk.setOperationsPerSecond(100);
        for (int i = 0; i < 10; i++) {
            lone.send(bytes, 1);
        }

        boolean wasCut = false;
        for (int millis = 0; millis < 1000; millis++) {
            lone.idle(1);
            int durable = lone.confirmed.getOrDefault(1L, 0);
            wasCut |= durable % bytes > 0;
            assertThat(lone.store.openBytes(1)).isEqualTo(durable - durable % bytes);
        }
        assertThat(wasCut).isTrue();
        assertThat(lone.store.openBytes(1)).isEqualTo(10 * bytes);
    }

    /** A check on another thread would take the missing end for damage. The cut stops the seal just as it shortens the file. */
    @Test
    void aCopyIsNoLongerOpenWhenItsSealShortensItsFile() {
        lone.start();
        lone.append(10, 9000, 1);
        lone.idle(2000);
        lone.disk.cutPowerAfter(0);

        assertThat(lone.run(() -> lone.store.seal(1, 9000, false))).isFalse();

        assertThat(lone.store.openBytes(1)).isZero();
    }

    @Test
    void aHeavyLoadThatIsNeverTrimmedHasOneExtentAllocatedAhead() throws IOException {
        LoneStore large = new LoneStore(1, "2MiB");
        large.start();
        large.append(20, 1 << 20, 1);
        assertThat(large.disk.usedBytes()).isEqualTo(4 * (8L << 20));

        large.seal(1);
        large.idle(10_000);
        assertThat(usedExtents(large)).hasSize(2);
        large.restart();
        large.assertConfirmedBytesAreThere();
    }

    @Test
    void theFilesOfAHeavyLoadThatHasEndedAreGivenBackBitByBit() {
        LoneStore large = new LoneStore(1, "2MiB");
        large.start();
        large.append(23, 1 << 20, 1);
        large.seal(1);
        large.idle(3000);
        large.delete(1);

        long mostFreed = 0;
        for (int step = 0; step < 2000; step++) {
            long before = large.disk.usedBytes();
            large.idle(10);
            mostFreed = Math.max(mostFreed, before - large.disk.usedBytes());
        }

        assertThat(mostFreed).isBetween(1L, 2L << 20);
        assertThat(large.disk.usedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 100})
    void aLightLoadSeesThemGoMoreSlowlyWheneverTheyAreFreed(int freedAtStep) {
        LoneStore large = new LoneStore(1, "2MiB");
        large.start();
        large.append(23, 1 << 20, 1);
        large.seal(1);

        long mostFreed = 0;
        for (int step = 0; step < 300; step++) {
            if (step == freedAtStep) {
                large.delete(1);
            }
            large.append(1, 100, 2);
            long before = large.disk.usedBytes();
            large.idle(100);
            mostFreed = Math.max(mostFreed, before - large.disk.usedBytes());
        }

        assertThat(mostFreed).isBetween(1L, 2L << 20);
        assertThat(large.disk.usedBytes()).isLessThan(1 << 20);
    }

    @Test
    void aTailCacheThatGrowsInTheBackgroundServesTheRightBytesAndIsGivenBack() {
        LoneStore large = new LoneStore(1, "32MiB");
        large.machine.limitMemory(MemoryUse.TAIL_CACHE, 128 << 20);
        large.start();
        MemoryShare memory = large.machine.host().memory().share(MemoryUse.TAIL_CACHE);
        for (int step = 0; step < 100; step++) {
            large.append(1, 1 << 20, 1 + step / 20);
            large.idle(10);
        }

        assertThat(memory.usedBytes()).isBetween(48L << 20, 128L << 20);
        large.assertConfirmedBytesAreThere();
        large.idle(15_000);
        assertThat(memory.usedBytes()).isLessThanOrEqualTo(16 << 20);
    }

    @Test
    void aHeavyLoadIsWrittenOnceAndIsNotReadThroughAtAStart() {
        fillHeavily();
        assertThat(lone.evacuatedBytes()).as("of 12 MB").isLessThan(1 << 20);
        assertThat(lone.disk.usedBytes()).isBetween(12_000_000L, 12_000_000L + 3 * 4_000_100);

        lone.restart();
        assertThat(List.of(1L, 2L, 3L)).allMatch(lone::isWhole);
        lone.assertConfirmedBytesAreThere();
    }

    @Test
    void burstsThatAreHeavyOnAverageAreWrittenOnceToo() {
        LoneStore large = new LoneStore(1, "32MiB");
        large.start();
        for (long segment = 1; segment <= 3; segment++) {
            large.append(20, 1 << 20, segment);
            large.seal(segment);
            large.idle(1100);
        }
        assertThat(large.evacuatedBytes()).isZero();
    }

    @Test
    void theBuffersOfAStalledDisksCommitsAreNotUsedAgain() {
        lone.machine.limitMemory(MemoryUse.TAIL_CACHE, 256 << 10);
        lone.start();
        lone.append(1, 100, 1);
        lone.disk.stall(Duration.ofSeconds(6));
        lone.append(1, 8 << 20, 1);

        lone.restart();
        lone.assertConfirmedBytesAreThere();
    }

    @Test
    void aLightLoadEndsInFilesOfItsOwnSizeWhateverItsPadding() {
        lone.start();
        long most = 0;
        for (int i = 0; i < 100; i++) {
            lone.append(100, 20, 1, 2);
            most = Math.max(most, lone.disk.usedBytes());
        }
        lone.seal(1, 2);
        lone.idle(7000);

        assertThat(most).as("of 40 MB written").isLessThan(4 << 20);
        assertThat(lone.files(".segment")).containsExactly("1.segment", "2.segment");
        assertThat(lone.disk.usedBytes()).isEqualTo(2 * (SegmentFiles.HEADER_BYTES + 200_000));
        lone.assertConfirmedBytesAreThere();
    }

    @Test
    void anIdleOpenSegmentKeepsNoLargeExtent() {
        lone.start();
        lone.append(200, 100, 1);
        lone.idle(8000);

        assertThat(lone.disk.usedBytes()).isLessThan(32 << 10);
        lone.append(1, 100, 1);
        lone.restart();
        lone.assertConfirmedBytesAreThere();
    }

    @Test
    void aSteadyHeavyLoadNeitherDeletesNorGrowsFilesHoweverUnevenItsTrims() {
        lone.start();
        long trimmed = 0;
        int[] deletions = {0};
        long usedBytes = 0;
        for (long segment = 1; segment <= 200; segment++) {
            lone.append(3, 300_000, segment);
            lone.seal(segment);
            lone.idle(20);
            while (segment % 20 % 15 == 0 && trimmed < segment - 10) {
                lone.delete(++trimmed);
            }
            if (segment == 100) {
                usedBytes = lone.disk.usedBytes();
                lone.disk.failWhere((operation, path) -> operation == SimDisk.Operation.DELETE && deletions[0]++ < 0);
            }
        }
        assertThat(deletions[0]).isZero();
        assertThat(lone.evacuatedBytes()).isZero();
        assertThat(lone.disk.usedBytes()).isLessThanOrEqualTo(usedBytes + (1 << 20));
        lone.assertConfirmedBytesAreThere();
    }

    @Test
    void aSlowSegmentDoesNotKeepTheExtentsOfDeletedOnes() {
        lone.start();
        for (int i = 0; i < 40; i++) {
            lone.send(5000, 2);
            lone.append(1, 300_000, 1);
        }
        lone.seal(1, 2);
        lone.delete(1);
        lone.idle(15_000);

        assertThat(lone.disk.usedBytes()).isEqualTo(SegmentFiles.HEADER_BYTES + 200_000);
        lone.restart();
        lone.assertConfirmedBytesAreThere();
    }

    @Test
    void aStartNoticesAnyExtentThatIsMissing() throws IOException {
        fillHeavily();
        lone.machine.kill();
        SimDisk.Backup whole = lone.disk.backUp();
        List<String> extents = usedExtents(lone);
        assertThat(extents).hasSizeGreaterThan(10);
        for (String extent : extents) {
            lone.disk.restore(whole);
            lone.folder().delete(extent);
            lone.start();
            assertThat(List.of(1L, 2L, 3L)).noneMatch(lone::isWhole);
            lone.machine.kill();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {8, (1 << 20) - 8})
    void aFooterAndTheEntriesStandInForEachOther(int damagedAt) throws IOException {
        fillHeavily();
        usedExtents(lone).forEach(name -> lone.disk.flipBit("data/segments/" + name, damagedAt));

        lone.restart();
        lone.assertConfirmedBytesAreThere();
    }

    @Test
    void aCheckSeesDamageToAnEntryThatAStartWouldNeed() throws IOException {
        lone.start();
        lone.append(3, 100, 1);
        lone.disk.flipBitUnderCache("data/segments/" + usedExtents(lone).get(0), Disk.BLOCK_BYTES + 8);

        lone.run(() -> assertThat(lone.store.readMedium(1).read(0, Unpooled.buffer(300), 300))
                .isEqualTo(100));
    }

    @Test
    void aBadBlockCostsOnlyWhatItHolds() throws IOException {
        lone.start();
        lone.append(1, 100, 1);
        lone.append(1, 100, 2);
        lone.disk.spoilBlock("data/segments/" + usedExtents(lone).get(0), 0);

        lone.restart();
        assertThat(lone.store.segments()).containsExactly(2);
    }

    @Test
    void extentsThatAStartCouldNotReadAreThereForTheNext() {
        fillHeavily();
        lone.disk.failWhere((operation, path) -> operation == SimDisk.Operation.READ);
        lone.restart();
        lone.append(40, HEAVY_BYTES, 4);
        lone.idle(10_000);

        lone.disk.failWhere((operation, path) -> false);
        lone.restart();
        lone.assertConfirmedBytesAreThere();
    }

    @Test
    void aFullDiskStartsServesAndFreesWithoutWriting() {
        fillHeavily();
        lone.append(10, 100, 4);
        lone.machine.cutPower();
        lone.disk.takeAllFreeSpace(true);
        lone.start();
        lone.seal(1, 2, 3, 4);
        lone.idle(2000);
        lone.assertConfirmedBytesAreThere();

        lone.delete(1, 2, 3);
        lone.idle(6000);
        assertThat(lone.disk.usedBytes()).isLessThan(2 << 20);
        lone.assertConfirmedBytesAreThere();
    }

    private void fillHeavily() {
        lone.start();
        lone.append(40, HEAVY_BYTES, 1, 2, 3);
        lone.seal(1, 2, 3);
        lone.idle(7000);
        lone.run(lone.folder()::syncFolder);
    }

    private static List<String> usedExtents(LoneStore one) throws IOException {
        List<String> used = new ArrayList<>();
        for (String name : one.files(".extent")) {
            try (Disk.File file = one.folder().open(name)) {
                if (file.size() > 0) {
                    used.add(name);
                }
            }
        }
        return used;
    }
}
