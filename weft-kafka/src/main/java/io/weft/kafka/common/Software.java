package io.weft.kafka.common;

import org.apache.kafka.common.requests.ApiVersionsRequest;

/** What a connection has shown of its client's library. They differ in what they do with the same answer. */
public enum Software {
    /** It has not asked for versions, or has asked as kafkajs does on its first connection. */
    PERHAPS_KAFKAJS,
    /** It has asked without naming itself. */
    UNNAMED,
    JAVA,
    /** sarama or kafka-python, under its own name. */
    SARAMA_OR_PYTHON,
    /** Any other that names itself. Programs built on librdkafka may give any name. */
    PERHAPS_LIBRDKAFKA;

    private static final short KAFKAJS_API_VERSIONS = 2;
    private static final Quirks KAFKAJS = new KafkaJs();

    public static Software of(ApiVersionsRequest request) {
        String name = request.data().clientSoftwareName();
        if (name.isEmpty()) {
            return request.version() == KAFKAJS_API_VERSIONS ? PERHAPS_KAFKAJS : UNNAMED;
        }
        return switch (name) {
            case "apache-kafka-java" -> JAVA;
            case "sarama", "kafka-python" -> SARAMA_OR_PYTHON;
            default -> PERHAPS_LIBRDKAFKA;
        };
    }

    public Quirks quirks() {
        return this == PERHAPS_KAFKAJS ? KAFKAJS : Quirks.NONE;
    }

    public boolean isNamed() {
        return this != PERHAPS_KAFKAJS && this != UNNAMED;
    }

    /** Whether it may keep a leader epoch with each offset. From any other, the epoch 0 may be a field that was left unset. */
    public boolean mayKeepEpochs() {
        return this == JAVA || this == PERHAPS_LIBRDKAFKA;
    }
}
