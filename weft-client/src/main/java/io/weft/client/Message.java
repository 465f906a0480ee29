package io.weft.client;

import io.weft.protocol.batch.Header;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.feed.Slots;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message as it stands in the log. Its arrays are the reader's own copies.
 *
 * @param position its place in the one order across all topics
 * @param timestamp what its publisher gave, in milliseconds since 1970
 * @param publisher the identity of its publisher
 * @param routing the number that decides its group slot: the hash of its key, unless its publisher gave another
 * @param partition the Kafka partition that its publisher gave, or {@link Publisher#BY_ROUTING}
 * @param receipt commits this message and all that its reader returned before it. It does not count for {@link #equals}
 */
public record Message(
        long position,
        String topic,
        byte @Nullable [] key,
        byte @Nullable [] value,
        List<Header> headers,
        long timestamp,
        long publisher,
        int routing,
        int partition,
        Receipt receipt) {
    /** One that no reader has returned, so that none takes its receipt. */
    public Message(
            long position,
            String topic,
            byte @Nullable [] key,
            byte @Nullable [] value,
            List<Header> headers,
            long timestamp,
            long publisher,
            int routing,
            int partition) {
        this(position, topic, key, value, headers, timestamp, publisher, routing, partition, Receipt.NONE);
    }

    /** One whose routing number decides its partition. */
    public Message(
            long position,
            String topic,
            byte @Nullable [] key,
            byte @Nullable [] value,
            List<Header> headers,
            long timestamp,
            long publisher,
            int routing) {
        this(position, topic, key, value, headers, timestamp, publisher, routing, Publisher.BY_ROUTING);
    }

    /** The slot, from 0 to 255, of the messages with this key that were given no routing number of their own. */
    public static int slotOf(byte[] key) {
        return Slots.ofRouting(Routing.ofKey(key));
    }

    /** Which of the 256 slots it falls into. A group gives each slot to one member. */
    public int slot() {
        return Slots.ofRouting(routing);
    }

    /**
     * How often its group has handed it out before, to any member that {@linkplain ReaderBuilder#countDeliveries counts}.
     *
     * @throws IllegalStateException if its reader does not count
     */
    public int earlierDeliveries() {
        return receipt.earlierDeliveries();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Message message
                && position == message.position
                && topic.equals(message.topic)
                && Arrays.equals(key, message.key)
                && Arrays.equals(value, message.value)
                && headers.equals(message.headers)
                && timestamp == message.timestamp
                && publisher == message.publisher
                && routing == message.routing
                && partition == message.partition;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(position);
    }

    @Override
    public String toString() {
        return topic + "@" + position + " (" + (value == null ? "no value" : value.length + " bytes") + ")";
    }
}
