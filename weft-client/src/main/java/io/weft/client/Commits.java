package io.weft.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.context.Call;
import io.weft.client.read.AcceptedLosses;
import io.weft.client.read.AssignedSlots;
import io.weft.client.read.Membership;
import io.weft.client.read.ReadLoop;
import io.weft.protocol.group.GroupMessages.Progress;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns each of a member's ways to commit into the positions to store, or into the reason why it cannot be exact.
 *
 * @param sought where the last seek went, which may be past the end of the log
 */
record Commits(
        AssignedSlots owned,
        AcceptedLosses accepted,
        Cursor cursor,
        QuietCalls calls,
        Membership membership,
        LongSupplier sought) {
    Commits(
            AssignedSlots owned,
            AcceptedLosses accepted,
            Cursor cursor,
            ReadLoop home,
            Membership membership,
            LongSupplier sought) {
        this(owned, accepted, cursor, new QuietCalls(home.loop()), membership, sought);
    }

    CompletableFuture<Void> all(boolean closing) {
        if (closing && owned.hasUnfinished(cursor.position())) {
            return refuse(
                    Failure.Code.INVALID,
                    "nothing was stored, since close() also follows an exception, so the work on the uncommitted messages may"
                            + " have failed: call commit(receipt), with the receipt of the last work that ended");
        }
        List<Progress> progress = owned.finish(owned.pass(), cursor.position());
        return progress.isEmpty() ? completedFuture(null) : store(progress, null);
    }

    CompletableFuture<Void> upTo(Receipt receipt) {
        List<Progress> progress = owned.finish(receipt.pass(), receipt.position());
        return receipt.pass().slots().isEmpty() ? completedFuture(null) : storeOrFence(progress, receipt.position());
    }

    CompletableFuture<Void> upTo(long position, boolean inListener) {
        return owned.finishUpTo(position, cursor.position(), inListener)
                .map(progress -> storeOrFence(progress, position))
                .orElseGet(() -> refuse(
                        Failure.Code.INVALID,
                        "nothing was stored, since this reader was at position " + position
                                + " both before and after it"
                                + " gained keys: call commit(message.receipt()), which says which time is meant"));
    }

    private CompletableFuture<Void> storeOrFence(List<Progress> progress, long position) {
        return progress.isEmpty()
                ? refuse(
                        Failure.Code.FENCED,
                        "the keys that this reader had at position " + position
                                + " have gone to another member, or have begun again, so nothing was stored:"
                                + " drop the work from then, and commit the receipt of later work")
                : store(progress, null);
    }

    /** With a transaction, the group only holds the commit until that is decided. */
    CompletableFuture<Void> store(List<Progress> progress, @Nullable TransactionId transaction) {
        if (transaction == null) {
            owned.onCommitted(progress);
        }
        Call<Done> commit = membership.commit(
                Objects.requireNonNull(owned.assignment()),
                progress,
                accepted.toCommit(progress),
                cursor.position() <= sought.getAsLong(),
                transaction);
        return calls.start(commit);
    }

    private static CompletableFuture<Void> refuse(Failure.Code code, String why) {
        return failedFuture(new WeftException(code, why));
    }
}
