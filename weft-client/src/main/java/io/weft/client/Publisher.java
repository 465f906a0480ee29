package io.weft.client;

import io.weft.client.context.ClientContext;
import io.weft.client.publish.Options;
import io.weft.client.publish.Outbox;
import io.weft.client.publish.Pipeline;
import io.weft.client.publish.PublishReceipt;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Header;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages, which enter the log in the order in which they were published. Any thread may use it.
 *
 * <p>Every message gets one outcome, in that same order: its position, a {@link LostException} or an {@link
 * OutcomeUnknownException}. Futures and callbacks are completed on one of the client's threads, so what is attached to
 * them must not block. Arrays are copied before a call returns.
 */
public final class Publisher implements AutoCloseable {
    /** In place of a routing number: use the hash of the key, as Kafka's default partitioner does. */
    public static final int BY_KEY = -1;

    /** In place of a partition: the routing number decides it. */
    public static final int BY_ROUTING = -1;

    public static final int MAX_NOTE_BYTES = NameNote.MAX_BYTES;

    private final Weft weft;
    private final Loop loop;
    private final Options options;
    private final Pipeline pipeline;
    /** Kept here so that callers stay off the pipeline, which its loop keeps writing to. */
    private final Outbox outbox;

    private long notes;

    Publisher(Weft weft, Loop loop, Options options, Pipeline pipeline) {
        this.weft = weft;
        this.loop = loop;
        this.options = options;
        this.pipeline = pipeline;
        this.outbox = pipeline.outbox();
    }

    /** What readers see as its messages' publisher. One without a name gets a new id after it has long been idle. */
    public long id() {
        return pipeline.opened().publisher();
    }

    /** Whether it has ended for good, as after an unknown outcome. Every later message is lost, so close it and open another. */
    public boolean hasEnded() {
        return pipeline.hasEnded();
    }

    /** How many messages earlier publishers of this name have put in the log. Skip that many to resume exactly once. */
    public long orderedBefore() {
        return pipeline.opened().ordered();
    }

    /** How long the cluster remembers it while it is idle, if it has a temporary name or none. */
    public Duration expiry() {
        return Duration.ofNanos(pipeline.opened().expiryNs());
    }

    /** Whether its temporary name may have been deleted before, so that {@link #orderedBefore} is too low. False is certain. */
    public boolean mayHaveExpired() {
        return pipeline.opened().mayHaveExpired();
    }

    /** The outcomes that earlier publishers of this name may not have seen, oldest first. */
    public List<OpenPublisher.Outcome> unconfirmedBefore() {
        return pipeline.opened().unconfirmed();
    }

    /** What a publisher of this name last gave to {@link #keepNote}. */
    public Optional<byte[]> note() {
        return weft.await(noteAsync());
    }

    public CompletableFuture<Optional<byte[]>> noteAsync() {
        return ask(NameNote.read(id()), NameNote.Kept::bytes);
    }

    /**
     * The name's count when the earlier publisher that kept the {@link #note} ended. If {@link #orderedBefore} is higher, the
     * rest are from publishers that kept none. It is empty if there is no such note, or release 0.2 ended that publisher.
     */
    public Optional<Long> noteReach() {
        return weft.await(noteReachAsync());
    }

    public CompletableFuture<Optional<Long>> noteReachAsync() {
        return ask(new NameNote.AskReach(id()), reach -> reach.ordered() < 0 ? null : reach.ordered());
    }

    /**
     * Keeps up to {@link #MAX_NOTE_BYTES} with the name, for as long as its count, such as which input it is publishing.
     * Returns true.
     *
     * @throws WeftException as {@code FENCED} if another publisher has opened the name
     */
    public boolean keepNote(byte[] note) {
        return weft.await(keepNoteAsync(note));
    }

    public synchronized CompletableFuture<Boolean> keepNoteAsync(byte[] note) {
        return ask(new NameNote(id(), ++notes, note.clone()), NameNote.Kept::bytes)
                .thenApply(Optional::isPresent);
    }

    /** Publishes a message without a key. */
    public CompletableFuture<Long> publish(String topic, byte @Nullable [] value) {
        return publish(topic, null, value);
    }

    /**
     * Publishes a message, and returns its position to come. It waits while the publisher's buffer is full.
     *
     * @throws IllegalArgumentException if the message is too large or its topic's name is not valid. The publisher
     *     carries on
     */
    public CompletableFuture<Long> publish(String topic, byte @Nullable [] key, byte @Nullable [] value) {
        return publish(topic, key, value, List.of());
    }

    public CompletableFuture<Long> publish(
            String topic, byte @Nullable [] key, byte @Nullable [] value, List<Header> headers) {
        return publish(topic, BY_KEY, wallMs(), key, headers, value);
    }

    /**
     * Publishes a message with every field given but a partition.
     *
     * @param routing a number from 0 that decides the message's group slot and Kafka partition, or {@link #BY_KEY}
     */
    public CompletableFuture<Long> publish(
            String topic,
            int routing,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value) {
        return publish(topic, routing, BY_ROUTING, timestampMs, key, headers, value);
    }

    /**
     * The same with a Kafka partition of its own, so that the routing number decides only its slot. A copy with a message's
     * {@code routing()} and {@code partition()} keeps both. A batch with such a message is not compressed.
     *
     * @param partition from 0 to 4,095, or {@link #BY_ROUTING}. It is taken modulo the topic's number of partitions
     */
    public CompletableFuture<Long> publish(
            String topic,
            int routing,
            int partition,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value) {
        Position position = new Position();
        add(topic, routing, partition, timestampMs, key, headers, value, position);
        return position;
    }

    void add(
            String topic,
            int routing,
            int partition,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value,
            PublishReceipt receipt) {
        checkPartition(partition, key);
        int mostBytes = measure(topic, key, headers, value == null ? 0 : value.length);
        int chosenRouting = routing < 0 && key != null ? Routing.ofKey(key) : routing;
        try {
            outbox.add(topic, chosenRouting, partition, timestampMs, key, headers, value, mostBytes, receipt);
        } catch (InterruptedException e) {
            throw Weft.interrupted();
        }
    }

    /** Returns whether it is a partition of the message's own. */
    static boolean checkPartition(int partition, byte @Nullable [] key) {
        if (partition < BY_ROUTING || partition >= Batches.MAX_PARTITIONS) {
            throw new IllegalArgumentException("the partition is " + partition + ": it must be from 0 to "
                    + (Batches.MAX_PARTITIONS - 1) + ", or BY_ROUTING");
        } else if (partition != BY_ROUTING && key != null && key.length > Batches.MAX_PINNED_KEY_BYTES) {
            throw new IllegalArgumentException("a message with a partition of its own can have a key of at most "
                    + Batches.MAX_PINNED_KEY_BYTES + " bytes");
        }
        return partition != BY_ROUTING;
    }

    /** An empty batch, which can be filled and published any number of times. */
    public MessageBatch newBatch() {
        return newBatch(0);
    }

    /** The same, with room for about that many bytes from the start, which saves copying it as it grows. */
    public MessageBatch newBatch(int expectedBytes) {
        return new MessageBatch(this, Math.max(0, Math.min(expectedBytes, Batches.MAX_BYTES)));
    }

    /** Publishes a batch as one, and empties it. It waits while the publisher's buffer is full. */
    public void publish(MessageBatch batch, BatchCallback callback) {
        offer(batch, callback, true);
    }

    /** The same, but returns false and leaves the batch as it is if the buffer is full. */
    public boolean tryPublish(MessageBatch batch, BatchCallback callback) {
        return offer(batch, callback, false);
    }

    /** Whether a publish would now return without waiting. */
    public boolean hasRoom() {
        return outbox.hasRoom();
    }

    /** Sends what has been published so far, and waits until all of it has an outcome, good or not. */
    public void flush() {
        weft.await(flushAsync());
    }

    public CompletableFuture<Void> flushAsync() {
        return outbox.flush();
    }

    /** Flushes, and ends the publisher. On one of the client's own threads it does not wait for that. */
    @Override
    public void close() {
        weft.awaitIfAllowed(closeAsync());
    }

    public CompletableFuture<Void> closeAsync() {
        return pipeline.close();
    }

    Outbox outbox() {
        return outbox;
    }

    long wallMs() {
        return loop.wallMs();
    }

    int batchBytes() {
        return options.batchBytes();
    }

    /** Refuses a message that is too large, and otherwise returns the most that it adds to a batch. */
    int measure(String topic, byte @Nullable [] key, List<Header> headers, int valueBytes) {
        long bytes = BatchBuilder.headerBytes(headers) + (key == null ? 0 : key.length) + valueBytes;
        if (bytes > options.maxMessageBytes()) {
            throw new IllegalArgumentException("the message has " + bytes + " bytes, and the limit is "
                    + options.maxMessageBytes() + ": split it, or raise the publisher's maxMessageBytes");
        }
        return (int) bytes + BatchBuilder.overheadBytes(topic);
    }

    private <R, T> CompletableFuture<Optional<T>> ask(Request<R> request, Function<R, @Nullable T> answer) {
        if (options.name().isEmpty()) {
            throw new IllegalStateException("only a publisher with a name has a note: open it with name(name)");
        }
        ClientContext context = weft.contexts().get(0);
        return Weft.start(
                context.loop(),
                (onReply, onFailure) -> context.ask(
                        request,
                        options.deliveryTimeoutNs(),
                        reply -> onReply.accept(Optional.ofNullable(answer.apply(reply))),
                        onFailure));
    }

    private boolean offer(MessageBatch batch, BatchCallback callback, boolean wait) {
        try {
            PublishReceipt receipt = new Forwarder(Objects.requireNonNull(callback), batch.isDivisible());
            boolean taken = outbox.offer(batch.builder(), receipt, wait);
            if (taken) {
                batch.onHandedOver();
            }
            return taken;
        } catch (InterruptedException e) {
            throw Weft.interrupted();
        }
    }

    private static final class Position extends CompletableFuture<Long> implements PublishReceipt {
        @Override
        public void onOrdered(long position, int messages) {
            complete(position);
        }

        @Override
        public void onFailed(Failure cause, boolean lost, int messages) {
            completeExceptionally(PublishException.of(cause, lost));
        }
    }

    private record Forwarder(BatchCallback callback, boolean isDivisible) implements PublishReceipt {
        @Override
        public void onOrdered(long firstPosition, int messages) {
            callback.onOrdered(firstPosition, messages);
        }

        @Override
        public void onFailed(Failure cause, boolean lost, int messages) {
            callback.onFailed(PublishException.of(cause, lost), messages);
        }
    }
}
