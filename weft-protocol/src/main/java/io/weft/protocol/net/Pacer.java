package io.weft.protocol.net;

/**
 * Spaces out the rounds of a stage that has one in flight at a time, such as a sync or a commit. A round costs the same
 * wake-ups whatever it carries, so a stage that starts each as soon as the last ends burns as much for a trickle as for a flood.
 *
 * <p>Only rounds whose work had to queue are counted, and a few of those may follow each other at once. So a light load
 * never waits, nor does a sender that awaits each answer, nor a stage that is fed by one paced stage. See journal 191.
 */
public final class Pacer {
    private static final long PERIOD_NS = 2_000_000;
    private static final long BURST_NS = 4 * PERIOD_NS;

    private final Loop loop;
    private final Runnable release;

    /** When the rounds so far would have ended if each had taken a period. */
    private long paidUntilNs;

    private boolean queued;
    private boolean holding;

    /** {@code onDue} runs when a round that was held back may start. */
    public Pacer(Loop loop, Runnable onDue) {
        this.loop = loop;
        this.paidUntilNs = loop.nowNs();
        this.release = () -> {
            holding = false;
            onDue.run();
        };
    }

    /** Notes work for the next round. */
    public void onWork(boolean roundInFlight) {
        queued |= roundInFlight || holding;
    }

    /** Whether the next round may start now, which the caller then does. */
    public boolean tryStart() {
        if (holding) {
            return false;
        }
        long nowNs = loop.nowNs();
        long debtNs = Math.max(0, paidUntilNs - nowNs);
        if (debtNs > BURST_NS) {
            holding = true;
            loop.schedule(debtNs - BURST_NS, release);
            return false;
        }
        paidUntilNs = nowNs + debtNs + (queued ? PERIOD_NS : 0);
        queued = false;
        return true;
    }
}
