package io.weft.cli.bench;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The workers of {@code weft bench transactions --kafka}: a group of Kafka's own clients, with a partition and a transactional id each. */
final class KafkaCopiers {
    private final String servers;
    private final String topic;
    private final int workers;

    KafkaCopiers(String servers, String topic, int workers) {
        this.servers = servers;
        this.topic = topic;
        this.workers = workers;
    }

    /** Each value begins with its number. */
    void fill(int input, int size) {
        try (Admin admin = Admin.create(settings(Map.of()));
                KafkaProducer<byte[], byte[]> producer = producer(Map.of())) {
            admin.createTopics(Stream.of(topic, topic + "-copy")
                            .map(name -> new NewTopic(name, workers, (short) 3))
                            .toList())
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            SplittableRandom random = new SplittableRandom();
            for (int number = 0; number < input; number++) {
                byte[] value = new byte[size];
                random.nextBytes(value);
                producer.send(new ProducerRecord<>(
                        topic,
                        number % workers,
                        null,
                        ByteBuffer.wrap(value).putInt(0, number).array()));
            }
        }
    }

    /** {@code onCommitted} gets each transaction's messages, and when it began. */
    void work(int number, int messages, BooleanSupplier goesOn, BiConsumer<Integer, Long> onCommitted) {
        try (KafkaProducer<byte[], byte[]> producer =
                        producer(Map.of("transactional.id", topic + number, "linger.ms", 0));
                KafkaConsumer<byte[], byte[]> consumer =
                        consumer(Map.of("group.id", topic, "max.poll.records", messages))) {
            producer.initTransactions();
            consumer.subscribe(List.of(topic));
            while (goesOn.getAsBoolean()) {
                ConsumerRecords<byte[], byte[]> polled = consumer.poll(Duration.ofMillis(100));
                if (!polled.isEmpty()) {
                    long startNs = System.nanoTime();
                    producer.beginTransaction();
                    polled.forEach(record -> producer.send(
                            new ProducerRecord<>(topic + "-copy", record.partition(), null, record.value())));
                    producer.sendOffsetsToTransaction(polled.nextOffsets(), consumer.groupMetadata());
                    producer.commitTransaction();
                    onCommitted.accept(polled.count(), startNs);
                }
            }
        }
    }

    void forEachCopied(IntConsumer action) {
        try (KafkaConsumer<byte[], byte[]> consumer = consumer(Map.of())) {
            List<TopicPartition> partitions = IntStream.range(0, workers)
                    .mapToObj(index -> new TopicPartition(topic + "-copy", index))
                    .toList();
            consumer.assign(partitions);
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
            while (ends.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record ->
                                action.accept(ByteBuffer.wrap(record.value()).getInt()));
            }
        }
    }

    private KafkaProducer<byte[], byte[]> producer(Map<String, Object> own) {
        return new KafkaProducer<>(settings(own), new ByteArraySerializer(), new ByteArraySerializer());
    }

    private KafkaConsumer<byte[], byte[]> consumer(Map<String, Object> own) {
        Map<String, Object> settings = settings(own);
        settings.putAll(Map.of(
                "auto.offset.reset", "earliest", "enable.auto.commit", false, "isolation.level", "read_committed"));
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    private Map<String, Object> settings(Map<String, Object> own) {
        Map<String, Object> settings = new HashMap<>(own);
        // Kafka refuses a transaction until the markers of the last are written, and the default pause would be most of
        // its time.
        settings.putAll(Map.of("bootstrap.servers", servers, "enable.metrics.push", false, "retry.backoff.ms", 1));
        return settings;
    }
}
