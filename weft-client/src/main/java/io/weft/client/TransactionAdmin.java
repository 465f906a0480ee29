package io.weft.client;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionMessages.AbortTransaction;
import io.weft.protocol.transaction.TransactionMessages.ListTransactions;
import io.weft.protocol.transaction.TransactionMessages.OpenTransaction;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Shows and aborts anybody's open transactions. Get it from {@link Admin#transactions()}. It needs the admin right, and no call blocks. */
public final class TransactionAdmin {
    private final Weft weft;

    TransactionAdmin(Weft weft) {
        this.weft = weft;
    }

    /** Those that the cluster has stored a batch of, oldest first. */
    public CompletableFuture<List<OpenTransaction>> list() {
        return listFrom(0, new ArrayList<>());
    }

    /**
     * Aborts the transaction that a transactor has open, and returns it as it was. The result is empty if there is none, or it has ended
     * meanwhile. A later one is never aborted in its place.
     */
    public CompletableFuture<Optional<OpenTransaction>> abort(String transactor) {
        return abort(transactor, AbortCause.BY_ADMIN);
    }

    /**
     * For Weft's own use: the same, with the cause that its program is told.
     *
     * @hidden
     */
    public CompletableFuture<Optional<OpenTransaction>> abort(String transactor, AbortCause cause) {
        return weft.ask(new ListTransactions(Buckets.ofName(transactor)))
                .thenCompose(page -> page.transactions().stream()
                        .filter(open -> open.id().transactor().equals(transactor))
                        .findAny()
                        .map(open -> abort(open, cause))
                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
    }

    /**
     * For Weft's own use: the same for one that was listed, with the cause that its program is told.
     *
     * @hidden
     */
    public CompletableFuture<Optional<OpenTransaction>> abort(OpenTransaction open, AbortCause cause) {
        // It is fenced only if the transactor has gone on.
        return weft.ask(new AbortTransaction(open.id(), cause))
                .thenApply(end -> Optional.of(open).filter(same -> end.run() == null))
                .exceptionallyCompose(thrown ->
                        thrown.getCause() instanceof WeftException failure && failure.code() == Failure.Code.FENCED
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(thrown));
    }

    private CompletableFuture<List<OpenTransaction>> listFrom(int bucket, List<OpenTransaction> found) {
        if (bucket >= Buckets.COUNT) {
            found.sort(Comparator.comparingInt(OpenTransaction::ageMs).reversed());
            return CompletableFuture.completedFuture(List.copyOf(found));
        }
        return weft.ask(new ListTransactions(bucket)).thenCompose(page -> {
            found.addAll(page.transactions());
            return listFrom(page.endBucket(), found);
        });
    }
}
