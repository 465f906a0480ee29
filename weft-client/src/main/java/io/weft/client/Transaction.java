package io.weft.client;

import io.weft.client.publish.PublishReceipt;
import io.weft.protocol.batch.Header;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionMessages.CommittedRun;
import io.weft.protocol.transaction.TransactionMessages.EndTransaction;
import io.weft.protocol.transaction.TransactionMessages.TransactionEnd;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Messages to any topics, and a reader's commit, that take effect together or not at all. The messages are stored as they are published,
 * and get consecutive positions, in that order, at the commit. No reader sees one before, or waits for it.
 *
 * <p>Any thread may publish. Unless it has been committed, closing it aborts it.
 */
public final class Transaction implements AutoCloseable {
    private final Weft weft;
    private final Transactor transactor;
    private final Transactor.Epoch epoch;
    private final @Nullable ReaderTransactions reader;
    private final Staging staging = new Staging();
    private final AtomicBoolean readerWentBack = new AtomicBoolean();
    private long messages;
    /** Set by the first call that ends it. */
    private @Nullable CompletableFuture<CommittedRun> outcome;

    Transaction(Weft weft, Transactor transactor, Transactor.Epoch epoch, @Nullable ReaderTransactions reader) {
        this.weft = weft;
        this.transactor = transactor;
        this.epoch = epoch;
        this.reader = reader;
    }

    /** Publishes a message without a key. */
    public void publish(String topic, byte @Nullable [] value) {
        publish(topic, null, value);
    }

    /**
     * Adds a message. It waits while the transactor's buffer is full.
     *
     * @throws IllegalArgumentException if the message is too large or its topic's name is not valid. The transaction carries on
     * @throws TransactionAbortedException if it is known that it can no longer be committed. Close it before you poll again
     */
    public void publish(String topic, byte @Nullable [] key, byte @Nullable [] value) {
        publish(topic, key, value, List.of());
    }

    public void publish(String topic, byte @Nullable [] key, byte @Nullable [] value, List<Header> headers) {
        publish(topic, Publisher.BY_KEY, Publisher.BY_ROUTING, epoch.publisher().wallMs(), key, headers, value);
    }

    /** Adds a message with every field given, as {@link Publisher#publish(String, int, int, long, byte[], List, byte[])} takes them. */
    public synchronized void publish(
            String topic,
            int routing,
            int partition,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value) {
        checkOpen();
        Failure failure = staging.failure;
        if (failure != null) {
            Optional.ofNullable(reader).ifPresent(told -> told.onDoomed(failure));
            throw new TransactionAbortedException(failure);
        }
        epoch.publisher().add(topic, routing, partition, timestampMs, key, headers, value, staging);
        messages++;
    }

    /**
     * Puts its messages into the log, and stores for its reader's group that all which the reader has returned has been dealt with.
     * This is the acknowledgement.
     *
     * @throws TransactionAbortedException if neither was done, as when any of the reader's keys has gone to another member
     * @throws OutcomeUnknownException if the cluster could not be asked whether both were done. Its reader is then of no more use:
     *     a new one begins where the group turns out to be
     */
    public CommittedRun commit() {
        return weft.await(commitAsync());
    }

    /** The same for what the reader had returned up to a receipt. It is aborted if any of the receipt's slots has moved. */
    public CommittedRun commit(Receipt receipt) {
        return weft.await(commitAsync(receipt));
    }

    /** Its reader must not be used until the future is complete. */
    public CompletableFuture<CommittedRun> commitAsync() {
        return commitUpTo(null);
    }

    public CompletableFuture<CommittedRun> commitAsync(Receipt receipt) {
        if (reader == null) {
            throw new IllegalStateException("only a transaction from begin(reader) can commit a receipt");
        }
        return commitUpTo(receipt);
    }

    /**
     * Drops its messages, and takes its reader back to its last commit. That holds even if the cluster cannot be told. Once a commit has
     * been asked for, this only waits for that to end.
     */
    public void abort() {
        weft.await(abortAsync());
    }

    /** Unless a commit has been asked for, the reader is back as soon as this returns. */
    public CompletableFuture<Void> abortAsync() {
        CompletableFuture<CommittedRun> ended = new CompletableFuture<>();
        synchronized (this) {
            if (outcome != null) {
                return outcome.handle((run, thrown) -> null);
            }
            outcome = ended;
        }
        takeReaderBack();
        if (messages == 0 || weft.isClosed()) {
            onAborted(AbortCause.ASKED.failure(), ended);
        } else {
            abort(AbortCause.ASKED.failure(), ended);
        }
        return ended.handle((run, thrown) -> null);
    }

    /** On one of the client's own threads it does not wait for the abort. */
    @Override
    public void close() {
        weft.awaitIfAllowed(abortAsync());
    }

    private CompletableFuture<CommittedRun> commitUpTo(@Nullable Receipt receipt) {
        CompletableFuture<CommittedRun> ended = new CompletableFuture<>();
        CompletableFuture<List<String>> prepared;
        synchronized (this) {
            checkOpen();
            prepared =
                    reader == null ? CompletableFuture.completedFuture(List.of()) : reader.prepare(epoch.id(), receipt);
            outcome = ended;
        }
        epoch.publisher().flushAsync().thenCompose(flushed -> prepared).whenComplete((groups, thrown) -> {
            Failure failure = staging.failure != null || thrown == null ? staging.failure : failureOf(thrown);
            if (failure == null) {
                decide(groups, ended);
            } else {
                abort(failure, ended);
            }
        });
        return ended.copy();
    }

    /** A commit that gets no answer is followed by an abort, which either ends the doubt or is told of the commit. */
    private void decide(List<String> groups, CompletableFuture<CommittedRun> ended) {
        transactor
                .end(new EndTransaction(epoch.id(), true, epoch.sent() + messages, groups))
                .whenComplete((end, thrown) -> {
                    Failure failure = thrown == null ? null : failureOf(thrown);
                    if (failure == null) {
                        onDecided(end, null, ended);
                    } else if (leavesDoubt(failure)) {
                        askToAbort().whenComplete((late, again) -> {
                            if (again == null) {
                                onDecided(late, failure, ended);
                            } else {
                                onUnknown(failure, ended);
                            }
                        });
                    } else {
                        abort(failure, ended);
                    }
                });
    }

    /** No commit has been made or is on its way, so whatever the answer, none will be. */
    private void abort(Failure cause, CompletableFuture<CommittedRun> ended) {
        transactor.dropEpoch();
        askToAbort().whenComplete((end, thrown) -> onAborted(cause, ended));
    }

    private CompletableFuture<TransactionEnd> askToAbort() {
        return transactor.end(new EndTransaction(epoch.id(), false, 0, List.of()));
    }

    private void onDecided(TransactionEnd end, @Nullable Failure askedFor, CompletableFuture<CommittedRun> ended) {
        CommittedRun run = end.run();
        if (run == null) {
            AbortCause cause = Objects.requireNonNull(end.cause());
            transactor.dropEpoch();
            onAborted(cause == AbortCause.ASKED && askedFor != null ? askedFor : cause.failure(), ended);
            return;
        }
        Optional.ofNullable(reader).ifPresent(ReaderTransactions::onCommitted);
        transactor.onCommitted(
                new Transactor.Epoch(epoch.id().next(), epoch.pipeline(), epoch.publisher(), epoch.sent() + messages),
                run);
        ended.complete(run);
    }

    private void onAborted(Failure cause, CompletableFuture<CommittedRun> ended) {
        takeReaderBack();
        transactor.release();
        ended.completeExceptionally(new TransactionAbortedException(cause));
    }

    private void onUnknown(Failure cause, CompletableFuture<CommittedRun> ended) {
        Optional.ofNullable(reader).ifPresent(ReaderTransactions::onUnknown);
        transactor.dropEpoch();
        transactor.release();
        ended.completeExceptionally(new OutcomeUnknownException(cause));
    }

    /** Only once, since the reader may have gone on by the time the cluster answers an abort. */
    private void takeReaderBack() {
        if (reader != null && !readerWentBack.getAndSet(true)) {
            reader.onAborted();
        }
    }

    private void checkOpen() {
        if (outcome != null) {
            throw new IllegalStateException("this transaction has ended: begin another");
        }
    }

    /** A shard's refusal is passed on only if no other copy of the request was sent. */
    private static boolean leavesDoubt(Failure failure) {
        return failure.code() != Failure.Code.FENCED && failure.code() != Failure.Code.DENIED;
    }

    private static Failure failureOf(Throwable thrown) {
        Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
        return cause instanceof WeftException refused
                ? new Failure(refused.code(), String.valueOf(refused.getMessage()))
                : new Failure(Failure.Code.UNREACHABLE, String.valueOf(cause));
    }

    /** Keeps the first failure of any of its batches. */
    private static final class Staging implements PublishReceipt {
        volatile @Nullable Failure failure;

        @Override
        public void onOrdered(long position, int count) {}

        @Override
        public void onFailed(Failure cause, boolean lost, int count) {
            failure = Objects.requireNonNullElse(failure, cause);
        }
    }
}
