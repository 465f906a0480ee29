package io.weft.client.publish;

import io.weft.protocol.time.Times;
import java.util.ArrayDeque;
import java.util.Collection;

/**
 * Renews the identities of one loop's idle publishers before they expire, so that none loses its place to a newcomer. One
 * timer goes round them all, and spreads the renewals of a crowd over the round.
 */
final class IdleRenewals {
    private static final int ROUNDS_IN_EXPIRY = 8;
    private static final int LEAST_IN_STEP = 16;

    private final Timers timers;
    private final DeadlineTimer timer;
    private final Collection<Pipeline> pipelines;
    private final ArrayDeque<Pipeline> due = new ArrayDeque<>();
    private long roundNs = Long.MAX_VALUE;
    private long inStep;

    /** {@code pipelines} is a live view. */
    IdleRenewals(Timers timers, Collection<Pipeline> pipelines) {
        this.timers = timers;
        this.timer = new DeadlineTimer(timers, this::step);
        this.pipelines = pipelines;
    }

    void onOpened(long expiryNs) {
        roundNs = Math.min(roundNs, Math.max(Times.FAST_POLL_NS, expiryNs / ROUNDS_IN_EXPIRY));
        timer.ringBy(timers.nowNs() + roundNs);
    }

    private void step() {
        long nowNs = timers.nowNs();
        if (due.isEmpty()) {
            pipelines.stream().filter(pipeline -> pipeline.needsRenewal(nowNs)).forEach(due::add);
            inStep = LEAST_IN_STEP + due.size() * Times.FAST_POLL_NS / roundNs;
        }
        for (long left = inStep; left > 0 && !due.isEmpty(); left--) {
            Pipeline pipeline = due.remove();
            if (pipeline.needsRenewal(nowNs)) {
                pipeline.renewIdle(nowNs);
            }
        }
        if (!due.isEmpty()) {
            timer.ringBy(nowNs + Times.FAST_POLL_NS);
        } else if (!pipelines.isEmpty()) {
            timer.ringBy(nowNs + roundNs);
        }
    }
}
