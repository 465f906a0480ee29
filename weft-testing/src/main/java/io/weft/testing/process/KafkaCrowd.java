package io.weft.testing.process;

import static java.time.Duration.ofSeconds;

import io.weft.cli.local.LocalCluster;
import io.weft.core.context.ClusterSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Kafka's Java clients with the largest records that docs/kafka-limits.md allows, and consumers at many places. */
final class KafkaCrowd {
    private static final int RECORD_BYTES = 8_000_000;
    private static final int MOST_HEADERS = 800_000;
    private static final int LONGEST_LIST = 16_000;
    private static final List<TopicPartition> LARGE = List.of(new TopicPartition(NativeCrowd.LARGE_TOPIC, 0));

    private final Crowd crowd;
    private final Map<String, Object> settings = new HashMap<>();

    KafkaCrowd(LocalCluster cluster, Crowd crowd) throws IOException {
        this.crowd = crowd;
        settings.put(
                "bootstrap.servers",
                cluster.nodes().stream()
                        .map(node ->
                                "127.0.0.1:" + node.configuration().settings().get(ClusterSettings.KAFKA_PORT))
                        .toList());
        if (cluster.node(1).configuration().isSecure()) {
            settings.put("security.protocol", "SSL");
            settings.put("ssl.truststore.type", "PEM");
            settings.put("ssl.keystore.type", "PEM");
            settings.put(
                    "ssl.truststore.certificates",
                    Files.readString(cluster.folder().resolve("ca.pem")));
            settings.put(
                    "ssl.keystore.certificate.chain",
                    Files.readString(cluster.folder().resolve("node-1.pem")));
            settings.put("ssl.keystore.key", Files.readString(cluster.folder().resolve("node-1.key")));
        }
    }

    void start() {
        byte[] value = new byte[RECORD_BYTES];
        List<KafkaProducer<byte[], byte[]>> producers = List.of(producer("none"), producer("zstd"));
        crowd.repeat("Kafka's producers", 4, ofSeconds(10), round -> {
            producers
                    .get(round % 2)
                    .send(new ProducerRecord<>(NativeCrowd.LARGE_TOPIC, value))
                    .get();
            return 1;
        });
        List<Header> headers = Collections.nCopies(MOST_HEADERS, new RecordHeader("", null));
        crowd.repeat("Kafka's headers", 1, ofSeconds(20), round -> {
            producers
                    .get(round % 2)
                    .send(new ProducerRecord<>(NativeCrowd.LARGE_TOPIC, 0, new byte[0], new byte[0], headers))
                    .get();
            return 1;
        });
        Admin admin = crowd.keep(Admin.create(with(Map.of())));
        List<ConfigResource> topics = IntStream.range(0, LONGEST_LIST)
                .mapToObj(
                        i -> new ConfigResource(ConfigResource.Type.TOPIC, i == 0 ? NativeCrowd.LARGE_TOPIC : "t" + i))
                .toList();
        crowd.repeat("Kafka's long lists", 2, ofSeconds(10), round -> {
            Objects.requireNonNull(admin.describeConfigs(topics).values().get(topics.get(0)))
                    .get();
            return 1;
        });
        crowd.repeat("Kafka's consumers", 30, ofSeconds(5), round -> {
            try (KafkaConsumer<byte[], byte[]> consumer = consumer(Map.of())) {
                consumer.assign(LARGE);
                long start = consumer.beginningOffsets(LARGE).getOrDefault(LARGE.get(0), 0L);
                long end = consumer.endOffsets(LARGE).getOrDefault(LARGE.get(0), 0L);
                consumer.seek(LARGE.get(0), ThreadLocalRandom.current().nextLong(start, end + 1));
                return poll(consumer);
            }
        });
        crowd.repeat("Kafka's groups", 8, ofSeconds(5), round -> {
            try (KafkaConsumer<byte[], byte[]> consumer = consumer(Map.of("group.id", "kafka-" + round % 4))) {
                consumer.subscribe(List.of(NativeCrowd.LARGE_TOPIC));
                return poll(consumer);
            }
        });
    }

    /** It pauses as a slow application does, with a response on its way. */
    private static long poll(KafkaConsumer<byte[], byte[]> consumer) {
        long records = 0;
        for (int i = 0; i < 10; i++) {
            records += consumer.poll(ofSeconds(1)).count();
            Drill.sleep(ofSeconds(1).dividedBy(2));
        }
        return records;
    }

    private KafkaProducer<byte[], byte[]> producer(String compression) {
        Map<String, Object> own = Map.of("max.request.size", 2 * RECORD_BYTES, "compression.type", compression);
        return crowd.keep(new KafkaProducer<>(with(own), new ByteArraySerializer(), new ByteArraySerializer()));
    }

    private KafkaConsumer<byte[], byte[]> consumer(Map<String, Object> own) {
        return new KafkaConsumer<>(with(own), new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    private Map<String, Object> with(Map<String, Object> own) {
        Map<String, Object> all = new HashMap<>(settings);
        all.putAll(own);
        return all;
    }
}
