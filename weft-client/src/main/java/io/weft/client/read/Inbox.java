package io.weft.client.read;

import io.netty.util.internal.PlatformDependent;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.net.Loop;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Where a reader's loop leaves things for the application's thread. Its sources bound what it holds. Each seek or new
 * assignment begins a new round, and whatever still arrives for an older round is dropped.
 *
 * <p>A thread that waits here runs the loop itself while that is {@linkplain Lending lent}.
 */
public final class Inbox {
    /** Has the thread that waits try for the loop. */
    final Runnable onLent = this::rouse;

    private final ArrayDeque<ReadChunk> chunks = new ArrayDeque<>();
    private final Runnable onSignal;
    private @Nullable ExpansionRoom expansionRoom;

    /** The room that the first chunk has asked for. */
    private @Nullable CompletableFuture<Void> firstsRoom;

    private int round;
    private long takenEnd;
    private @Nullable ReadFailure failure;
    private @Nullable ReadFailure groupFailure;
    private @Nullable Assignment assignment;
    /** The assignment whose revoked slots the application is giving up, until the group has answered. */
    private @Nullable Assignment releasing;

    private boolean news;
    private boolean woken;
    private volatile @Nullable Loop loop;

    /** The thread in {@link #await}, unless it is virtual. In the loop it would hold on to its carrier. */
    private @Nullable Thread waiter;

    private boolean borrowing;

    public Inbox() {
        this(() -> {});
    }

    /** For an application on the reader's own loop, which is called there in place of being woken. */
    public Inbox(Runnable onSignal) {
        this.onSignal = onSignal;
    }

    synchronized void fillFrom(Loop home, @Nullable ExpansionRoom room) {
        loop = home;
        expansionRoom = room;
    }

    /** The application hears of it at the next {@link #signal}, or its next poll. */
    synchronized void put(int chunkRound, ReadChunk chunk) {
        if (chunkRound != round) {
            chunk.release();
            return;
        }
        if (chunk.batches() == 0 && !chunks.isEmpty() && chunks.getLast().batches() == 0) {
            // An application that does not poll would gather empty ranges without end.
            ReadChunk last = chunks.removeLast();
            chunks.add(ReadChunk.empty(last.firstPosition(), chunk.endPosition()));
            last.release();
            chunk.release();
        } else {
            chunks.add(chunk);
        }
    }

    /** Where the chunks begin that the application has not taken, or {@code ifNone}. */
    synchronized long firstPosition(long ifNone) {
        return chunks.isEmpty() ? ifNone : chunks.element().firstPosition();
    }

    synchronized long oldestMark() {
        return ReadChunk.oldestMark(chunks);
    }

    /** Drops a round's chunks, and returns where they began, or {@code ifNone}. */
    synchronized long takeBack(int chunkRound, long ifNone) {
        if (chunkRound != round) {
            return ifNone;
        }
        long position = firstPosition(ifNone);
        dropChunks();
        return position;
    }

    /** Ends a round, after the chunks that it has. */
    synchronized void fail(int failedRound, ReadFailure cause) {
        if (failedRound == round) {
            failure = cause;
            signal();
        }
    }

    /** Ends this round and every later one. */
    synchronized void failForGood(ReadFailure cause) {
        groupFailure = cause;
        signal();
    }

    /** Returns false, and drops the assignment, if its member is in the middle of a release. */
    synchronized boolean assign(Assignment latest) {
        if (releasing != null && releasing.member() == latest.member()) {
            return false;
        }
        assignment = latest;
        signal();
        return true;
    }

    synchronized void released(long member) {
        if (releasing != null && releasing.member() == member) {
            releasing = null;
        }
    }

    synchronized void signal() {
        news = true;
        wakeWaiter();
        onSignal.run();
    }

    /** Whether a thread waits that could run the loop, and would find no more than some bytes. */
    synchronized boolean isAwaitedWithin(int bytes) {
        return waiter != null
                && (chunks.isEmpty() || endWithin(bytes) == chunks.getLast().endPosition());
    }

    private synchronized void rouse() {
        news = true;
        notifyAll();
    }

    private void wakeWaiter() {
        if (!borrowing) {
            notifyAll();
        } else if (waiter != Thread.currentThread()) {
            recallLoop();
        }
    }

    /** For a poll that ends without having waited. Its application would otherwise starve beside a lent loop. */
    public void recallLoop() {
        Loop home = loop;
        if (home != null) {
            home.recall();
        }
    }

    public synchronized int newRound() {
        dropChunks();
        failure = null;
        return ++round;
    }

    /** The assignment that the next poll would take. */
    public synchronized @Nullable Assignment peekAssignment() {
        return assignment;
    }

    /** The assignment that arrived last, once. If it revokes slots, a release must follow. */
    public synchronized @Nullable Assignment takeAssignment() {
        Assignment latest = assignment;
        assignment = null;
        if (latest != null && !latest.revoked().isEmpty()) {
            releasing = latest;
        }
        return latest;
    }

    /** Null also while the next waits for room to be expanded in. A signal follows then. */
    public synchronized @Nullable ReadChunk takeChunk() {
        if (expansionRoom != null && firstsRoom == null && !chunks.isEmpty()) {
            firstsRoom = expansionRoom.reserve(chunks.element());
            if (!firstsRoom.isDone()) {
                firstsRoom.thenRun(this::signal);
            }
        }
        if (firstsRoom != null && !firstsRoom.isDone()) {
            return null;
        }
        firstsRoom = null;
        takenEnd = chunks.isEmpty() ? takenEnd : chunks.element().endPosition();
        return chunks.poll();
    }

    /** The end of the chunk that was taken last, and of as many further ones as fit in some bytes. */
    synchronized long endWithin(int bytes) {
        long end = takenEnd;
        long left = bytes;
        for (ReadChunk chunk : chunks) {
            left -= chunk.bytes();
            if (left < 0) {
                break;
            }
            end = chunk.endPosition();
        }
        return end;
    }

    /** Why nothing more will come, once no chunk lies before that. */
    public synchronized @Nullable ReadFailure failure() {
        if (groupFailure != null) {
            return groupFailure;
        }
        return chunks.isEmpty() ? failure : null;
    }

    public synchronized void wakeup() {
        woken = true;
        wakeWaiter();
    }

    /**
     * Waits unless something has arrived since the last wait, and returns false if the poll should end.
     *
     * @param held whether the reader may not take the chunks that are here
     */
    public boolean await(long timeoutNs, boolean held) {
        Loop home = loop;
        // A guest that runs no turn would only keep the loop's own thread from taking it back.
        boolean waits = timeoutNs > 0 && !Thread.currentThread().isInterrupted() && !hasArrived(held);
        boolean borrowed =
                waits && beginWait() && home != null && home.borrow(onLent, () -> hasArrived(held), timeoutNs);
        return endWait(borrowed ? 0 : timeoutNs, held);
    }

    private synchronized boolean beginWait() {
        borrowing = !PlatformDependent.isVirtualThread(Thread.currentThread());
        waiter = borrowing ? Thread.currentThread() : null;
        return borrowing;
    }

    private synchronized boolean hasArrived(boolean held) {
        return news || woken || (!held && !chunks.isEmpty());
    }

    private synchronized boolean endWait(long timeoutNs, boolean held) {
        borrowing = false;
        try {
            if (!hasArrived(held)) {
                TimeUnit.NANOSECONDS.timedWait(this, timeoutNs);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        waiter = null;
        if (Thread.currentThread().isInterrupted()) {
            return false;
        }
        boolean goOn = !woken;
        news = false;
        woken = false;
        return goOn;
    }

    private void dropChunks() {
        chunks.forEach(ReadChunk::release);
        chunks.clear();
        firstsRoom = null;
    }
}
