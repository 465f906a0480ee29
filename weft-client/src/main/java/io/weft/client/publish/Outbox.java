package io.weft.client.publish;

import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Header;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where the application's threads hand messages to a publisher's loop. The order in which they get its lock is the send
 * order.
 *
 * <p>It owns the open batch, which messages are copied into, and the finished batches that the loop has yet to take. It
 * counts a batch's memory until its outcome is delivered. At the publisher's limit, or at its share of what the loop has
 * left, callers wait. A publisher with nothing buffered never does.
 */
public final class Outbox {
    /** From this size on, a batch that outgrows its buffer is finished rather than copied to a larger one. */
    private static final int COSTLY_COPY_BYTES = 16 << 10;
    /** A batch is charged for its whole buffer, so one huge batch must not make those after it huge too. */
    private static final int MOST_GUESSED_BYTES = 128 << 10;
    /**
     * A batch's timeout runs from its last message. It gathers messages for only this part of the timeout beyond its linger,
     * so its first one hears little later than is due.
     */
    private static final int AGE_SHARE = 32;

    private final Loop loop;
    private final BufferBudget budget;
    private final Options options;
    private final Runnable callLoop;
    private @Nullable Batch firstFinished;
    private @Nullable Batch lastFinished;
    private @Nullable ArrayDeque<Flush> flushes;
    private @Nullable OpenBatch open;
    private int expectedBytes;
    private int largestRecentBytes;
    private int keylessRouting;
    private long bufferedBytes;
    /** What the loop's budget has been charged for the open batch. */
    private int openBytes;

    private long messagesAccepted;
    private long messagesDelivered;
    private int blockedCallers;
    private boolean loopWaits = true;
    private boolean closed;
    private long openDueNs = DeadlineTimer.NEVER;

    Outbox(Loop loop, BufferBudget budget, Options options, Runnable callLoop) {
        this.loop = loop;
        this.budget = budget;
        this.options = options;
        this.callLoop = callLoop;
        this.keylessRouting = loop.random().nextInt();
    }

    /**
     * Adds a message to the open batch, waiting for room if need be. If it throws, no other message is affected.
     *
     * @param routing negative for a message that may go anywhere
     * @param mostBytes the most that the message adds to a batch
     */
    public synchronized void add(
            String topic,
            int routing,
            int partition,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value,
            int mostBytes,
            PublishReceipt receipt)
            throws InterruptedException {
        awaitRoom();
        long nowNs = loop.nowNs();
        if (open != null && nowNs - open.sinceNs > options.lingerNs() + options.deliveryTimeoutNs() / AGE_SHARE) {
            finishOpen();
        } else if (open != null && !fits(open.builder, mostBytes)) {
            int filledBytes = open.builder.bytes();
            finishOpen();
            expectedBytes = Math.min(options.batchBytes(), filledBytes * 2);
        }
        OpenBatch batch = open != null ? open : new OpenBatch(newOpenBuilder(mostBytes), nextKeylessRouting(), nowNs);
        batch.add(topic, routing, partition, timestampMs, key, headers, value, receipt, nowNs);
        chargeOpen(batch.builder.capacityBytes());
        if (open == null) {
            open = batch;
            wakeLoop();
        }
    }

    /** Takes over a batch that the caller built, and returns true, unless there is no room and it is not to wait. */
    public synchronized boolean offer(BatchBuilder builder, PublishReceipt receipt, boolean wait)
            throws InterruptedException {
        // Other publishers take room without this lock, so one that must not wait looks only once.
        if (wait || closed) {
            awaitRoom();
        } else if (!hasRoom()) {
            return false;
        }
        finishOpen();
        accept(builder, loop.nowNs(), receipt);
        return true;
    }

    /** A builder of about the size that the last batch needed, for any thread. */
    public BatchBuilder newBuilder(int leastBytes) {
        // The size is only a guess, so a stale one will do and needs no lock.
        return new BatchBuilder(
                loop.allocator(),
                Math.max(expectedBytes, leastBytes + 32),
                Math.min(largestRecentBytes, MOST_GUESSED_BYTES));
    }

    /** Spreads batches of messages without keys over group members and partitions. Threads may race here harmlessly. */
    public int nextKeylessRouting() {
        return ++keylessRouting * 0x9E3779B9 >>> 1;
    }

    public synchronized boolean hasRoom() {
        return bufferedBytes + openBytes == 0
                || (bufferedBytes < options.bufferBytes() && bufferedBytes < budget.freeBytes());
    }

    /** Completes when everything added so far has had its outcome delivered. */
    public synchronized CompletableFuture<Void> flush() {
        finishOpen();
        CompletableFuture<Void> done = new CompletableFuture<>();
        if (messagesDelivered == messagesAccepted) {
            done.complete(null);
        } else {
            flushes = flushes == null ? new ArrayDeque<>(2) : flushes;
            flushes.add(new Flush(messagesAccepted, done));
        }
        return done;
    }

    /** Refuses further messages, and returns whether this is the first call. */
    synchronized boolean close() {
        boolean first = !closed;
        closed = true;
        notifyAll();
        return first;
    }

    /**
     * The next batch, or null, after which the loop is woken when there is more. The open batch is taken, filled or not,
     * once it has lingered and {@code notBeforeNs} has come. Until then {@link #openDueNs} says when that will be.
     */
    @Nullable
    Batch take(long nowNs, long notBeforeNs) {
        // No lock is needed to see that it waits: a caller who has just changed that also has the loop come again.
        return loopWaits && openDueNs == DeadlineTimer.NEVER ? null : takeLocked(nowNs, notBeforeNs);
    }

    private synchronized @Nullable Batch takeLocked(long nowNs, long notBeforeNs) {
        loopWaits = false;
        openDueNs = DeadlineTimer.NEVER;
        if (firstFinished == null && open != null) {
            long dueNs = Math.max(notBeforeNs, options.lingerNs() == 0 ? nowNs : open.sinceNs + options.lingerNs());
            if (dueNs <= nowNs) {
                finishOpen();
            } else {
                openDueNs = dueNs;
            }
        }
        Batch first = firstFinished;
        loopWaits = first == null || (first.next == null && open == null);
        if (first != null) {
            firstFinished = first.next;
            lastFinished = first.next == null ? null : lastFinished;
            first.next = null;
        }
        return first;
    }

    /** The batch that is likely to be taken next. It takes no lock, so it is good only for prefetching. */
    @Nullable
    Batch peek() {
        return firstFinished;
    }

    /** Whether nothing waits behind the batch that was taken last. It takes no lock, so it is only a hint. */
    boolean isDrained() {
        return loopWaits;
    }

    /** All that it counts, sent or not. It takes no lock, so it is only a hint. */
    long bufferedBytes() {
        return bufferedBytes;
    }

    long touch() {
        return bufferedBytes + (firstFinished == null ? 0 : 1);
    }

    long openDueNs() {
        return openDueNs;
    }

    /** Counts memory that is held until {@link #delivered}. */
    synchronized void charge(long bytes) {
        bufferedBytes += bytes;
        budget.add(bytes);
    }

    /** Frees the room of batches whose outcomes have been delivered. */
    void delivered(long messages, long bytes) {
        budget.onFreed(bytes);
        List<CompletableFuture<Void>> done = null;
        synchronized (this) {
            bufferedBytes -= bytes;
            messagesDelivered += messages;
            if (blockedCallers > 0) {
                budget.countFreed();
                notifyAll();
            }
            while (flushes != null && !flushes.isEmpty() && flushes.element().messages <= messagesDelivered) {
                done = done == null ? new ArrayList<>() : done;
                done.add(flushes.remove().done);
            }
        }
        if (done != null) {
            done.forEach(flush -> flush.complete(null));
        }
    }

    private boolean fits(BatchBuilder builder, int mostBytes) {
        int capacity = builder.capacityBytes();
        int limit = capacity < COSTLY_COPY_BYTES ? options.batchBytes() : Math.min(capacity, options.batchBytes());
        return !builder.isFull() && builder.bytes() + mostBytes <= limit;
    }

    private void awaitRoom() throws InterruptedException {
        while (!closed && !hasRoom()) {
            budget.checkMayBlock();
            finishOpen();
            blockedCallers++;
            try {
                wait();
            } finally {
                blockedCallers--;
            }
        }
        if (closed) {
            throw new IllegalStateException("this publisher has been closed");
        }
    }

    private void finishOpen() {
        OpenBatch batch = open;
        if (batch != null) {
            long lingeredNs = Math.min(loop.nowNs(), batch.sinceNs + options.lingerNs());
            accept(batch.builder, Math.max(batch.lastAddedNs, lingeredNs), batch);
            open = null;
            chargeOpen(0);
        }
    }

    /** A publisher with nothing buffered is let in even if the budget is spent, but then takes no more than it needs. */
    private BatchBuilder newOpenBuilder(int leastBytes) {
        if (expectedBytes > budget.freeBytes()) {
            expectedBytes = 0;
        }
        return newBuilder(leastBytes);
    }

    private void chargeOpen(int bytes) {
        if (bytes != openBytes) {
            budget.add(bytes - openBytes);
            openBytes = bytes;
        }
    }

    private void accept(BatchBuilder builder, long createdNs, PublishReceipt receipt) {
        expectedBytes = builder.bytes();
        largestRecentBytes = Math.max(expectedBytes, largestRecentBytes - largestRecentBytes / 32);
        Batch batch = new Batch(builder, options.compression(), createdNs, receipt);
        if (lastFinished == null) {
            firstFinished = batch;
        } else {
            lastFinished.next = batch;
        }
        lastFinished = batch;
        messagesAccepted += batch.messages;
        charge(batch.bufferedBytes);
        wakeLoop();
    }

    private void wakeLoop() {
        if (loopWaits) {
            loopWaits = false;
            callLoop.run();
        }
    }

    private record Flush(long messages, CompletableFuture<Void> done) {}

    /** Reports every batch that can be taken now as lost. */
    void failAll(Failure cause, long nowNs) {
        for (Batch batch = take(nowNs, nowNs); batch != null; batch = take(nowNs, nowNs)) {
            batch.tell(cause, true);
            delivered(batch.messages, batch.bufferedBytes);
        }
    }
}
