package io.weft.core.host;

import io.weft.core.host.BackgroundBudget.Stage;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * Tells whether publishers are waiting longer than they do without background work, an interval at a time. What is usual is the ninth
 * decile of the intervals that had no such work, since a tail latency is made of the worst ones, and noise that is there anyway must not count.
 */
final class PublishDelays {
    static final long INTERVAL_NS = 25_000_000;

    /** A rare append stands for the intervals before it, up to so many. */
    private static final int MOST_INTERVALS = 4;

    /** Background work may add this part of what is usual, and as much as a thread takes to wake. */
    private static final double MARGIN = 0.25;

    private static final long JITTER_NS = 500_000;

    enum Verdict {
        /** Nothing was published. */
        NONE,
        USUAL,
        /** Longer, but within the margin. */
        RAISED,
        /** Too long, but a queue is running out already. */
        FALLING,
        LATE
    }

    private final Series[] stages =
            Arrays.stream(Stage.values()).map(stage -> new Series()).toArray(Series[]::new);
    private long lastExcessNs;
    private long longestNs;

    /** Any thread may call this, and one at a time the others. */
    void add(Stage stage, long delayNs) {
        stages[stage.ordinal()].sumNs.add(delayNs);
        stages[stage.ordinal()].count.increment();
    }

    /**
     * Ends an interval.
     *
     * @param undisturbedNs for how long there had been no background work when it began. Delays are learnt as usual, unless they have been longer than that twice in a row
     * @param weight for how many intervals it then counts
     */
    Verdict judge(long undisturbedNs, int weight, long nowNs) {
        long excessNs = -JITTER_NS;
        long marginNs = 0;
        long mostNs = -1;
        for (Series stage : stages) {
            long count = stage.count.sumThenReset();
            if (count > 0) {
                long meanNs = stage.sumNs.sumThenReset() / count;
                if (Math.min(meanNs, stage.lastNs) < undisturbedNs) {
                    long intervals = Math.max(1, Math.min(MOST_INTERVALS, (nowNs - stage.heardNs) / INTERVAL_NS));
                    stage.learn(meanNs, weight * intervals);
                }
                stage.heardNs = nowNs;
                stage.lastNs = meanNs;
                excessNs += meanNs - stage.usualNs();
                marginNs += (long) (stage.usualNs() * MARGIN);
                mostNs = Math.max(mostNs, meanNs);
            }
        }
        if (mostNs < 0) {
            return Verdict.NONE;
        }
        boolean falls = excessNs < lastExcessNs;
        lastExcessNs = excessNs;
        longestNs = mostNs;
        if (excessNs <= marginNs) {
            return excessNs <= 0 ? Verdict.USUAL : Verdict.RAISED;
        }
        return falls ? Verdict.FALLING : Verdict.LATE;
    }

    /** The longest stage of the last interval that had any. */
    long longestNs() {
        return longestNs;
    }

    private static final class Series {
        final LongAdder sumNs = new LongAdder();
        final LongAdder count = new LongAdder();
        long lastNs;
        long heardNs;
        private final long[] learntNs = new long[128];
        private long learnt;
        private long usualNs;

        void learn(long meanNs, long times) {
            for (int i = 0; i < times; i++) {
                learntNs[(int) (learnt++ % learntNs.length)] = meanNs;
            }
            usualNs = -1;
        }

        long usualNs() {
            if (usualNs < 0) {
                long[] sorted = Arrays.copyOf(learntNs, (int) Math.min(learnt, learntNs.length));
                Arrays.sort(sorted);
                usualNs = sorted[sorted.length * 9 / 10];
            }
            return usualNs;
        }
    }
}
