package io.weft.cli.bench;

import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The flags that point {@code weft bench} at Kafka. */
final class KafkaOptions {
    @Option(names = "--kafka", paramLabel = "HOST:PORT[,...]", description = "Drive these brokers with Kafka's client.")
    String servers = "";

    @Option(names = "--kafka-partitions", paramLabel = "N", description = "Default: 1.")
    int partitions = 1;

    @Option(names = "--kafka-copies", paramLabel = "N", description = "Replication factor. Default: 3.")
    short copies = 3;

    @Option(names = "--kafka-producers", paramLabel = "N", description = "Shared by the publishers. Default: 64.")
    int producers = 64;

    @Option(names = "--kafka-topic-set", paramLabel = "KEY=VALUE", description = "A setting of a new topic.")
    Map<String, String> topicSettings = new HashMap<>();

    @Option(
            names = "--kafka-set",
            paramLabel = "KEY=VALUE",
            description = "A setting of all clients, such as for their login.")
    Map<String, String> clientSettings = new HashMap<>();

    @Option(names = "--kafka-producer-set", paramLabel = "KEY=VALUE", description = "A setting of the producers.")
    Map<String, String> producerSettings = new HashMap<>();

    @Option(names = "--kafka-consumer-set", paramLabel = "KEY=VALUE", description = "A setting of the consumers.")
    Map<String, String> consumerSettings = new HashMap<>();

    Map<String, Object> common() {
        Map<String, Object> settings =
                new HashMap<>(Map.of("bootstrap.servers", servers, "enable.metrics.push", "false"));
        settings.putAll(clientSettings);
        return settings;
    }
}
