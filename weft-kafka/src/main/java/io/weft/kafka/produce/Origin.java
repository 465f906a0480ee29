package io.weft.kafka.produce;

/** The connection that a batch came on, as any loop may see it. */
public final class Origin {
    /** Whatever lies before this position was in the log before the connection was accepted. */
    final long logEnd;

    /** Has the connection answer the requests that it has begun, and then close. */
    final Runnable retire;

    volatile boolean closed;

    public Origin(long logEnd, Runnable retire) {
        this.logEnd = logEnd;
        this.retire = retire;
    }
}
