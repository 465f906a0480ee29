package io.weft.client;

import io.weft.client.context.GuardedChange;
import io.weft.client.publish.Options;
import io.weft.client.publish.Pipeline;
import io.weft.client.publish.PublishLoop;
import io.weft.protocol.publish.OpenPublisher.Opened;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.transaction.TransactionMessages.CommittedRun;
import io.weft.protocol.transaction.TransactionMessages.EndTransaction;
import io.weft.protocol.transaction.TransactionMessages.OpenTransactor;
import io.weft.protocol.transaction.TransactionMessages.TransactionEnd;
import io.weft.protocol.transaction.TransactionMessages.TransactorState;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@link Transaction}s under a name, one at a time. Opening the name again fences it. Any thread may use it.
 *
 * <pre>{@code
 * List<Message> orders = reader.poll(Duration.ofSeconds(1));
 * try (Transaction transaction = worker.begin(reader)) {
 *   orders.forEach(order -> transaction.publish("assignments", order.key(), assign(order)));
 *   transaction.commit();
 * }
 * }</pre>
 */
public final class Transactor implements AutoCloseable {
    private final Weft weft;
    private final String name;
    private final int timeoutMs;
    private final Options options;
    private final PublishLoop home;

    /** Null after an abort, which ends an epoch. The next transaction opens another. */
    private @Nullable Epoch epoch;

    private long lastEpoch;
    /** That of an open which may have taken effect, or 0. */
    private long nonce;

    private @Nullable CommittedRun lastCommit;
    private @Nullable Transaction current;
    private boolean busy;
    private boolean closed;

    /** @param sent how many messages its earlier transactions have had */
    record Epoch(TransactionId id, Pipeline pipeline, Publisher publisher, long sent) {}

    Transactor(Weft weft, String name, int timeoutMs, Options options) {
        this.weft = weft;
        this.name = name;
        this.timeoutMs = timeoutMs;
        this.options = options;
        this.home = weft.nextPublishLoop();
    }

    CompletableFuture<Transactor> open() {
        return openEpoch().thenApply(opened -> this);
    }

    /** The last transaction that is known to have been committed under this name, also by an earlier program. */
    public synchronized Optional<CommittedRun> lastCommit() {
        return Optional.ofNullable(lastCommit);
    }

    /**
     * Begins a transaction that only publishes.
     *
     * @throws WeftException as {@code FENCED} if an abort has shown that another program has opened the name
     */
    public Transaction begin() {
        return weft.await(beginAsync());
    }

    /**
     * Begins one that also commits for the group of a reader of the same {@link Weft}. It covers all that the reader has returned since its last commit, before this
     * call and after. Until it ends, only the reader's thread may commit or abort it, and the reader makes no other commit.
     * If this throws, the reader stays where it is, and the next transaction covers the same messages.
     */
    public Transaction begin(Reader reader) {
        return weft.await(beginAsync(reader));
    }

    /** It is complete at once, except after an abort. */
    public CompletableFuture<Transaction> beginAsync() {
        return start(null);
    }

    public CompletableFuture<Transaction> beginAsync(Reader reader) {
        return start(reader.transactions(weft));
    }

    /** Aborts the transaction that is open, if one is. */
    @Override
    public void close() {
        weft.awaitIfAllowed(closeAsync());
    }

    public CompletableFuture<Void> closeAsync() {
        Transaction open;
        synchronized (this) {
            closed = true;
            open = current;
        }
        return open == null ? dropEpoch() : open.abortAsync().thenCompose(ended -> dropEpoch());
    }

    /** Asks for the decision that a request makes, or that was made before it. */
    CompletableFuture<TransactionEnd> end(EndTransaction request) {
        long timeoutNs = request.commit() ? options.deliveryTimeoutNs() : options.giveUpTimeoutNs();
        return Weft.start(home.loop(), GuardedChange.unguarded(home.context(), request, timeoutNs));
    }

    synchronized void onCommitted(Epoch next, CommittedRun run) {
        lastCommit = run;
        epoch = next;
        release();
    }

    /** The transaction has ended with no commit. Unless it has sent nothing, its epoch has been dropped. */
    synchronized void release() {
        current = null;
        busy = false;
    }

    /** Drops the batches that are on their way. */
    synchronized CompletableFuture<Void> dropEpoch() {
        Epoch dropped = epoch;
        epoch = null;
        return dropped == null || weft.isClosed()
                ? CompletableFuture.completedFuture(null)
                : home.discard(dropped.pipeline, AbortCause.ASKED.failure());
    }

    private synchronized CompletableFuture<Transaction> start(@Nullable ReaderTransactions reader) {
        if (closed || weft.isClosed()) {
            throw new IllegalStateException(
                    (closed ? "this transactor" : "this transactor's Weft") + " has been closed");
        } else if (busy) {
            throw new IllegalStateException("this transactor has a transaction open: commit or abort that first");
        }
        if (reader != null) {
            reader.onBegun();
        }
        busy = true;
        CompletableFuture<Epoch> ready = epoch == null ? openEpoch() : CompletableFuture.completedFuture(epoch);
        return ready.thenApply(in -> begun(in, reader)).whenComplete((begun, thrown) -> {
            if (thrown != null) {
                Optional.ofNullable(reader).ifPresent(ReaderTransactions::onNotBegun);
                release();
            }
        });
    }

    private synchronized Transaction begun(Epoch in, @Nullable ReaderTransactions reader) {
        if (closed) {
            dropEpoch();
            throw new IllegalStateException("this transactor has been closed");
        }
        current = new Transaction(weft, this, in, reader);
        return current;
    }

    private CompletableFuture<Epoch> openEpoch() {
        return Weft.start(
                home.loop(),
                (onOpened, onFailure) -> askToOpen(
                        lastEpoch,
                        home.loop().nowNs() + options.deliveryTimeoutNs(),
                        onOpened,
                        failure -> onFailure.accept(
                                new Failure(failure.code(), "could not open a transactor: " + failure.message()))));
    }

    /** Only its first open takes the name from another, or two programs would take turns at it for ever. */
    private void askToOpen(long replaces, long deadlineNs, Consumer<Epoch> onOpened, Consumer<Failure> onFailure) {
        nonce = nonce == 0 ? home.loop().random().nextLong(1, Long.MAX_VALUE) : nonce;
        Consumer<TransactorState> onState = state -> {
            if (state.opened()) {
                Opened identity = new Opened(state.epoch(), TimeUnit.DAYS.toNanos(1), 0, List.of(), false);
                home.adopt(options, identity, pipeline -> onOpened.accept(adopt(state, pipeline)), onFailure);
            } else if (lastEpoch == 0) {
                askToOpen(state.epoch(), deadlineNs, onOpened, onFailure);
            } else {
                onFailure.accept(new Failure(
                        Failure.Code.FENCED, "another program has opened the name '" + name + "': stop this one"));
            }
        };
        home.context()
                .ask(
                        new OpenTransactor(name, nonce, replaces, timeoutMs),
                        deadlineNs - home.loop().nowNs(),
                        onState,
                        onFailure);
    }

    private synchronized Epoch adopt(TransactorState state, Pipeline pipeline) {
        nonce = 0;
        lastEpoch = state.epoch();
        lastCommit = state.lastCommit();
        epoch = new Epoch(
                new TransactionId(name, lastEpoch, 0),
                pipeline,
                new Publisher(weft, home.loop(), options, pipeline),
                0);
        return epoch;
    }
}
