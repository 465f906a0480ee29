package io.weft.kafka.common;

import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Knows kafkajs, which does not name itself, by the versions of its requests and the fields of its batches.
 *
 * <p>It retries a send only at the brokers that have not answered, so it would drop the records of a partition that moves to
 * one that has. It is therefore told that one broker id leads every partition for ever, and that the first listener, its
 * home, has that id. Each request then has a whole send, whichever metadata its parts were looked up in. A client that is taken for it loses
 * nothing but the spreading of its load.
 */
public final class KafkaJs {
    /** The id that the home leads under, whichever node it is. No node has a lower one. */
    public static final int LEADER_ID = 1;

    private static final short METADATA = 6;
    private static final short PRODUCE = 7;

    /** Java's client 2.0 sends this, and asks for metadata as kafkajs does. */
    private static final short JAVA_2_0_PRODUCE = 6;

    private KafkaJs() {}

    public static boolean asksForMetadata(Caller caller) {
        return caller.software() == Software.PERHAPS_KAFKAJS && caller.version() == METADATA;
    }

    public static boolean produces(Software software, short apiKey, short version) {
        return software == Software.PERHAPS_KAFKAJS && apiKey == ApiKeys.PRODUCE.id && version == PRODUCE;
    }

    /**
     * Whether the sender of a batch without a producer id may have been told of a home. kafkajs and sarama give such a batch
     * the sequence 0. The answer is the same for all of a client's batches.
     */
    public static boolean mayHaveHome(Caller caller, RecordBatch batch) {
        return caller.software() == Software.PERHAPS_KAFKAJS
                && (batch.baseSequence() != RecordBatch.NO_SEQUENCE || caller.version() == JAVA_2_0_PRODUCE);
    }

    /**
     * The epoch for a new producer. kafkajs never leaves the one that it is given, so any other than 0 marks a producer as not
     * being it. sarama is told by its request, which has no transaction timeout.
     */
    public static short firstEpoch(Caller caller, InitProducerIdRequestData request) {
        return (short) (caller.software() == Software.PERHAPS_KAFKAJS && request.transactionTimeoutMs() == 0 ? 1 : 0);
    }

    /** Most others give a batch no leader epoch. sarama's has another producer epoch, or in older releases no highest timestamp. */
    public static boolean sent(Caller caller, RecordBatch batch) {
        return caller.software() == Software.PERHAPS_KAFKAJS
                && caller.version() == PRODUCE
                && batch.partitionLeaderEpoch() == 0
                && batch.producerEpoch() == 0
                && batch.maxTimestamp() != RecordBatch.NO_TIMESTAMP;
    }
}
