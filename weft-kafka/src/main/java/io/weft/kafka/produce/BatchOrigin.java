package io.weft.kafka.produce;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The connection that a batch came on, as any loop may see it. */
public final class BatchOrigin {
    /** Whatever lies before this position was in the log before the connection was accepted. */
    private final long logEnd;

    private final LongSupplier settledEnd;

    /** What a batch followed that was refused as late. Those that lie unread behind it may be as old. */
    private final AtomicLong lateEnd = new AtomicLong(Long.MAX_VALUE);

    /** Has the connection answer the requests that it has begun, and then close. */
    final Runnable retire;

    /** By {@link System#nanoTime}. */
    final long connectedNs = System.nanoTime();

    /** Whether it has closed, or has had a batch refused as late. No later batch may then overtake that one. */
    volatile boolean closed;

    /** Whether its client has left, and so given up the batches for which it awaited an answer. */
    volatile boolean abandoned;

    /** Whose share of the brokers' credit its batches count for: its user's, or else its own. Set before its first batch. */
    Object sharer = this;

    /** The id of the user among whose names a partition's counts, if this is its first writer. It is 0 for an admin. */
    long user;

    /** When it was last sent a response, or else made. On its own loop. */
    long answeredNs = connectedNs;

    /**
     * @param knownEnd a position that the log had reached before whatever arrives now was sent, unless the network held that
     * @param settledEnd where the log ended a moment ago, or before a pause that ended then
     */
    public BatchOrigin(LongSupplier knownEnd, LongSupplier settledEnd, Runnable retire) {
        this.logEnd = knownEnd.getAsLong();
        this.retire = retire;
        this.settledEnd = settledEnd;
    }

    /**
     * The position before which all is taken to be older than a batch that arrives now. One with acks=0 is never sent again,
     * neither elsewhere nor after a refusal, so the age of its connection does not count against it.
     */
    long follows(short acks) {
        return acks == 0 ? Math.max(logEnd, Math.min(lateEnd.get(), settledEnd.getAsLong())) : logEnd;
    }

    void onLate(long follows) {
        lateEnd.accumulateAndGet(follows, Math::min);
        retire.run();
    }
}
