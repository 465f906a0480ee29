package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.sim.SimMachine;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Four writers lose the use of a fifth broker as a replica, and the root never notices. Times are simulated, from an append
 * to its report. {@code -Dweft.seeds=30} runs more seeds.
 */
class SlowReplicaTest {
    private static final int VICTIM = 3;

    enum Fault {
        SLOW_DISK((rig, machine) -> machine.disk().setSyncTime(ofMillis(25))),
        SLIGHTLY_SLOW_DISK((rig, machine) -> machine.disk().setSyncTime(ofMillis(3))),
        DELAY((rig, machine) -> rig.world.network().slow(machine, ofMillis(30))),
        LOSS((rig, machine) -> rig.world.network().lose(machine, 2)),
        CAPPED_LINK((rig, machine) -> rig.world.network().cap(machine, 250_000)),
        STARVED((rig, machine) -> machine.starve(ofMillis(2), ofMillis(20))),
        PAUSE((rig, machine) -> machine.pause()),
        KILL((rig, machine) -> machine.kill());

        private final BiConsumer<StoreRig, SimMachine> stage;

        Fault(BiConsumer<StoreRig, SimMachine> stage) {
            this.stage = stage;
        }
    }

    static Stream<Arguments> faults() {
        return Arrays.stream(Fault.values())
                .flatMap(fault ->
                        LongStream.range(0, Long.getLong("weft.seeds", 1)).mapToObj(seed -> Arguments.of(fault, seed)));
    }

    /** Segments are short, so the writers try the broker again each time that its pause ends. */
    @ParameterizedTest
    @MethodSource("faults")
    void itCostsAFewSyncsOnceAndThenNextToNothing(Fault fault, long seed) {
        StoreRig rig = new StoreRig(seed, 2, 5, "segment.bytes", "256KiB");
        List<StoreRig.Load> loads =
                Stream.of(1, 2, 4, 5).map(node -> rig.new Load(node)).toList();
        waitsMsOver(rig, loads, 1000);
        double[] usual = waitsMsOver(rig, loads, 4000);

        fault.stage.accept(rig, rig.machine(VICTIM));
        double[] first = waitsMsOver(rig, loads, 1000);
        double[] later = waitsMsOver(rig, loads, 14_000);
        loads.forEach(StoreRig.Load::finish);

        double longestMs = Math.max(first[first.length - 1], later[later.length - 1]);
        System.out.printf(
                "%s: p99 %.1f ms and then %.1f, longest %.0f, %.0f moves (simulated)%n",
                fault, p99(usual), p99(later), longestMs, rig.counter("weft.store.moves"));
        assertThat(p99(later)).isLessThan(1.5 * p99(usual));
        assertThat(longestMs).isLessThan(100);
        assertThat(rig.counter("weft.store.moves")).isLessThanOrEqualTo(4 * 3);
        rig.verify();
    }

    private static double[] waitsMsOver(StoreRig rig, List<StoreRig.Load> loads, long millis) {
        loads.forEach(load -> load.waitsNs.clear());
        rig.run(millis);
        return loads.stream()
                .flatMap(load -> load.waitsNs.stream())
                .mapToDouble(waitNs -> waitNs / 1e6)
                .sorted()
                .toArray();
    }

    private static double p99(double[] sorted) {
        return sorted[sorted.length * 99 / 100];
    }
}
