package io.weft.core.relay;

import io.weft.protocol.feed.FeedMessages.Standing;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.time.Times;
import java.util.function.BooleanSupplier;

/** What readers' reports have shown of one feed server, in bytes a second. */
final class Capacity {
    /** A stall shows no capacity at all, so one verdict takes a server for no less than this part of what its readers need. */
    private static final double LEAST_SHARE = 1 / 16.0;

    /** What is known of a server that has no readers is forgotten after so many times {@link Times#FORGET_NS}. */
    private static final int MEMORY = 5;

    private final Backoff shunning = new Backoff(Times.LONG_RETRY_NS, MEMORY * Times.FORGET_NS);
    private final Backoff trust = new Backoff(Times.IDLE_NS, MEMORY * Times.FORGET_NS);
    private double measured = Double.POSITIVE_INFINITY;
    private double proven;
    private long measuredNs;
    private long fullNs;
    private boolean wasFull;

    /** The first and the latest complaint since the last verdict. */
    private long firstHeldNs;

    private long lastHeldNs;
    private long verdictNs;
    private boolean isHolding;
    private long shunnedNs;
    private long shunnedUntilNs;
    private boolean wasShunned;

    Capacity(long nowNs) {
        verdictNs = nowNs - Times.SLOW_TICK_NS;
    }

    /** What it served when it was last full, or more since. Infinite if it has never been. */
    double measured() {
        return measured;
    }

    boolean isMeasured() {
        return Double.isFinite(measured);
    }

    /** The most that it has served since. */
    double proven() {
        return proven;
    }

    /** What it may have by now. Links vary and a stall misleads, so this doubles in a few seconds, or in longer if verdicts have agreed. */
    double hoped(long nowNs) {
        return measured * (1 + Math.min(1, Math.max(0, nowNs - measuredNs) / (double) trust.peekNs()));
    }

    void onServed(double bytesPerS) {
        proven = Math.max(proven, bytesPerS);
        measured = Math.max(measured, bytesPerS);
    }

    void onFull(double bytesPerS, double neededBytesPerS, long nowNs) {
        double latest = Math.max(1, Math.max(bytesPerS, LEAST_SHARE * neededBytesPerS));
        if (Standing.CATCH_UP * Math.min(latest, measured) >= Math.max(latest, measured)) {
            trust.nextNs();
        } else {
            trust.reset();
        }
        measured = latest;
        proven = bytesPerS;
        measuredNs = nowNs;
        fullNs = nowNs;
        wasFull = true;
    }

    /** It has held its readers back for want of messages. It may only be waiting for its own source, which says nothing of its size. */
    void onStarved(long nowNs) {
        onShunned(nowNs);
        fullNs = nowNs;
        wasFull = true;
    }

    /**
     * Notes a complaint, and returns whether a verdict is due. That takes a round of them, so that every reader has been heard, here and
     * at servers that are in the same trouble.
     */
    boolean isDue(long nowNs, BooleanSupplier awaitsReports) {
        if (nowNs - verdictNs < Times.SLOW_TICK_NS) {
            // It was made before the last verdict could show.
            return false;
        } else if (!isHolding(nowNs)) {
            firstHeldNs = nowNs;
        }
        lastHeldNs = nowNs;
        isHolding = nowNs - firstHeldNs < Times.SLOW_TICK_NS - Times.TICK_NS || awaitsReports.getAsBoolean();
        verdictNs = isHolding ? verdictNs : nowNs;
        return !isHolding;
    }

    /** Whether a verdict is in the making. */
    boolean isHolding(long nowNs) {
        return isHolding && nowNs - lastHeldNs < 2 * Times.SLOW_TICK_NS;
    }

    /** It is tried again after a rest, which doubles each time. */
    void onShunned(long nowNs) {
        if (!isShunned(nowNs)) {
            if (wasShunned && nowNs - shunnedUntilNs > Times.FORGET_NS) {
                shunning.reset();
            }
            shunnedUntilNs = nowNs + shunning.nextNs();
            wasShunned = true;
            proven = 0;
        }
        shunnedNs = nowNs;
    }

    /** Whether even a reader that loses ground should not try it yet. */
    boolean wasJustShunned(long nowNs) {
        return wasShunned && nowNs - shunnedNs < Times.LONG_RETRY_NS;
    }

    boolean isShunned(long nowNs) {
        return wasShunned && nowNs - shunnedUntilNs < 0;
    }

    boolean isWorthKeeping(long nowNs) {
        return wasFullLately(nowNs) || (wasShunned && nowNs - shunnedUntilNs < Times.FORGET_NS);
    }

    boolean wasFullLately(long nowNs) {
        return wasFull && nowNs - fullNs < MEMORY * Times.FORGET_NS;
    }
}
