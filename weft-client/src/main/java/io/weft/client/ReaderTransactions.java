package io.weft.client;

import io.weft.client.read.AssignedSlots;
import io.weft.protocol.group.GroupMessages.Progress;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A member's part in its {@link Transaction}s. It keeps true that a transaction commits all that the reader has returned or nothing,
 * and that after an abort all of that is returned again.
 *
 * <p>A transaction may end on any thread, which only notes that here. The application's thread acts on it before the reader's next step.
 */
final class ReaderTransactions {
    private final Reader reader;
    private final String group;
    private final Commits commits;
    private final Seeker seeker;
    private volatile Phase phase = Phase.NONE;
    /** How far each slot was done before the transaction's commit was prepared. */
    private long @Nullable [] doneBefore;

    private enum Phase {
        NONE,
        OPEN,
        COMMITTING,
        ABORTED,
        UNKNOWN
    }

    ReaderTransactions(Reader reader, String group, Commits commits, Seeker seeker) {
        this.reader = reader;
        this.group = group;
        this.commits = commits;
        this.seeker = seeker;
    }

    void onBegun() {
        checkNone();
        doneBefore = null;
        phase = Phase.OPEN;
    }

    /** Has the group hold the commit, and gives the groups that then do. Without a receipt it is for all that has been returned. */
    CompletableFuture<List<String>> prepare(TransactionId transaction, @Nullable Receipt upTo) {
        reader.checkIdle();
        AssignedSlots owned = commits.owned();
        Receipt receipt = upTo == null ? reader.receipt() : upTo;
        boolean hasLostWork = owned.hasLostWork();
        long[] done = owned.copyDone();
        List<Progress> progress = owned.finish(receipt.pass(), receipt.position());
        doneBefore = done;
        phase = Phase.COMMITTING;
        if (hasLostWork
                || !receipt.pass().slots().without(Progress.slotsOf(progress)).isEmpty()) {
            return CompletableFuture.failedFuture(new WeftException(AbortCause.KEYS_MOVED.failure()));
        }
        return progress.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : commits.store(progress, transaction).thenApply(pending -> List.of(group));
    }

    void onCommitted() {
        phase = Phase.NONE;
    }

    void onAborted() {
        phase = Phase.ABORTED;
    }

    void onUnknown() {
        phase = Phase.UNKNOWN;
    }

    /** After a loss it waits, since the application may yet accept that, which it must do from where it was told. */
    void onEnded() {
        if (seeker.kept() == Seeker.NOWHERE) {
            rewindIfAborted();
        }
    }

    /** Comes before a seek. Returns true if that accepts a loss after an abort, and has been made: it passes no aborted message. */
    boolean acceptsLoss(long position) {
        boolean accepts =
                phase == Phase.ABORTED && reader.isIdle() && position != Seeker.NOWHERE && position == seeker.kept();
        if (accepts) {
            seeker.seek(position);
        }
        rewindIfAborted();
        return accepts;
    }

    private void rewindIfAborted() {
        if (phase == Phase.ABORTED && reader.isIdle()) {
            phase = Phase.NONE;
            seeker.rewind(doneBefore == null ? commits.owned().copyDone() : doneBefore);
        }
    }

    /** Comes before each of the reader's steps. */
    void checkUsable() {
        Phase now = phase;
        if (now == Phase.COMMITTING) {
            throw new IllegalStateException("this reader's transaction is being committed: wait until that has ended");
        } else if (now == Phase.UNKNOWN) {
            throw new WeftException(
                    Failure.Code.FENCED,
                    "the outcome of this reader's last transaction is unknown, and so is its place: close it, and open another");
        }
        rewindIfAborted();
    }

    void checkNone() {
        if (phase != Phase.NONE) {
            throw new IllegalStateException("this reader is in a transaction: commit or abort that first");
        }
    }
}
