package io.weft.protocol.net;

import java.util.function.BiConsumer;

/**
 * What one loop makes of one peer, among others that could do the same work. It affects only speed, and has no clock, timer or connection.
 *
 * <p>A peer that is merely <em>full</em> answers sooner when it gets less. Its {@link #weight} falls for as long as its queue is longer than the
 * others', and so settles at its part of the capacity. The weight stays when the queues have gone, so they do not come back.
 *
 * <p>One that is <em>faulty</em> must get nothing:
 *
 * <pre>
 * HEALTHY  none of the below holds
 * AVOIDED  its owner has left it for a pause, which doubles if that soon happens again
 * LATE     it owes an answer for too long just now
 * DOWN     it is unreachable or refuses work
 * </pre>
 *
 * <p>The last that holds is its state. Its <em>debt</em> says when to avoid it. Each answer adds the time that it took beyond 1.5 times a
 * rival's, and takes off what it took less. So nobody is blamed when all are slow, and a slow answer now and then is soon paid off.
 */
public final class PeerHealth {
    /** The least debt for which a peer should be avoided. */
    public static final long TOLERANCE_NS = 50 * DelayEstimator.MARGIN_NS;

    /** A peer with twice the others' delay loses half of its weight in this time. Queues move far sooner, so weights do not swing with them. */
    private static final double SETTLES_NS = 5 * TOLERANCE_NS;
    /** Weights return to 1 in about this time. One that is low though its peer has no queue does so ten times sooner. */
    private static final double FORGETS_NS = 40 * SETTLES_NS;

    private static final double LEAST_LOG_WEIGHT = -StrictMath.log(32);
    private static final double MOST_LOG_WEIGHT = StrictMath.log(8);

    /** From the best choice to the worst. */
    public enum State {
        HEALTHY,
        AVOIDED,
        LATE,
        DOWN
    }

    private final PeerGroup group;
    private final BiConsumer<State, State> onChange;
    private final Backoff pauses;
    private State state = State.HEALTHY;
    private boolean avoided;
    private boolean late;
    private boolean down;
    private long avoidedUntilNs;
    private long lastPauseNs;
    private long debtNs;
    private long delayNs;
    private long answeredNs;
    private double logWeight;
    private double weight = 1;

    public PeerHealth(PeerGroup group) {
        this(group, (last, next) -> {});
    }

    /** {@code onChange} gets the last state and the next. */
    public PeerHealth(PeerGroup group, BiConsumer<State, State> onChange) {
        this.group = group;
        this.onChange = onChange;
        this.pauses = new Backoff(group.firstPauseNs, group.longestPauseNs);
    }

    /** As of the last {@link #onTick}. */
    public State state() {
        return state;
    }

    /** The smoothed time of its answers, or 0 before the first. */
    public long delayNs() {
        return delayNs;
    }

    /** Its capacity, where that of the group's usual peer is 1. */
    public double weight() {
        return weight;
    }

    /** Answers that come together count as one. */
    public void onAnswer(long tookNs, long nowNs) {
        long sinceNs = Math.abs(nowNs - answeredNs);
        answeredNs = nowNs;
        if (delayNs == 0) {
            delayNs = tookNs;
        } else if (sinceNs > 0) {
            // One late answer shows no queue.
            long lastingNs = Math.min(tookNs, 4 * delayNs);
            delayNs += (lastingNs - delayNs) / 2;
            group.onDelay(delayNs, nowNs);
            double forgetsNs = logWeight < 0 && delayNs <= group.queuedNs() ? FORGETS_NS / 10 : FORGETS_NS;
            // One answer says little, however long ago the last was.
            double step = Math.min(0.25, sinceNs / SETTLES_NS) * group.excessPressure(lastingNs, logWeight);
            logWeight = logWeight / (1 + sinceNs / forgetsNs) - step;
            logWeight = Math.max(LEAST_LOG_WEIGHT, Math.min(MOST_LOG_WEIGHT, logWeight));
            weight = StrictMath.exp(logWeight);
        }
    }

    /** A peer that has been away has work of its own and many callers, so it gets its load back by degrees. */
    public void onReturned(long nowNs) {
        answeredNs = nowNs;
        logWeight = LEAST_LOG_WEIGHT;
        weight = StrictMath.exp(logWeight);
    }

    /** Compares an answer with a rival's. Returns whether it should be avoided, which takes more than one slow answer. */
    public boolean addDebt(long tookNs, long rivalNs, long toleranceNs) {
        long owedNs = debtNs + Math.min(excessNs(tookNs, rivalNs), toleranceNs / 2);
        debtNs = Math.max(0, Math.min(owedNs, toleranceNs));
        return owedNs > toleranceNs;
    }

    /** Whether it should be avoided because it still owes an answer, so long after a rival was asked. */
    public boolean isOutrun(long waitNs, long rivalNs, long toleranceNs) {
        return debtNs + excessNs(waitNs, rivalNs) > toleranceNs;
    }

    /** Begins a pause, unless one has yet to end. */
    public void avoid(long nowNs) {
        if (!isPaused(nowNs)) {
            if (nowNs - avoidedUntilNs >= lastPauseNs) {
                pauses.reset();
            }
            lastPauseNs = pauses.nextNs();
            avoidedUntilNs = nowNs + lastPauseNs;
            debtNs = 0;
            avoided = true;
            update();
        }
    }

    public boolean isPaused(long nowNs) {
        return avoided && nowNs - avoidedUntilNs < 0;
    }

    public long avoidedUntilNs() {
        return avoidedUntilNs;
    }

    /** Ends a pause that has run out. The peer comes back on trial, in debt, so finding that it is still slow costs little. */
    public void onTick(long nowNs) {
        if (avoided && nowNs - avoidedUntilNs >= 0) {
            debtNs = down ? 0 : TOLERANCE_NS;
            pardon();
        }
    }

    /** Ends a pause early. */
    public void pardon() {
        avoided = false;
        update();
    }

    public void setLate(boolean isLate) {
        late = isLate;
        update();
    }

    public void setDown(boolean isDown) {
        down = isDown;
        update();
    }

    private static long excessNs(long tookNs, long rivalNs) {
        return tookNs - rivalNs * 3 / 2 - DelayEstimator.MARGIN_NS / 2;
    }

    private void update() {
        State last = state;
        state = down ? State.DOWN : late ? State.LATE : avoided ? State.AVOIDED : State.HEALTHY;
        if (state != last) {
            onChange.accept(last, state);
        }
    }
}
