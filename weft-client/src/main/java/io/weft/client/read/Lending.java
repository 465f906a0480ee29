package io.weft.client.read;

import io.weft.client.context.BoundLoop;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides when a loop is lent to the thread that polls, so that a frame wakes one thread instead of two. That pays while a client's only
 * reader waits for small frames. Anything else is left to the loop's own thread, which works while the application does.
 */
final class Lending {
    /** Beside the work on more than this, a second wake-up is small. */
    private static final int MOST_BYTES = 256 << 10;

    private final BoundLoop loop;

    /** Of the whole client, since its loops work for each other's readers. */
    private final AtomicInteger subscriptions;

    Lending(BoundLoop loop, AtomicInteger subscriptions) {
        this.loop = loop;
        this.subscriptions = subscriptions;
    }

    void count(int change) {
        subscriptions.addAndGet(change);
    }

    /** On the loop, when a chunk has been put in an inbox and its application has not been woken yet. */
    void decide(boolean pulled, Inbox inbox) {
        boolean pays = pulled && subscriptions.get() == 1 && inbox.isAwaitedWithin(MOST_BYTES);
        loop.lend(pays ? inbox.onLent : null);
    }
}
