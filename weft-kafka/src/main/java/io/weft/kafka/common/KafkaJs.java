package io.weft.kafka.common;

import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Knows kafkajs, which does not name itself, by the versions of its requests and the fields of its batches.
 *
 * <p>It retries a send only at the brokers that have not answered, so it would drop the records of a partition that moves to
 * one that has. It is therefore told that one broker id leads every partition for ever, and that the first listener, its
 * home, has that id. Each request then has a whole send, whichever metadata its parts were looked up in. A client that is taken for it loses
 * nothing but the spreading of its load.
 */
final class KafkaJs implements Quirks {
    /** The id that the home leads under, whichever node it is. No node has a lower one. */
    static final int LEADER_ID = 1;

    private static final short METADATA = 6;
    private static final short PRODUCE = 7;
    private static final short END_TXN = 1;

    /** Java's client 2.0 sends this, and asks for metadata as kafkajs does. */
    private static final short JAVA_2_0_PRODUCE = 6;

    @Override
    public @Nullable Node home(short metadataVersion, List<Node> listeners) {
        return metadataVersion == METADATA && !listeners.isEmpty()
                ? new Node(LEADER_ID, listeners.get(0).host(), listeners.get(0).port())
                : null;
    }

    /** kafkajs and sarama give such a batch the sequence 0. */
    @Override
    public boolean mayHaveHome(short produceVersion, RecordBatch batch) {
        return batch.baseSequence() != RecordBatch.NO_SEQUENCE || produceVersion == JAVA_2_0_PRODUCE;
    }

    /**
     * kafkajs never leaves the epoch that it is given, so any other than 0 marks a producer as not being it. sarama is told by
     * its request, which has no transaction timeout.
     */
    @Override
    public short firstEpoch(InitProducerIdRequestData request) {
        return (short) (request.transactionTimeoutMs() == 0 ? 1 : 0);
    }

    @Override
    public boolean judgesWholeSends(short produceVersion) {
        return produceVersion == PRODUCE;
    }

    @Override
    public boolean mayNeverRepeatEnds(short endVersion) {
        return endVersion == END_TXN;
    }

    /** Most others give a batch no leader epoch. sarama's has another producer epoch, or in older releases no highest timestamp. */
    @Override
    public boolean renumbers(short produceVersion, RecordBatch batch) {
        return produceVersion == PRODUCE
                && batch.partitionLeaderEpoch() == 0
                && batch.producerEpoch() == 0
                && batch.maxTimestamp() != RecordBatch.NO_TIMESTAMP;
    }
}
