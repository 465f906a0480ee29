package io.weft.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.BackgroundBudget.Work;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class BackgroundBudgetTest {
    private static final long MS = 1_000_000;

    private final BackgroundBudget budget = new BackgroundBudget();
    private final BackgroundBudget.Signal signal = budget.signal();
    private long nowNs;

    @Test
    void withNoAppendsThereIsNoLimit() {
        budget.spend(Work.REPAIR, 100 << 20, 0);
        assertThat(budget.waitNs(Work.REPAIR, 0)).isZero();
    }

    @Test
    void itSettlesBelowTheRateThatDelaysAppends() {
        appendAloneForAWhile();
        assertThat(repairedMbPerS(mbPerS -> mbPerS > 50 ? 10 : 1)).isBetween(20.0, 50.0);
    }

    @Test
    void itGrowsWhereTheDelayHasAnotherCause() {
        appendAloneForAWhile();
        assertThat(repairedMbPerS(mbPerS -> 10)).isGreaterThan(50);
    }

    @Test
    void itKeepsItsFloorWhileTheDelayKeepsRising() {
        appendAloneForAWhile();
        assertThat(repairedMbPerS(mbPerS -> Math.pow(10, nowNs / 1e9 - 1))).isBetween(0.35, 1.0);
    }

    @Test
    void noiseDoesNotHoldALongRepairAtItsFloor() {
        appendAloneForAWhile();
        DoubleUnaryOperator noise = mbPerS -> nowNs / (50 * MS) % 5 == 0 ? 100 : 1;
        repairedMbPerS(noise);
        repairedMbPerS(noise);
        assertThat(repairedMbPerS(noise)).isGreaterThan(12);
    }

    @Test
    void norReadersWhoStillYieldToTheDelayThatTheyCause() {
        appendAloneForAWhile();
        DoubleUnaryOperator noise = mbPerS -> mbPerS > 50 ? 300 : nowNs / (50 * MS) % 5 == 0 ? 100 : 1;
        workedMbPerS(Work.CATCHING_UP, noise);
        workedMbPerS(Work.CATCHING_UP, noise);
        assertThat(workedMbPerS(Work.CATCHING_UP, noise)).isBetween(8.0, 50.0);
    }

    @Test
    void repairLeavesFullLinksToPublishersButOnlyForTenSeconds() {
        appendAloneForAWhile();
        // Credit holds delays level.
        DoubleUnaryOperator pressed = mbPerS -> {
            signal.setPressed(true, nowNs);
            return 1;
        };
        assertThat(repairedMbPerS(pressed)).isBetween(0.35, 0.5);
        repairedMbPerS(pressed);
        assertThat(repairedMbPerS(pressed)).isGreaterThan(12);
    }

    @Test
    void aSingleStallIsNoNoiseAndNoiseIsForgotten() {
        UsualPeak noise = new UsualPeak();
        noise.add(MS, 500 * MS);
        noise.add(100 * MS, 500 * MS);
        assertThat(noise.ns()).isEqualTo(MS);

        noise.add(100 * MS, 500 * MS);
        assertThat(noise.ns()).isEqualTo(100 * MS);

        for (int i = 0; i < 10; i++) {
            noise.add(MS, 500 * MS);
        }
        assertThat(noise.ns()).isEqualTo(MS);
    }

    @Test
    void noiseIsForgottenAlsoWhileReadersRunAtSpeed() {
        for (; nowNs < 3000 * MS; nowNs += MS) {
            signal.onDelay(nowNs / (50 * MS) % 5 == 0 ? 100 * MS : MS, 0, nowNs);
        }
        for (; nowNs < 11_000 * MS; nowNs += MS) {
            budget.spend(Work.CATCHING_UP, budget.waitNs(Work.CATCHING_UP, nowNs) == 0 ? 40_000 : 0, nowNs);
            signal.onDelay(MS, 0, nowNs);
        }
        assertThat(workedMbPerS(Work.CATCHING_UP, mbPerS -> mbPerS > 50 ? 30 : 1))
                .isBetween(8.0, 60.0);
    }

    @Test
    void onlyReadersSpeedUpAsSoonAsAppendsStop() {
        appendAloneForAWhile();
        workWithoutAppendsFor(600);
        assertThat(budget.stepBytes(Work.CATCHING_UP, 0)).isGreaterThan(10 * budget.stepBytes(Work.REPAIR, 0));
    }

    @Test
    void appendsThatHaveMovedToOtherNodesAreNoLull() {
        appendAloneForAWhile();
        for (int i = 0; i < 30; i++) {
            budget.onLogGrew(nowNs);
            workWithoutAppendsFor(50);
        }
        assertThat(budget.stepBytes(Work.CATCHING_UP, 0)).isLessThan(128 << 10);
        workWithoutAppendsFor(200);
        assertThat(budget.stepBytes(Work.CATCHING_UP, 0)).isGreaterThan(128 << 20);
    }

    @Test
    void theGapsBetweenRareAppendsAreNoLull() {
        for (int i = 0; i < 20; i++) {
            signal.onDelay(MS, 0, nowNs);
            nowNs += 100 * MS;
        }
        workWithoutAppendsFor(400);
        assertThat(budget.stepBytes(Work.CATCHING_UP, 0)).isEqualTo(budget.stepBytes(Work.REPAIR, 0));
    }

    private void workWithoutAppendsFor(int ms) {
        for (long endNs = nowNs + ms * MS; nowNs < endNs; nowNs += MS) {
            for (Work work : Work.values()) {
                budget.spend(work, budget.waitNs(work, nowNs) == 0 ? budget.stepBytes(work, 0) : 0, nowNs);
            }
        }
    }

    private void appendAloneForAWhile() {
        for (; nowNs < 1000 * MS; nowNs += MS) {
            signal.onDelay(MS, 0, nowNs);
        }
    }

    private double repairedMbPerS(DoubleUnaryOperator delayMs) {
        return workedMbPerS(Work.REPAIR, delayMs);
    }

    /** Does all that it may for eight seconds, beside appends whose delay in ms follows the rate of that work. */
    private double workedMbPerS(Work work, DoubleUnaryOperator delayMs) {
        double recentMbPerS = 0;
        double totalMb = 0;
        for (int ms = 0; ms < 8000; ms++, nowNs += MS) {
            long bytes = budget.waitNs(work, nowNs) == 0 ? budget.stepBytes(work, 0) : 0;
            budget.spend(work, bytes, nowNs);
            recentMbPerS += (bytes / 1e3 - recentMbPerS) / 20;
            totalMb += bytes / 1e6;
            signal.onDelay((long) (delayMs.applyAsDouble(recentMbPerS) * MS), 0, nowNs);
        }
        return totalMb / 8;
    }

    @Test
    void readersGainOnABrokerThatPublishesMostOfWhatItStores() {
        BackgroundBudget busy = new BackgroundBudget();
        BackgroundBudget.Signal delays = busy.signal();
        long read = 0;
        for (long ms = 0; ms < 6_000; ms++) {
            long atNs = ms * 1_000_000;
            delays.onPublished(80_000);
            // The delay keeps rising, which holds readers at their floor.
            delays.onDelay(1_000_000 + Math.max(0, ms - 1_000) * 100_000, 100_000, atNs);
            while (ms >= 1_000 && busy.waitNs(BackgroundBudget.Work.CATCHING_UP, atNs) == 0) {
                busy.spend(BackgroundBudget.Work.CATCHING_UP, 64 << 10, atNs);
                read += ms >= 4_000 ? 64 << 10 : 0;
            }
        }
        assertThat(read).isGreaterThan(2_000 * 80_000L * 5 / 4);
    }
}
