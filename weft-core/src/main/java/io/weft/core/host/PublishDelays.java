package io.weft.core.host;

import io.weft.core.host.BackgroundBudget.Stage;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** Tells whether publishers are waiting longer than the {@link UsualDelay}s of their stages, an interval at a time. */
final class PublishDelays {
    static final long INTERVAL_NS = 25_000_000;

    /** Background work may add this part of what is usual, and as much as a thread takes to wake. */
    private static final double MARGIN = 0.25;

    private static final long JITTER_NS = 500_000;

    private static final int FAR_OFF = 4;
    private static final long MEMORY_NS = 400 * INTERVAL_NS;

    /** A rare append stands for the intervals before it, up to so many. */
    private static final int MOST_INTERVALS = 4;

    /** The few intervals of a rest count so many times, so that what is usual is renewed within seconds. At the floor they count double. */
    private static final int REST_WEIGHT = 3;

    /** Without work it learns from one interval in so long. The rush with which a crowd connects is then too short to count. */
    private static final long IDLE_SAMPLE_NS = 8 * INTERVAL_NS;

    enum Verdict {
        /** Nothing was published, or nothing that shows the state of the link. */
        NONE,
        USUAL,
        /** Longer, but within the margin. */
        RAISED,
        /** Too long, but a queue is running out already. */
        FALLING,
        LATE
    }

    /** What background work has lately done. */
    enum Effort {
        NONE,
        /** It is near its floor, so the delay that is left in a rest has another cause. */
        LITTLE,
        /** Its bytes may still fill the queues in a rest. */
        MUCH
    }

    private final Series[] stages =
            Arrays.stream(Stage.values()).map(stage -> new Series()).toArray(Series[]::new);
    private long lastExcessNs;
    private long heardNs = Long.MIN_VALUE;
    private boolean isFarOff;
    private long longestNs;

    /** Any thread may call this, and one at a time the others. */
    void add(Stage stage, long delayNs) {
        stages[stage.ordinal()].sumNs.add(delayNs);
        stages[stage.ordinal()].count.increment();
    }

    /** Ends an interval, before which background work had rested for so long, or not at all. */
    Verdict judge(Effort effort, long restedNs, long nowNs) {
        long excessNs = -JITTER_NS;
        long marginNs = 0;
        long mostNs = 0;
        boolean crossed = false;
        for (Series stage : stages) {
            long count = stage.count.sumThenReset();
            if (count > 0) {
                long meanNs = stage.sumNs.sumThenReset() / count;
                stage.onInterval(meanNs, effort, restedNs, nowNs);
                excessNs += meanNs - usualNs(stage);
                heardNs = nowNs;
                crossed |= stage != stages[Stage.DISK.ordinal()];
                mostNs = Math.max(mostNs, meanNs);
            }
            // Publishers wait for all stages, also for those of which this interval has no sample.
            marginNs += nowNs - stage.heardNs < MEMORY_NS ? (long) (stage.usual.ns() * MARGIN) : 0;
        }
        if (!crossed && excessNs <= marginNs) {
            return Verdict.NONE;
        }
        boolean falls = excessNs < lastExcessNs;
        lastExcessNs = excessNs;
        longestNs = mostNs;
        isFarOff = excessNs * MARGIN > FAR_OFF * marginNs;
        if (excessNs <= marginNs) {
            return excessNs <= 0 ? Verdict.USUAL : Verdict.RAISED;
        }
        return falls ? Verdict.FALLING : Verdict.LATE;
    }

    /** Appends to and from this node take the same way, and rare ones of either kind may miss rest after rest. Their usual is then far off. */
    private long usualNs(Series stage) {
        Series writer = stages[Stage.WRITER.ordinal()];
        Series replica = stages[Stage.REPLICA.ordinal()];
        long otherNs = stage == writer ? replica.usual.ns() : stage == replica ? writer.usual.ns() : 0;
        return otherNs > FAR_OFF * stage.usual.ns() ? otherNs : stage.usual.ns();
    }

    boolean hasHeardSince(long sinceNs) {
        return heardNs > sinceNs;
    }

    /** Whether the last interval was so slow that either the usual is out of date, or a long queue has to run out. */
    boolean isFarOff() {
        return isFarOff;
    }

    /** The longest stage of the last interval that had any. */
    long longestNs() {
        return longestNs;
    }

    private static final class Series {
        final LongAdder sumNs = new LongAdder();
        final LongAdder count = new LongAdder();
        final UsualDelay usual = new UsualDelay();
        private long lastNs;
        private long heardNs;
        private long sampledNs;

        /** Whether no queue was left when this rest began, or since. */
        private boolean isDrained;

        void onInterval(long meanNs, Effort effort, long restedNs, long nowNs) {
            long intervals = Math.max(1, Math.min(MOST_INTERVALS, (nowNs - heardNs) / INTERVAL_NS));
            if (effort != Effort.NONE) {
                usual.see(meanNs);
            }
            // Its appends must have begun in the rest, unless they met a stall there.
            boolean rested = Math.min(meanNs, lastNs) < restedNs;
            if (effort == Effort.NONE && (!usual.isKnown() || nowNs - sampledNs >= IDLE_SAMPLE_NS)) {
                usual.learnAtEase(meanNs, usual.isKnown() ? 1 : intervals);
                sampledNs = nowNs;
            } else if (rested && (effort == Effort.LITTLE || isDrained || usual.ns() == 0)) {
                usual.learnInRest(meanNs, (effort == Effort.LITTLE ? 2 : 1) * REST_WEIGHT * intervals, nowNs);
            } else if (rested) {
                usual.learnAtMost(meanNs, REST_WEIGHT * intervals);
            }
            isDrained = (isDrained && restedNs > 0) || meanNs <= usual.ns();
            heardNs = nowNs;
            lastNs = meanNs;
        }
    }
}
