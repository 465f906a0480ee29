package io.weft.protocol.net;

/**
 * Spaces out the rounds of a stage that has one in flight at a time, such as a sync or a commit. A round costs the same
 * wake-ups whatever it carries, so a stage that starts each as soon as the last ends burns as much for a trickle as for a flood.
 *
 * <p>Only rounds whose work had to queue are counted, and a few of those may follow each other at once. So a light load
 * never waits, nor does a sender that awaits each answer, nor a stage that is fed by one paced stage. See journal 191.
 */
public final class Pacer {
    /** So many peers have the usual period. */
    public static final int USUAL_PEERS = 50;

    private static final long PERIOD_NS = 2_000_000;
    private static final int BURST_PERIODS = 4;

    /** About what a packet costs. More than twice this added more waiting than it saved, on 48 brokers. */
    private static final long PERIOD_FOR_EACH_PEER_NS = PERIOD_NS / USUAL_PEERS;

    private final Loop loop;
    private final Runnable release;

    /** When the rounds so far would have ended if each had taken a period. */
    private long paidUntilNs;

    private long periodNs = PERIOD_NS;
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

    /**
     * Makes the period follow the peers that each round reaches, or whose rounds reach one thread, so that nobody's packets grow with them.
     * It grows fourfold at most. Beyond that, trees and more shards must divide the peers.
     */
    public void setPeers(int peers) {
        periodNs = Math.min(4 * PERIOD_NS, peers * PERIOD_FOR_EACH_PEER_NS);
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
        if (debtNs > BURST_PERIODS * periodNs) {
            holding = true;
            loop.schedule(debtNs - BURST_PERIODS * periodNs, release);
            return false;
        }
        paidUntilNs = nowNs + debtNs + (queued ? periodNs : 0);
        queued = false;
        return true;
    }
}
