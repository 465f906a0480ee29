package io.weft.client;

/** How a message's Kafka partition follows from its fields. */
public final class KafkaPartitions {
    private KafkaPartitions() {}

    /** The number whose remainder is a message's partition: the one that it was given, or else its routing number. */
    public static int partitioning(MessageView message) {
        int partition = message.partition();
        return partition == Publisher.BY_ROUTING ? message.routing() : partition;
    }
}
