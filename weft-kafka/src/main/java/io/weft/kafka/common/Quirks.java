package io.weft.kafka.common;

import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Where a connection's library needs other answers than Kafka's protocol gives, or it would lose records. The defaults are the
 * protocol, and are all that a client gets once it has asked for versions in any way but {@link KafkaJs}'s.
 */
public interface Quirks {
    Quirks NONE = new Quirks() {};

    /** The broker that it is told leads every partition, or null if each has its own leader. */
    default @Nullable Node home(short metadataVersion, List<Node> listeners) {
        return null;
    }

    /** Whether the sender of a batch without a producer id may have been told of a home. It is the same for all of its batches. */
    default boolean mayHaveHome(short produceVersion, RecordBatch batch) {
        return false;
    }

    default short firstEpoch(InitProducerIdRequestData request) {
        return 0;
    }

    /** Whether it may take an answer with no error for the success of a whole send, and an error of any partition for its failure. */
    default boolean judgesWholeSends(short produceVersion) {
        return false;
    }

    /** Whether its producer may be one that ends with a failed {@code EndTxn}. Then none of those is ever late. */
    default boolean mayNeverRepeatEnds(short endVersion) {
        return false;
    }

    /** Whether a batch's sender gives a failed batch's sequence number to the next, so that numbers prove nothing. */
    default boolean renumbers(short produceVersion, RecordBatch batch) {
        return false;
    }
}
