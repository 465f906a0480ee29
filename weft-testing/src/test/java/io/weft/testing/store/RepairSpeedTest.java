package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.weft.protocol.memory.MemoryUse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first broker is lost with all that it wrote, which two others hold. Times are simulated. */
class RepairSpeedTest {
    private static final String REPAIRED = "weft.store.repaired.bytes";
    private static final long LINK_BYTES_PER_S = 25_000_000;

    @ParameterizedTest
    @CsvSource({"4MiB,0,2", "4MiB,30,2", "64KiB,0,2", "64KiB,30,2", "128MiB,0,1", "128MiB,30,1"})
    void takesLessThanTwiceWhatTheLinksNeed(String segmentBytes, int roundTripMs, int usableLinks) {
        StoreRig rig = filled(segmentBytes);
        double stored = storedBytes(rig);
        rig.ids().forEach(node -> rig.world.network().shape(rig.machine(node), LINK_BYTES_PER_S));
        rig.ids().forEach(node -> rig.machine(node).disk().setSyncTime(ofMillis(1)));
        rig.world.network().setDelay(ofMillis(roundTripMs / 2));

        assertThat(secondsOfRepair(rig)).isLessThan(2 * stored / usableLinks / LINK_BYTES_PER_S);
        assertThat(rig.counter(REPAIRED)).isCloseTo(stored, withinPercentage(2));
        assertThat(rig.counter("weft.store.read.bytes")).isLessThan(1.1 * stored);
        rig.verify();
    }

    @Test
    void aSlowSourceAndASlowTargetGetLessOfTheWork() {
        StoreRig rig = filled("2MiB");
        rig.ids()
                .forEach(node -> rig.world
                        .network()
                        .shape(rig.machine(node), LINK_BYTES_PER_S / (node == 2 || node == 5 ? 8 : 1)));

        assertThat(secondsOfRepair(rig)).isLessThan(2 * storedBytes(rig) / (1.125 * LINK_BYTES_PER_S));
    }

    @Test
    void aSlowDiskHoldsBackFetchesAndAllMemoryIsReturned() {
        StoreRig rig = filled("16MiB");
        List<Integer> targets = List.of(4, 5, 6);
        for (int node : targets) {
            rig.machine(node).kill();
            rig.machine(node).limitMemory(MemoryUse.DISK_READS, 2 << 20);
            rig.machine(node).disk().setSyncTime(ofMillis(100));
            rig.start(node);
        }
        rig.run(3000);
        rig.destroy(1);
        rig.world.runUntil("all is repaired", ofMinutes(1), () -> {
            assertThat(targets).allMatch(node -> usedMemory(rig, node) <= 3 << 20);
            return rig.root.catalog().underReplicatedSegments() == 0;
        });

        assertThat(rig.counter(REPAIRED)).isCloseTo(storedBytes(rig), withinPercentage(2));
        assertThat(targets).allMatch(node -> usedMemory(rig, node) == 0);
    }

    private static long usedMemory(StoreRig rig, int node) {
        return rig.machine(node).host().memory().share(MemoryUse.DISK_READS).usedBytes();
    }

    private static StoreRig filled(String segmentBytes) {
        StoreRig rig = new StoreRig(1, 2, 6, "segment.bytes", segmentBytes);
        rig.extraRecordBytes = 20_000;
        StoreRig.Load load = rig.new Load(1);
        rig.run(6000);
        load.finish();
        rig.awaitWhole();
        return rig;
    }

    private static double storedBytes(StoreRig rig) {
        return rig.log.stream().mapToLong(record -> record.ref().length()).sum();
    }

    /** From the end of {@code repair.delay}. */
    private static double secondsOfRepair(StoreRig rig) {
        rig.destroy(1);
        rig.run(500);
        int ms = 0;
        for (; ms < 60_000 && rig.root.catalog().underReplicatedSegments() > 0; ms += 10) {
            rig.run(10);
        }
        System.out.printf("%.0f MB in %d ms (simulated)%n", storedBytes(rig) / 1e6, ms);
        return ms / 1e3;
    }
}
