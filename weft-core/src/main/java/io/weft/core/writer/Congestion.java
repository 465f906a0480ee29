package io.weft.core.writer;

import io.weft.protocol.net.PeerHealth;

/** Whether a writer's appends have lately been queueing on their way to other brokers. It begins quickly and ends slowly, so it does not flap. */
final class Congestion {
    private static final long BEGINS_NS = PeerHealth.TOLERANCE_NS;
    private static final long LASTS_NS = 600 * BEGINS_NS;

    /** For how much longer appends have queued than not. */
    private long queuedNs;

    private long untilNs = Long.MIN_VALUE;

    /** One slow append is not enough. */
    void onAppend(long tookNs, boolean queued, long nowNs) {
        queuedNs = Math.max(0, queuedNs + (queued ? Math.min(tookNs, BEGINS_NS / 8) : -tookNs));
        if (queuedNs > BEGINS_NS) {
            queuedNs = 0;
            untilNs = nowNs + LASTS_NS;
        }
    }

    boolean lasts(long nowNs) {
        return nowNs < untilNs;
    }
}
