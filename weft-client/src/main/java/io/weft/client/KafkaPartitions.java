package io.weft.client;

import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Header;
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

    /** Not for applications: adds a {@link Batches pinned} message with exactly this routing number. */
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
