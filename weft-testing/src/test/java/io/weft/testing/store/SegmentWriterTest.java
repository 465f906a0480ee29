package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a writer copes with its replicas. All times are simulated. */
class SegmentWriterTest {
    private static final String MOVES = "weft.store.moves";
    private static final String HEDGED = "weft.store.hedged.bytes";
    private static final int VICTIM = 3;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void storesRecordsInOrderAcrossSegments(int faults) {
        StoreRig rig = new StoreRig(1, faults, 2 * faults + 1);
        StoreRig.Load load = rig.new Load(1);
        rig.run(2000);
        load.finish();

        assertThat(rig.log.stream().map(StoreRig.Ordered::token).toList())
                .hasSizeGreaterThan(900)
                .isSorted();
        assertThat(rig.log.stream().map(record -> record.ref().segment()).distinct())
                .hasSizeGreaterThan(5);
        assertThat(rig.counter(MOVES)).isZero();
        rig.verify();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void leavesASilentReplicaWithoutTheRoot(int silent) {
        StoreRig rig = new StoreRig(silent, 2, 5, "segment.bytes", "8MiB");
        StoreRig.Load load = rig.new Load(1);
        rig.run(1000);
        rig.rootAnswers = false;
        load.longestWaitMs = 0;
        rig.machine(silent).pause();
        rig.run(1000);
        load.finish();

        assertThat(load.longestWaitMs).isLessThan(15);
        rig.rootAnswers = true;
        rig.verify();
    }

    @Test
    void leavesASilentReplicaAsSoonOnSlowDisks() {
        StoreRig rig = new StoreRig(2, 2, 5, "segment.bytes", "8MiB");
        rig.ids().forEach(node -> rig.machine(node).disk().setSyncTime(Duration.ofMillis(60)));
        StoreRig.Load load = rig.new Load(1);
        rig.run(2000);
        rig.rootAnswers = false;
        double moves = rig.counter(MOVES);
        double hedged = rig.counter(HEDGED);
        rig.machine(2).pause();
        rig.run(180);

        assertThat(rig.counter(HEDGED)).isGreaterThan(hedged);
        rig.run(1500);
        assertThat(rig.counter(MOVES)).isEqualTo(moves + 1);
        load.finish();
        rig.rootAnswers = true;
        rig.verify();
    }

    @Test
    void goesAroundAReplicaWhoseLinkIsFullForAWhile() {
        StoreRig rig = new StoreRig(2, 2, 5, "segment.bytes", "8MiB");
        StoreRig.Load load = rig.new Load(1);
        rig.run(1000);
        rig.world
                .network()
                .intercept(frame -> frame.type() == FrameType.APPEND && frame.to() == rig.machine(2)
                        ? Verdict.delay(Duration.ofMillis(400))
                        : Verdict.DELIVER);
        rig.run(500);
        rig.world.network().intercept(frame -> Verdict.DELIVER);
        load.finish();

        assertThat(load.longestWaitMs).isLessThan(15);
        assertThat(rig.counter(MOVES)).isOne();
        rig.verify();
    }

    @Test
    void staysWithItsReplicasWhenItsOwnLinkIsFull() {
        StoreRig rig = new StoreRig(2, 2, 5, "segment.bytes", "8MiB");
        StoreRig.Load load = rig.new Load(1);
        rig.run(1000);
        rig.world
                .network()
                .intercept(frame -> frame.type() == FrameType.APPEND && frame.to() != rig.machine(1)
                        ? Verdict.delay(Duration.ofMillis(400))
                        : Verdict.DELIVER);
        rig.run(5000);
        rig.world.network().intercept(frame -> Verdict.DELIVER);
        load.finish();

        assertThat(load.longestWaitMs).isGreaterThan(400);
        assertThat(rig.counter(MOVES)).isZero();
        assertThat(rig.counter(HEDGED)).isLessThan(rig.machine(1).disk().usedBytes() / 10.0);
        rig.verify();
    }

    @Test
    void leavesItsOwnDiskWhenThatStalls() {
        StoreRig rig = new StoreRig(3, 2, 5, "segment.bytes", "8MiB");
        StoreRig.Load load = rig.new Load(1);
        rig.run(1000);
        rig.rootAnswers = false;
        load.longestWaitMs = 0;
        rig.machine(1).disk().setSyncTime(Duration.ofSeconds(30));
        rig.run(1000);
        load.finish();

        assertThat(load.longestWaitMs).isLessThan(15);
    }

    @Test
    void movesAwayFromADiskThatIsSlowForGood() {
        StoreRig rig = new StoreRig(4, 2, 5);
        StoreRig.Load load = rig.new Load(1);
        rig.machine(2).disk().setSyncTime(Duration.ofMillis(25));
        rig.run(30_000);

        long onSlowDisk = rig.machine(2).disk().usedBytes();
        assertThat(onSlowDisk).isLessThan(rig.machine(1).disk().usedBytes() / 5);
        assertThat(rig.counter(MOVES)).isLessThan(6);
        load.finish();
        rig.verify();
    }

    @Test
    void doesNotStormWhenEveryDiskIsBusy() {
        StoreRig rig = new StoreRig(5, 2, 5, "segment.bytes", "8MiB");
        rig.ids().forEach(node -> rig.machine(node).disk().setSyncTime(Duration.ofMillis(150)));
        List<StoreRig.Load> loads =
                rig.ids().stream().map(node -> rig.new Load(node)).toList();
        rig.run(20_000);
        loads.forEach(StoreRig.Load::finish);

        // One sync in fifty is several times slower still, and those may be left.
        assertThat(rig.counter(MOVES)).isLessThan(5 * 10);
        rig.verify();
    }

    @Test
    void keepsGoingOnExactlyFPlusOneBrokersEvenIfOneIsSlow() {
        StoreRig rig = new StoreRig(6, 2, 5);
        StoreRig.Load load = rig.new Load(1);
        rig.run(500);
        rig.destroy(2);
        rig.destroy(3);
        rig.machine(4).disk().setSyncTime(Duration.ofMillis(200));
        int before = rig.log.size();
        rig.run(5000);
        load.finish();

        assertThat(rig.log.size() - before).isGreaterThan(2000);
        rig.verify();
    }

    @Test
    void storesNothingOnFewerThanFPlusOneBrokers() {
        StoreRig rig = new StoreRig(7, 1, 3);
        StoreRig.Load load = rig.new Load(1);
        rig.run(500);
        rig.machine(2).kill();
        rig.machine(3).pause();
        rig.run(50);
        int before = rig.log.size();
        rig.run(15_000);
        assertThat(rig.log).hasSize(before);

        rig.machine(3).resume();
        load.finish();
        rig.verify();
    }

    @Test
    void neverCountsAFailedSync() {
        StoreRig rig = new StoreRig(8, 1, 2);
        StoreRig.Load load = rig.new Load(1);
        rig.run(500);
        rig.machine(2).disk().failNextSyncs(Integer.MAX_VALUE);
        rig.run(20);
        int before = rig.log.size();
        rig.run(3000);
        assertThat(rig.log).hasSize(before);

        rig.machine(2).disk().failNextSyncs(0);
        load.finish();
        rig.machine(2).cutPower();
        rig.start(2);
        rig.destroy(1);
        rig.verify();
    }

    @Test
    void leavesAFullDiskAndThenSaysThatAllAreFullUntilATrim() {
        StoreRig rig = new StoreRig(9, 1, 3, "disk.reserved.bytes", "64KiB");
        rig.machine(2).disk().setCapacity(128 << 10);
        rig.machine(1).disk().setCapacity(512 << 10);
        rig.machine(3).disk().setCapacity(512 << 10);
        StoreRig.Load load = rig.new Load(1);
        rig.run(2000);
        assertThat(load.writer.isFull()).isFalse();
        assertThat(load.lastWaitMs).isLessThan(20);

        rig.run(5000);
        assertThat(load.writer.isFull()).isTrue();
        assertThat(rig.machine(1).disk().usedBytes()).isLessThan((512 - 60) << 10);
        rig.verify();

        rig.root.trim(rig.log.size());
        rig.run(1000);
        assertThat(load.writer.isFull()).isFalse();
        load.finish();
        rig.verify();
    }

    @Test
    void aFullDiskStartsNoPause() {
        StoreRig rig = new StoreRig(9, 1, 3, "disk.reserved.bytes", "64KiB");
        rig.machine(2).disk().setCapacity(128 << 10);
        StoreRig.Load load = rig.new Load(1);
        rig.run(2000);
        rig.machine(2).disk().setCapacity(1 << 30);
        rig.run(1000);
        load.finish();

        Function<String, Double> changesTo = state -> rig.machine(1)
                .host()
                .metrics()
                .counter("weft.store.replica.changes", "to", state)
                .count();
        assertThat(changesTo.apply("down")).isPositive();
        assertThat(changesTo.apply("avoided")).isZero();
    }

    /** Every closed segment takes room in the catalog, however little it holds. */
    @Test
    void aMessageEveryTwelveSecondsDoesNotTakeASegmentEach() {
        SimCluster cluster = new SimCluster(1, 0).set("segment.bytes", "128MiB").start();
        Publisher publisher = cluster.await(cluster.client("writer").publisher().openAsync());
        for (int i = 0; i < 40; i++) {
            cluster.await(publisher.publish("readings", new byte[10]));
            cluster.world().run(ofSeconds(12));
        }

        assertThat(closedSegments(cluster)).isBetween(1L, 12L);
    }

    /**
     * Four writers lose the use of a fifth broker as a replica, and the root never notices. Times are simulated, from
     * an append to its report. {@code -Dweft.seeds=30} runs more seeds. Segments are short, so the writers try the
     * broker again each time that its pause ends.
     */
    @ParameterizedTest
    @MethodSource("faults")
    void aSlowReplicaCostsAFewSyncsOnceAndThenNextToNothing(Fault fault, long seed) {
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

    private static long closedSegments(SimCluster cluster) {
        return cluster.machine(1).disk().paths().stream()
                .filter(path -> path.endsWith(".segment"))
                .count();
    }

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
