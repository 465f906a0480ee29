package io.weft.core.host;

import java.util.Arrays;

/**
 * What one stage of publishing takes without background work. It is the ninth decile of intervals that had none, since a tail latency is made
 * of the worst ones, and noise that is there anyway must not count.
 *
 * <p>A rise that is seen only in rests may be a passing upset, as when a crowd connects, and would then excuse full queues. So it holds only until a few
 * intervals in a row are far quicker than any of the last rest, except for the part that is trusted. That grows with each rest that shows the rise again, slowly at first.
 */
final class UsualDelay {
    private static final double TRUST_GROWTH = 1.3;
    private static final int FEW_INTERVALS = 4;

    private final long[] learntNs = new long[128];
    private long learnt;
    private long decileNs;
    private long trustedNs;
    private long mostNs = Long.MAX_VALUE;

    /** Of the last rest. */
    private long quickestNs;

    private long quickInARow;
    private long restedNs = Long.MIN_VALUE;
    private double trustFactor = 1;
    private long roseNs = Long.MIN_VALUE;

    boolean isKnown() {
        return learnt >= learntNs.length;
    }

    /** The mean of an interval long after any background work, which counts so many times. */
    void learnAtEase(long meanNs, long times) {
        learn(meanNs, times);
        mostNs = Long.MAX_VALUE;
        trustedNs = ns();
    }

    /** The same for one in a rest, with nothing left of that work in any queue. */
    void learnInRest(long meanNs, long times, long nowNs) {
        quickestNs = restedNs < nowNs - BackgroundBudget.CYCLE_NS / 2 ? meanNs : Math.min(quickestNs, meanNs);
        restedNs = nowNs;
        mostNs = Math.max(mostNs, meanNs);
        learn(meanNs, times);
        if (meanNs > TRUST_GROWTH * trustedNs && roseNs < nowNs - BackgroundBudget.CYCLE_NS / 2) {
            trustFactor = TRUST_GROWTH * (roseNs < nowNs - 7 * BackgroundBudget.CYCLE_NS / 2 ? 1 : trustFactor);
            roseNs = nowNs;
            trustedNs = trustedNs == 0 ? meanNs : Math.min(meanNs, (long) (trustedNs * trustFactor));
        }
    }

    /** The same for one that the work may have lengthened. It can only show that less is usual. */
    void learnAtMost(long meanNs, long times) {
        learn(Math.min(meanNs, ns()), times);
    }

    /** The mean of an interval beside background work. */
    void see(long meanNs) {
        quickInARow = 2 * meanNs < quickestNs ? quickInARow + 1 : 0;
        if (quickInARow >= FEW_INTERVALS) {
            mostNs = Math.min(mostNs, Math.max(2 * meanNs, trustedNs));
        }
    }

    long ns() {
        if (decileNs < 0) {
            long[] sorted = Arrays.copyOf(learntNs, (int) Math.min(learnt, learntNs.length));
            Arrays.sort(sorted);
            decileNs = sorted[sorted.length * 9 / 10];
        }
        return Math.min(decileNs, mostNs);
    }

    private void learn(long meanNs, long times) {
        for (int i = 0; i < times; i++) {
            learntNs[(int) (learnt++ % learntNs.length)] = meanNs;
        }
        decileNs = -1;
    }
}
