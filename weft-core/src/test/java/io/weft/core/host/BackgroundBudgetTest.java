package io.weft.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.BackgroundBudget.Stage;
import io.weft.core.host.BackgroundBudget.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BackgroundBudgetTest {
    private static final long MS = 1_000_000;

    private final BackgroundBudget budget = new BackgroundBudget();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Double> delaysMs = new ArrayList<>();
    private long nowNs;
    private int appendEveryMs = 1;
    private int appendBytes;
    private double queuedMb;
    private double recentMbPerS;

    @Test
    void withNoAppendsThereIsNoLimit() {
        budget.spend(Work.REPAIR, 100 << 20, 0);
        assertThat(budget.waitNs(Work.REPAIR, 0)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"12, 1", "125, 1", "1250, 1", "125, 100", "1250, 300"})
    void besideALightPublisherItFillsTheLinkWithinTwoSeconds(double linkMbPerS, int everyMs) {
        appendEveryMs = everyMs;
        run(3, linkDelay(linkMbPerS, 0));
        run(2, linkDelay(linkMbPerS, 0), Work.REPAIR);
        assertThat(run(10, linkDelay(linkMbPerS, 0), Work.REPAIR)[0]).isGreaterThan(0.7 * linkMbPerS);
    }

    @ParameterizedTest
    @CsvSource({"12", "125", "1250"})
    void besideABusyOneItTakesMostOfWhatIsLeftAndAddsLittleToTheTail(double linkMbPerS) {
        run(3, linkDelay(linkMbPerS, 0.6));
        double usualMs = p99Ms();
        assertThat(run(30, linkDelay(linkMbPerS, 0.6), Work.REPAIR)[0]).isGreaterThan(0.65 * 0.4 * linkMbPerS);
        assertThat(p99Ms()).isLessThan(1.5 * usualMs);
    }

    @Test
    void itSettlesBelowTheRateThatDelaysAppends() {
        run(1, mb -> 1);
        assertThat(run(8, mb -> recentMbPerS > 50 ? 10 : 1, Work.REPAIR)[0]).isBetween(20.0, 50.0);
    }

    @Test
    void itGrowsWhereTheDelayHasAnotherCause() {
        run(1, mb -> 1);
        assertThat(run(8, mb -> 10, Work.REPAIR)[0]).isGreaterThan(50);
    }

    @ParameterizedTest
    @EnumSource(names = {"REPAIR", "REBALANCE", "CATCHING_UP"})
    void itKeepsItsFloorWhileTheDelayKeepsRising(Work work) {
        run(1, mb -> 1);
        assertThat(run(8, mb -> 10 * Math.pow(10, nowNs / 1e9 - 1), work)[0]).isBetween(0.35, 1.0);
    }

    @ParameterizedTest
    @EnumSource(names = {"REPAIR", "CATCHING_UP"})
    void noiseDoesNotHoldItAtItsFloorAndItStillYieldsToTheDelayThatItCauses(Work work) {
        run(1, mb -> 1);
        DoubleUnaryOperator noise = mb -> recentMbPerS > 50 ? 300 : nowNs / (50 * MS) % 5 == 0 ? 100 : 1;
        run(16, noise, work);
        assertThat(run(8, noise, work)[0]).isBetween(12.0, 50.0);
    }

    @Test
    void noiseIsForgottenAlsoWhileWorkRunsAtSpeed() {
        run(3, mb -> nowNs / (50 * MS) % 5 == 0 ? 100 : 1);
        run(12, mb -> recentMbPerS > 50 ? 30 : 1, Work.CATCHING_UP);
        assertThat(run(8, mb -> recentMbPerS > 50 ? 30 : 1, Work.CATCHING_UP)[0])
                .isBetween(8.0, 60.0);
    }

    @Test
    void noiseIsForgottenWithinEightSecondsOfHarmlessWork() {
        run(3, mb -> nowNs / (50 * MS) % 5 == 0 ? 100 : 1);
        for (int ms = 0; ms < 8000; ms++, nowNs += MS) {
            budget.spend(Work.CATCHING_UP, budget.waitNs(Work.CATCHING_UP, nowNs) == 0 ? 40_000 : 0, nowNs);
            budget.onDelay(Stage.DISK, 0, 0, nowNs);
            budget.onDelay(Stage.REPLICA, MS, 0, nowNs);
        }
        assertThat(run(8, mb -> recentMbPerS > 50 ? 30 : 1, Work.CATCHING_UP)[0])
                .isBetween(8.0, 60.0);
    }

    @Test
    void aSingleStallIsNoNoise() {
        run(1, mb -> 1);
        run(1, mb -> nowNs < 1050 * MS ? 100 : 1);
        assertThat(run(8, mb -> recentMbPerS > 50 ? 10 : 1, Work.REPAIR)[0]).isBetween(20.0, 50.0);
    }

    @ParameterizedTest
    @EnumSource(names = {"REPAIR", "REBALANCE", "CATCHING_UP"})
    void itKeepsItsFloorWhileTheDelayRisesFromTheUsual(Work work) {
        run(1, mb -> 1);
        assertThat(run(8, mb -> Math.pow(10, nowNs / 1e9 - 1), work)[0]).isBetween(0.35, 1.0);
    }

    @Test
    void publishersThatLackHeadroomLeaveEachKindItsFloor() {
        appendBytes = 100_000;
        run(1, mb -> 1);
        // Credit holds delays level.
        DoubleUnaryOperator pressed = mb -> {
            budget.onWriter(3, true, true, nowNs);
            return 1;
        };
        assertThat(run(8, pressed, Work.REPAIR)[0]).isBetween(10.0, 14.0);
        // One reader at the tail takes a third of what a broker stores.
        assertThat(run(8, pressed, Work.CATCHING_UP)[0]).isBetween(45.0, 55.0);
    }

    @Test
    void anUpsetWhenWorkBeginsIsForgotten() {
        DoubleUnaryOperator link = linkDelay(125, 0.6);
        run(10, link);
        double usualMs = p99Ms();
        run(1, mb -> 150);
        run(4, mb -> 150 + link.applyAsDouble(mb), Work.CATCHING_UP);
        run(2, link, Work.CATCHING_UP);
        delaysMs.clear();

        run(28, link, Work.CATCHING_UP);
        assertThat(p99Ms()).isLessThan(100);

        run(20, link, Work.CATCHING_UP);
        assertThat(p99Ms()).isLessThan(2 * usualMs);
    }

    @Test
    void itDoesNotGrowBlindlyOnceWritersAvoidItsFullLink() {
        run(3, linkDelay(125, 0));
        run(4, linkDelay(125, 0), Work.REPAIR);
        double mb = 0;
        for (int ms = 0; ms < 3000; ms++, nowNs += MS) {
            budget.onLogGrew(nowNs / MS, nowNs);
            mb += work(budget, Work.REPAIR, nowNs);
        }
        assertThat(mb / 3).isBetween(40.0, 200.0);
    }

    @Test
    void kindsGetEqualParts() {
        run(3, linkDelay(125, 0));
        double[] mbPerS = run(10, linkDelay(125, 0), Work.REPAIR, Work.CATCHING_UP, Work.REBALANCE);
        assertThat(mbPerS[0]).isGreaterThan(25).isBetween(0.9 * mbPerS[1], 1.1 * mbPerS[1]);
        assertThat(mbPerS[0]).isBetween(0.9 * mbPerS[2], 1.1 * mbPerS[2]);
    }

    @Test
    void aHarmlessScrubDoesNotLetRepairStartAtItsRate() {
        run(5, mb -> 1, Work.SCRUB);
        assertThat(budget.stepBytes(Work.SCRUB)).isGreaterThan(100 * budget.stepBytes(Work.REPAIR));
    }

    @Test
    void aStandbyKeepsUpWithTheLogWhateverTheDelayAndTakesLittleMore() {
        budget.onWriter(2, false, false, nowNs);
        appendBytes = 20_000;
        run(5, mb -> 1);
        double[] mbPerS = run(8, mb -> 10 * Math.pow(10, nowNs / 1e9 - 5), Work.STANDBY, Work.CATCHING_UP);
        assertThat(mbPerS[0]).isBetween(10.0, 15.0);
    }

    @Test
    void appendsThatHaveMovedToOtherNodesStillSetALimit() {
        run(1, mb -> 1);
        for (int i = 0; i < 60; i++, nowNs += 50 * MS) {
            budget.onLogGrew(0, nowNs);
        }
        assertThat(budget.stepBytes(Work.CATCHING_UP)).isLessThan(128 << 10);
        budget.waitNs(Work.CATCHING_UP, nowNs + 1000 * MS);
        assertThat(budget.stepBytes(Work.CATCHING_UP)).isGreaterThan(128 << 20);
    }

    @Test
    void nodesThatShareABottleneckDoNotOutbidEachOther() {
        List<BackgroundBudget> nodes = List.of(budget, new BackgroundBudget(), new BackgroundBudget());
        DoubleUnaryOperator link = linkDelay(125, 0.6);
        double usualMs = 0;
        for (int ms = 0; ms < 120_000; ms++, nowNs += MS) {
            double mb = 0;
            for (int node = 0; node < nodes.size(); node++) {
                mb += ms > 3000 * (1 + node) ? work(nodes.get(node), Work.REPAIR, nowNs + node * 700 * MS) : 0;
            }
            delaysMs.add(link.applyAsDouble(mb));
            for (int node = 0; node < nodes.size(); node++) {
                long ownNs = nowNs + node * 700 * MS;
                nodes.get(node).onLogGrew(nowNs / MS, ownNs);
                nodes.get(node).onDelay(Stage.WRITER, (long) (delaysMs.get(delaysMs.size() - 1) * MS), 0, ownNs);
            }
            usualMs = ms == 3000 ? p99Ms() : usualMs;
        }
        assertThat(p99Ms()).isLessThan(2 * usualMs);
    }

    /** Gives the delay in ms of an append of 5 to 10 ms, behind a link's queue, from the MB of work in the last ms. */
    private DoubleUnaryOperator linkDelay(double mbPerS, double publishedShare) {
        return mb -> {
            double publishedMb = publishedShare * mbPerS / 1e3 * random.nextDouble(2);
            queuedMb = Math.max(0, queuedMb + mb + publishedMb - mbPerS / 1e3);
            return random.nextDouble(5, 10) + queuedMb / mbPerS * 1e3;
        };
    }

    /** Does all that it may for some seconds, beside appends whose delay follows that work. Returns each kind's MB a second. */
    private double[] run(int seconds, DoubleUnaryOperator delayMs, Work... kinds) {
        double[] mbPerS = new double[kinds.length];
        for (int ms = 0; ms < seconds * 1000; ms++, nowNs += MS) {
            double mb = 0;
            for (int kind = 0; kind < kinds.length; kind++) {
                double its = work(budget, kinds[kind], nowNs);
                mbPerS[kind] += its / seconds;
                mb += its;
            }
            recentMbPerS += (mb * 1e3 - recentMbPerS) / 20;
            double tookMs = delayMs.applyAsDouble(mb);
            if (ms % appendEveryMs == 0) {
                delaysMs.add(tookMs);
                budget.onDelay(Stage.DISK, 0, appendBytes, nowNs);
                budget.onDelay(Stage.REPLICA, (long) (tookMs * MS), 0, nowNs);
            }
        }
        return mbPerS;
    }

    private static double work(BackgroundBudget budget, Work kind, long atNs) {
        long bytes = budget.waitNs(kind, atNs) == 0 ? Math.min(budget.stepBytes(kind) / 2, 4 << 20) : 0;
        budget.spend(kind, bytes, atNs);
        return bytes / 1e6;
    }

    private double p99Ms() {
        double p99 = delaysMs.stream().sorted().toList().get(delaysMs.size() * 99 / 100);
        delaysMs.clear();
        return p99;
    }
}
