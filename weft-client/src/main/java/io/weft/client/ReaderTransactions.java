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
 * <p>A transaction may end on any thread, which only notes that here. The application's thread acts on it in {@link #settle},
 * before the reader does or tells anything else.
 */
final class ReaderTransactions {
    private final Reader reader;
    private final String group;
    private final Commits commits;
    private final Seeker seeker;
    private volatile Phase phase = Phase.NONE;

    /** Why the open transaction can no longer be committed, once its application has been told. */
    private volatile @Nullable Failure doom;

    private List<Progress> prepared = List.of();

    private enum Phase {
        NONE,
        OPEN,
        COMMITTING,
        COMMITTED,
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
        phase = Phase.OPEN;
    }

    /** Has the group hold the commit, and gives the groups that then do. Without a receipt it is for all that has been returned. */
    CompletableFuture<List<String>> prepare(TransactionId transaction, @Nullable Receipt upTo) {
        reader.checkIdle();
        AssignedSlots owned = commits.owned();
        Receipt receipt = upTo == null ? reader.receipt() : upTo;
        boolean hasLostWork = owned.hasLostWork();
        List<Progress> progress = owned.finish(receipt.pass(), receipt.position());
        prepared = progress;
        phase = Phase.COMMITTING;
        if (hasLostWork
                || !receipt.pass().slots().without(Progress.slotsOf(progress)).isEmpty()) {
            return CompletableFuture.failedFuture(new WeftException(AbortCause.KEYS_MOVED.failure()));
        }
        return progress.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : commits.store(progress, transaction).thenApply(pending -> List.of(group));
    }

    /** No transaction was begun after all, so the next one covers what the reader has returned. */
    void onNotBegun() {
        phase = Phase.NONE;
    }

    void onCommitted() {
        phase = Phase.COMMITTED;
    }

    /** Comes once for a transaction, and no later than its application is told. */
    void onAborted() {
        doom = null;
        phase = Phase.ABORTED;
    }

    /** The transaction is still open, and its end will take back whatever is returned until then. So nothing is. */
    void onDoomed(Failure cause) {
        doom = cause;
    }

    void onUnknown() {
        phase = Phase.UNKNOWN;
    }

    /** Whether a poll that is under way must return no further message. */
    boolean isAborted() {
        return phase == Phase.ABORTED || doom != null;
    }

    /** Brings the reader up to its transaction's outcome, or throws if there is none to go by. */
    void settle() {
        Phase now = phase;
        switch (now) {
            case COMMITTING ->
                throw new IllegalStateException(
                        "this reader's transaction is being committed: wait until that has ended");
            case UNKNOWN ->
                throw new WeftException(
                        Failure.Code.FENCED,
                        "the outcome of this reader's last transaction is unknown, and so is its place: close it, and open another");
            case COMMITTED -> {
                phase = Phase.NONE;
                commits.owned().onCommitted(prepared);
            }
            default -> {
                if ((now == Phase.ABORTED || doom != null) && reader.mayMove()) {
                    rewind(now);
                }
            }
        }
    }

    /** In a poll, before it hands over messages. A listener or another thread may have aborted. */
    void settleInPoll() {
        Failure cause = doom;
        if (cause != null) {
            throw new TransactionAbortedException(
                    new Failure(cause.code(), cause.message() + ". Close it before you poll again"));
        } else if (phase == Phase.ABORTED) {
            rewind(Phase.ABORTED);
        }
    }

    private void rewind(Phase from) {
        if (from == Phase.ABORTED) {
            phase = Phase.NONE;
        }
        seeker.rewind(group);
    }

    void checkNone() {
        if (phase != Phase.NONE) {
            throw new IllegalStateException("this reader is in a transaction: commit or abort that first");
        }
    }
}
