package io.weft.kafka.fetch;

import java.util.function.Predicate;

/** A reader's wait for a position that the cache lacks. While it is in the cache's hands, the cache's lock guards it. */
final class PendingRead {
    final long from;
    /** The oldest version of a selection that has its partitions. */
    final long since;

    final Predicate<Block> cares;
    /** Runs on any thread, once the cache has the position or has failed to read it. It must not block. */
    final Runnable wake;

    /** Moves on from {@link #from} over blocks that the reader does not care about. */
    long position;

    boolean failed;

    PendingRead(long from, long since, Predicate<Block> cares, Runnable wake) {
        this.from = from;
        this.since = since;
        this.position = from;
        this.cares = cares;
        this.wake = wake;
    }
}
