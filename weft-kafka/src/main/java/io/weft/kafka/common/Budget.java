package io.weft.kafka.common;

import io.weft.protocol.batch.Batches;
import io.weft.protocol.memory.FrameQueue;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One loop's part of a {@link MemoryShare}, which it can count for each record. There is room while any is left, so it is exceeded by at most one
 * taking. Those who wait are woken in order, and nobody who asks later overtakes them.
 */
public final class Budget {
    /** More would only make queues longer. */
    private static final long MOST_BYTES = 64 << 20;

    /** The share hears of changes in steps of this size. */
    private static final long STEP_BYTES = 64 << 10;

    private final Loop loop;
    private final MemoryShare share;
    private final long limitBytes;
    private final Set<Runnable> waiters = new LinkedHashSet<>();
    private long freeBytes;
    private long reportedBytes;
    private boolean waking;
    private boolean serving;

    public Budget(Loop loop, MemoryShare share, int parts) {
        this.loop = loop;
        this.share = share;
        this.limitBytes = Math.min(MOST_BYTES, share.limitBytes() / parts);
        this.freeBytes = limitBytes;
    }

    /** A new queue of this size, for frames that are counted here too. */
    public FrameQueue newFrameQueue() {
        return share.frameQueueFor(limitBytes);
    }

    public long freeBytes() {
        return freeBytes;
    }

    public boolean isHalfSpent() {
        return freeBytes < limitBytes / 2;
    }

    /** Whether there is room for something small that should not wait behind large things. They may take as much again. */
    public boolean hasRoomForSmall() {
        return freeBytes > -limitBytes - Batches.MAX_BYTES;
    }

    /** Returns whether there is room now, and otherwise runs the task when there may be. */
    public boolean hasRoomOrElse(Runnable retry) {
        boolean hasRoom = freeBytes > 0 && (serving || waiters.isEmpty());
        if (!hasRoom) {
            waiters.add(retry);
            share.noteShortage();
        }
        return hasRoom;
    }

    /** Completes as soon as there is room. */
    public CompletableFuture<Void> room() {
        CompletableFuture<Void> room = new CompletableFuture<>();
        if (hasRoomOrElse(() -> room.complete(null))) {
            room.complete(null);
        }
        return room;
    }

    /** Does some work once there is room, and holds the bytes until it ends. That must be on the loop. */
    public <T> CompletableFuture<T> holding(long bytes, Supplier<CompletableFuture<T>> work) {
        return room().thenCompose(room -> {
            take(bytes);
            return doThen(work, () -> giveBack(bytes));
        });
    }

    /** The same at once, for small work that the number of connections bounds. It counts in the share, and takes no room here. */
    public <T> CompletableFuture<T> holdingApart(long bytes, Supplier<CompletableFuture<T>> work) {
        share.take(bytes);
        return doThen(work, () -> share.giveBack(bytes));
    }

    private static <T> CompletableFuture<T> doThen(Supplier<CompletableFuture<T>> work, Runnable atEnd) {
        return CompletableFuture.completedFuture(null)
                .thenCompose(now -> work.get())
                .whenComplete((done, thrown) -> atEnd.run());
    }

    public boolean isAwaited() {
        return !waiters.isEmpty();
    }

    public void take(long bytes) {
        freeBytes -= bytes;
        report();
    }

    public void giveBack(long bytes) {
        freeBytes += bytes;
        report();
        if (!waiters.isEmpty() && !waking) {
            waking = true;
            loop.afterTurn(this::wake);
        }
    }

    private void report() {
        long change = limitBytes - freeBytes - reportedBytes;
        if (Math.abs(change) >= STEP_BYTES) {
            reportedBytes += change;
            share.take(change);
        }
    }

    private void wake() {
        waking = false;
        serving = true;
        while (freeBytes > 0 && !waiters.isEmpty()) {
            Runnable oldest = waiters.iterator().next();
            waiters.remove(oldest);
            oldest.run();
        }
        serving = false;
    }
}
