package io.weft.core.topicindex;

/**
 * How long an indexer waits for one step of a read. A read that is given up begins again from nothing, so a fixed time would keep
 * it from ever ending while the brokers are slower than that. The time doubles when it runs out, and falls when reads are quick.
 */
final class ReadPatience {
    private static final long MOST_NS = 16 * Indexer.PATIENCE_NS;

    private long ns = Indexer.PATIENCE_NS;

    long ns() {
        return ns;
    }

    /** A read that was given {@code allowedNs} for each step has ended, well or not, after {@code tookNs}. */
    void onEnded(long allowedNs, long tookNs, boolean gaveUp) {
        if (gaveUp) {
            ns = Math.max(ns, Math.min(MOST_NS, 2 * allowedNs));
        } else {
            ns = Math.max(Indexer.PATIENCE_NS, Math.min(ns, 2 * tookNs));
        }
    }
}
