package io.weft.client;

import io.weft.client.publish.Options;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.time.Times;
import io.weft.protocol.transaction.TransactionMessages;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The settings of a {@link Transactor}. */
public final class TransactorBuilder {
    private final Weft weft;
    private final String name;
    private final PublisherBuilder publisher;
    private Duration timeout = Duration.ofMinutes(1);

    TransactorBuilder(Weft weft, String name) {
        if (!TransactionMessages.isValidName(name)) {
            throw new IllegalArgumentException(TransactionMessages.NAME_RULE);
        }
        this.weft = weft;
        this.name = name;
        this.publisher = weft.publisher().name(name);
    }

    /** For how long a transaction may stay open before the cluster aborts it: a minute by default, and at most a day. */
    public TransactorBuilder timeout(Duration value) {
        if (value.compareTo(Duration.ofMillis(1)) < 0 || value.compareTo(TransactionMessages.LONGEST_TIMEOUT) > 0) {
            throw new IllegalArgumentException("timeout is " + value + ": it must be from 1 ms to a day");
        }
        this.timeout = value;
        return this;
    }

    /** See {@link PublisherBuilder#compression}. */
    public TransactorBuilder compression(Compression compression) {
        publisher.compression(compression);
        return this;
    }

    /** See {@link PublisherBuilder#batchBytes}. */
    public TransactorBuilder batchBytes(int bytes) {
        publisher.batchBytes(bytes);
        return this;
    }

    /** See {@link PublisherBuilder#maxMessageBytes}. */
    public TransactorBuilder maxMessageBytes(int bytes) {
        publisher.maxMessageBytes(bytes);
        return this;
    }

    /** See {@link PublisherBuilder#bufferBytes}. A transaction can be far larger. */
    public TransactorBuilder bufferBytes(long bytes) {
        publisher.bufferBytes(bytes);
        return this;
    }

    /** How long it tries to open, to have each batch stored, and to commit. 30 s by default. */
    public TransactorBuilder deliveryTimeout(Duration value) {
        publisher.deliveryTimeout(value);
        return this;
    }

    /** How long it then tries to abort, which tells whether a commit was made, before the outcome is unknown. 30 s by default. */
    public TransactorBuilder giveUpTimeout(Duration value) {
        publisher.giveUpTimeout(value);
        return this;
    }

    /** Fences the name's earlier transactor and aborts its transaction, or throws {@link WeftException}. */
    public Transactor open() {
        return weft.await(openAsync());
    }

    public CompletableFuture<Transactor> openAsync() {
        // Nobody waits for a batch before the commit, so a trickle need not use up a transaction's batches.
        long lingerNs = Math.max(Times.TICK_NS, timeout.toNanos() / (TransactionMessages.MAX_BATCHES / 4));
        Options options = publisher.linger(Duration.ofNanos(lingerNs)).options();
        return new Transactor(weft, name, (int) timeout.toMillis(), options).open();
    }
}
