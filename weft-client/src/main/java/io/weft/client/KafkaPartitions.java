package io.weft.client;

import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Header;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a Kafka listener keeps a key in its own slot, in whichever partition its producer put it. */
public final class KafkaPartitions {
    private KafkaPartitions() {}

    /** Not for applications: adds a {@link Batches pinned} message. The cluster must have format 3, and the publisher must not compress. */
    public static void addPinned(
            MessageBatch batch,
            String topic,
            int partition,
            long timestampMs,
            byte[] key,
            List<Header> headers,
            byte @Nullable [] value,
            int offset,
            int length) {
        if (key.length > Batches.MAX_PINNED_KEY_BYTES) {
            throw new IllegalArgumentException("the key is too long to be pinned");
        }
        batch.add(
                topic,
                partition << Byte.SIZE | Message.slotOf(key),
                true,
                timestampMs,
                key,
                headers,
                value,
                offset,
                length);
    }

    /** The number whose remainder is a message's partition. A copy with it as routing number keeps the partition. */
    public static int partitioning(MessageView message) {
        return message instanceof Cursor cursor ? cursor.partitioning() : message.routing();
    }
}
