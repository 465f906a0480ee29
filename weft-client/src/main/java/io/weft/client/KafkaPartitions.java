package io.weft.client;

import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Header;
import io.weft.protocol.feed.Filter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a message's Kafka partition follows from its fields. */
public final class KafkaPartitions {
    private KafkaPartitions() {}

    /** The number whose remainder is a message's partition: the one that it was given, or else its routing number. */
    public static int partitioning(MessageView message) {
        int partition = message.partition();
        return partition == Publisher.BY_ROUTING ? message.routing() : partition;
    }

    /**
     * Not for applications: has a batch compressed, and notes Kafka's number for the codec in which it was produced.
     *
     * @hidden
     */
    public static void setCodec(MessageBatch batch, int codec) {
        batch.builder().setKafkaCodec(codec);
    }

    /**
     * Not for applications: the whole batch of which a message is the first, or null. It is good for as long as the view is.
     *
     * @hidden
     */
    public static @Nullable BatchReader batchBegunBy(MessageView message) {
        return message instanceof Cursor cursor ? cursor.begunBatch() : null;
    }

    /**
     * Not for applications: gives a reader a filter that may name partitions.
     *
     * @hidden
     */
    public static ReaderBuilder filtered(ReaderBuilder reader, Filter filter) {
        return reader.filter(filter);
    }

    /**
     * Not for applications: about how large a message is. It expands no batch.
     *
     * @hidden
     */
    public static int bodyBytes(MessageView message) {
        return message instanceof Cursor cursor ? cursor.bodyBytes() : message.valueLength();
    }

    /**
     * Not for applications: adds a {@link Batches pinned} message with exactly this routing number.
     *
     * @hidden
     */
    public static void addPinned(
            MessageBatch batch,
            String topic,
            int pin,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value,
            int offset,
            int length) {
        int partition = Batches.partitioning(pin, true);
        int padding = pin ^ Batches.pin(pin, partition);
        batch.add(topic, pin, partition, padding, timestampMs, key, headers, value, offset, length);
    }
}
