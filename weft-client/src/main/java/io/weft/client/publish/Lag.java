package io.weft.client.publish;

/**
 * How long one broker has taken of late. A few full brokers among many hardly move a loop's {@link Latency}, and their queues
 * must not be taken for losses, since sending again fills more links. So an answer counts here even if its batch had been
 * sent elsewhere meanwhile. A broker that is cut off gives no answers, and earns no patience.
 */
final class Lag {
    private static final long MOST_NS = 2_000_000_000L;
    private static final long MEMORY_NS = 10_000_000_000L;

    private long lagNs;
    private long untilNs = Long.MIN_VALUE;

    // One batch that was taken away from the broker.
    private long publisher;
    private long sequence;
    private long sentNs;
    /** A later answer shows an outage, and not a queue. */
    private long awaitedUntilNs = Long.MIN_VALUE;

    /** The least to wait before asking about a batch that was sent at this time. */
    long patienceNs(long atNs) {
        return atNs < untilNs ? Math.min(2 * lagNs, MOST_NS) : 0;
    }

    /** Only follows a lag that a needless resend has shown. Any stall of a shard or the root would otherwise count as one. */
    void add(long sampleNs) {
        lagNs = Math.max(sampleNs, lagNs / 2);
    }

    void onTakenAway(long publisher, Batch batch, long nowNs) {
        if (nowNs >= awaitedUntilNs) {
            this.publisher = publisher;
            sequence = batch.sequence;
            sentNs = batch.sentNs;
            awaitedUntilNs = sentNs + MOST_NS;
        }
    }

    void onReport(long publisher, long sequence, long nowNs) {
        if (nowNs < awaitedUntilNs && publisher == this.publisher && sequence == this.sequence) {
            awaitedUntilNs = Long.MIN_VALUE;
            lagNs = nowNs - sentNs;
            untilNs = nowNs + MEMORY_NS;
        }
    }
}
