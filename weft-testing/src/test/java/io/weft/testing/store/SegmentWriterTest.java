package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.FrameType;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a writer copes with its replicas. All times are simulated. */
class SegmentWriterTest {
    private static final String MOVES = "weft.store.moves";
    private static final String HEDGED = "weft.store.hedged.bytes";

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
}
