package io.weft.protocol.memory;

import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One use's part of a {@link MemoryBudget}. Any thread may use it. Taking and giving back cost one atomic operation each,
 * so count frames and windows with it, not messages.
 *
 * <p>It admits no more than its limit, except that one taking of any size passes while it is empty. So the largest batch
 * gets through the smallest node. Those who wait are served in order, and nobody overtakes them.
 */
public final class MemoryShare {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryShare.class);

    private static final String NO_MEMORY = "this node has no memory for more ";

    private final MemoryUse use;
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong shortages = new AtomicLong();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private final FrameQueue queue;
    private volatile boolean awaited;
    private volatile long nextWarningNs = System.nanoTime();

    private record Waiter(long bytes, Executor loop, Runnable onTaken) {}

    MemoryShare(MemoryUse use, long limitBytes) {
        this.use = use;
        this.limitBytes = limitBytes;
        this.queue = new FrameQueue(this);
    }

    /** For a share of frames, which is then taken from in no other way. */
    public FrameQueue frameQueue() {
        return queue;
    }

    /** A queue for a part that its user counts in this share by itself. */
    public FrameQueue frameQueueFor(long partBytes) {
        return new MemoryShare(use, partBytes).queue;
    }

    public long limitBytes() {
        return limitBytes;
    }

    public long usedBytes() {
        return usedBytes.get();
    }

    /** How often somebody had to wait, or was refused. */
    public long shortages() {
        return shortages.get();
    }

    public boolean isHalfSpent() {
        return usedBytes.get() > limitBytes / 2;
    }

    /** How much more may be taken before half is spent. It may be negative. */
    public long spareBytes() {
        return limitBytes / 2 - usedBytes.get();
    }

    /** Whether somebody waits. Whoever holds bytes that nobody has asked for should then let them go. */
    public boolean isAwaited() {
        return awaited;
    }

    /** Takes the bytes if there is room. A caller that then refuses its work does so with {@link #refusal}. */
    public boolean tryTake(long bytes) {
        return !awaited && takeWithin(limitBytes, bytes);
    }

    /** Takes bytes for work that depends on other takings from this share, and leaves a quarter to those. */
    public boolean tryTakeDependent(long bytes) {
        return !awaited && takeWithin(limitBytes - limitBytes / 4, bytes);
    }

    /** Takes bytes for reading ahead, which leaves half of the share to those who cannot go on without. */
    public boolean tryTakeSpare(long bytes) {
        return !awaited && takeWithin(limitBytes / 2, bytes);
    }

    /**
     * Takes the bytes and returns true, or returns false and runs {@code onTaken} on the loop once it has taken them. A
     * waiter that no longer wants them gives them back then.
     */
    public boolean takeOrWait(long bytes, Executor loop, Runnable onTaken) {
        if (tryTake(bytes)) {
            return true;
        }
        noteShortage();
        synchronized (waiters) {
            waiters.add(new Waiter(bytes, loop, onTaken));
            awaited = true;
        }
        serveWaiters();
        return false;
    }

    /** Counts bytes that are in memory already, and returns whether the share is still within its limit, or is all theirs. */
    public boolean take(long bytes) {
        long used = usedBytes.addAndGet(bytes);
        return used <= limitBytes || used == bytes;
    }

    /** For a use with one owner, which knows its size: counts just so many bytes, and returns whether they fit. */
    public boolean count(long bytes) {
        usedBytes.set(bytes);
        return bytes <= limitBytes;
    }

    public void giveBack(long bytes) {
        usedBytes.addAndGet(-bytes);
        if (awaited) {
            serveWaiters();
        }
    }

    /** Notes a shortage, and words it for the client. */
    public Failure refusal(Failure.Code code, String advice) {
        noteShortage();
        return new Failure(code, NO_MEMORY + use.description + ": " + advice);
    }

    /** Whether a failure is a {@link #refusal}, of this node or another. */
    public static boolean isRefusal(Failure failure) {
        return failure.message().startsWith(NO_MEMORY);
    }

    /** Counts a wait or a refusal, and tells the operator now and then. */
    public void noteShortage() {
        shortages.incrementAndGet();
        if (System.nanoTime() - nextWarningNs >= 0) {
            nextWarningNs = System.nanoTime() + Times.WARNING_PAUSE_NS;
            LOG.warn(
                    "The {} MiB for {} are in use, so more must wait or be refused. {} gives this node more",
                    limitBytes >> 20,
                    use.description,
                    use.pool.option);
        }
    }

    private boolean takeWithin(long mostBytes, long bytes) {
        for (long used = usedBytes.get(); used == 0 || used + bytes <= mostBytes; used = usedBytes.get()) {
            if (usedBytes.compareAndSet(used, used + bytes)) {
                return true;
            }
        }
        return false;
    }

    private void serveWaiters() {
        synchronized (waiters) {
            while (!waiters.isEmpty() && takeWithin(limitBytes, waiters.element().bytes)) {
                Waiter served = waiters.remove();
                served.loop.execute(served.onTaken);
            }
            awaited = !waiters.isEmpty();
        }
    }
}
