package io.weft.node.http;

import io.weft.protocol.time.Times;

/**
 * How many messages a member gets through in about a second. It is sent no more than that beyond its last receipt, since keys can move only
 * when it has got through all that it was sent. Counts are of the stream's messages.
 */
final class Pace {
    private static final int MOST_GROWTH = 8;

    private long limit = 1;

    // The messages that are being timed: those after the one count, and up to the other.
    private long timedFrom;
    private long timedTo;
    private long timedSinceNs;

    long limit() {
        return limit;
    }

    /** For each message that is sent, and each receipt that comes back. */
    void onProgress(long delivered, long returned, long nowNs) {
        long done = returned - timedFrom;
        long tookNs = Math.max(1, nowNs - timedSinceNs);
        boolean isSlow = tookNs >= Times.CALL_NS;
        if (done > 0 && (isSlow || returned >= timedTo)) {
            long fits = Math.max(1, done * Times.CALL_NS / tookNs);
            // A few messages that were done in time say nothing against more.
            limit = isSlow ? fits : Math.max(limit, Math.min(fits, MOST_GROWTH * done));
        } else if (timedTo > timedFrom) {
            return;
        }
        timedFrom = returned;
        timedTo = delivered;
        timedSinceNs = nowNs;
    }

    /** The member has taken in what it was sent, and will commit only after more. */
    void onAskedForMore(long unreturned) {
        limit = Math.max(limit, 2 * unreturned);
    }
}
