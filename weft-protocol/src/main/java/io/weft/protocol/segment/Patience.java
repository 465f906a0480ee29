package io.weft.protocol.segment;

import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.time.Times;

/** How long a {@link Fetcher} lets a replica be silent before it asks the next. It follows the time that answers usually take. */
final class Patience {
    static final long LEAST_NS = PeerHealth.TOLERANCE_NS;
    private static final long MOST_NS = 50 * LEAST_NS;

    /** A source that has sent nothing for this long is disconnected, and one that is alive is overtaken at any cost. */
    static final long LAST_NS = 4 * MOST_NS;

    private long leastNs = LEAST_NS;
    private long usualWaitNs;

    void expectDistance() {
        leastNs = Times.CALL_NS;
    }

    void onAnswer(long waitedNs) {
        usualWaitNs += (Math.min(waitedNs, 2 * usualWaitNs + LEAST_NS) - usualWaitNs) / 8;
    }

    boolean waitsLong() {
        return usualWaitNs > LEAST_NS / 2;
    }

    long ns() {
        return Math.min(MOST_NS, Math.max(leastNs, 4 * usualWaitNs));
    }
}
