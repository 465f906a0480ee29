package io.weft.client;

import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Header;
import io.weft.protocol.batch.Routing;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Messages that get consecutive positions, all of them or none. Adding one copies it and makes no object.
 *
 * <p>It belongs to one thread at a time. Publishing it leaves it empty and ready to be filled again. It holds pooled
 * memory while it is not empty, so {@link #clear} one that will not be published.
 */
public final class MessageBatch {
    private final Publisher publisher;
    private final int expectedBytes;
    private @Nullable BatchBuilder builder;
    private long begunMs;
    private int keylessRouting;
    private boolean divisible;

    MessageBatch(Publisher publisher, int expectedBytes) {
        this.expectedBytes = expectedBytes;
        this.publisher = publisher;
    }

    /**
     * Gives up "all or none", for this and every later filling. If the brokers refuse some of its messages for good, the
     * others then go in without them, and the callback is told of each run of messages in turn.
     */
    public MessageBatch divisible() {
        divisible = true;
        return this;
    }

    /** Adds a message, with the time at which the batch was begun. */
    public MessageBatch add(String topic, byte @Nullable [] key, byte @Nullable [] value) {
        return add(topic, key, value, 0, value == null ? 0 : value.length);
    }

    /** Adds a message whose value is a part of an array. */
    public MessageBatch add(String topic, byte @Nullable [] key, byte @Nullable [] value, int offset, int length) {
        long timestampMs = builder == null ? publisher.wallMs() : begunMs;
        return add(topic, Publisher.BY_KEY, timestampMs, key, List.of(), value, offset, length);
    }

    /**
     * Adds a message with every field given but a partition.
     *
     * @param routing a number from 0 that decides the message's group slot and Kafka partition, or {@link Publisher#BY_KEY}
     * @throws IllegalArgumentException if the message is too large or its topic's name is not valid
     * @throws IllegalStateException if the batch is at the format's limits: 16 MiB, 65,536 messages or 1,024 topics
     */
    public MessageBatch add(
            String topic,
            int routing,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value,
            int offset,
            int length) {
        return add(topic, routing, Publisher.BY_ROUTING, timestampMs, key, headers, value, offset, length);
    }

    /** The same with a partition, as {@link Publisher#publish(String, int, int, long, byte[], List, byte[]) publish} takes it. */
    public MessageBatch add(
            String topic,
            int routing,
            int partition,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value,
            int offset,
            int length) {
        return add(topic, routing, partition, 0, timestampMs, key, headers, value, offset, length);
    }

    /** {@code padding} goes into the bits of a pinned message's routing number that mean nothing. */
    MessageBatch add(
            String topic,
            int routing,
            int partition,
            int padding,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value,
            int offset,
            int length) {
        Objects.checkFromIndexSize(offset, length, value == null ? 0 : value.length);
        boolean pinned = Publisher.checkPartition(partition, key);
        int mostBytes = publisher.measure(topic, key, headers, length);
        if (builder == null) {
            builder = publisher.outbox().newBuilder(Math.max(mostBytes, expectedBytes));
            keylessRouting = publisher.outbox().nextKeylessRouting();
            begunMs = publisher.wallMs();
        } else if (builder.isFull() || builder.bytes() + mostBytes > Batches.MAX_BYTES) {
            throw new IllegalStateException("this batch can take no more: publish it, and start another");
        }
        int chosenRouting = routing >= 0 ? routing : key == null ? keylessRouting : Routing.ofKey(key);
        try {
            builder.add(
                    topic,
                    pinned ? Batches.pin(chosenRouting, partition) | padding : chosenRouting,
                    pinned,
                    timestampMs,
                    key,
                    headers,
                    value,
                    offset,
                    length);
        } finally {
            if (builder.messages() == 0) {
                clear();
            }
        }
        return this;
    }

    public int messages() {
        return builder == null ? 0 : builder.messages();
    }

    /** Its size before compression. */
    public int bytes() {
        return builder == null ? 0 : builder.bytes();
    }

    /** Whether it has reached its publisher's batch size, or a limit of the format, and should be published. */
    public boolean isFull() {
        return builder != null && (builder.isFull() || builder.bytes() >= publisher.batchBytes());
    }

    /** Drops its messages. */
    public void clear() {
        if (builder != null) {
            builder.discard();
            builder = null;
        }
    }

    BatchBuilder builder() {
        if (builder == null) {
            throw new IllegalArgumentException("the batch is empty: add a message first");
        }
        return builder;
    }

    boolean isDivisible() {
        return divisible;
    }

    void onHandedOver() {
        builder = null;
    }
}
