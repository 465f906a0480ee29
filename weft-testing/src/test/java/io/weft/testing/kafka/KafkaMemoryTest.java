package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.client.Publisher;
import io.weft.protocol.batch.Compression;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A node with the default settings on a small machine. */
@Timeout(180)
@Isolated
class KafkaMemoryTest {
    private static final int RECORDS = 4_000;

    @Test
    void aConsumerCanReadMoreThanTheNodeHasMemory(@TempDir Path folder) throws Exception {
        Layout small = new Layout().jvmOption(1, "-XX:MaxDirectMemorySize=256m");
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, small);
                Publisher publisher =
                        cluster.weft.publisher().compression(Compression.LZ4).open();
                KafkaConsumer<String, String> consumer = cluster.consumer()) {
            List<TopicPartition> partitions = cluster.create("large", 1);
            IntStream.range(0, RECORDS).forEach(i -> publisher.publish("large", new byte[100_000]));
            publisher.flush();

            consumer.assign(partitions);
            int read = 0;
            while (read < RECORDS && cluster.nodes.node(1).isRunning()) {
                read += consumer.poll(Duration.ofMillis(100)).count();
            }

            assertThat(read).isEqualTo(RECORDS);
        }
    }

    @Test
    void consumersOfTheLargestRecordsTakeTurns(@TempDir Path folder) throws Exception {
        int consumers = 24;
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, new Layout().jvmOption(1, "-XX:MaxRAM=1g"));
                Publisher publisher =
                        cluster.weft.publisher().maxMessageBytes(8 << 20).open()) {
            List<TopicPartition> partitions = cluster.create("large", 1);
            IntStream.range(0, consumers)
                    .forEach(
                            i -> publisher.publish("large", new byte[8_000_000]).join());
            List<CompletableFuture<Long>> offsets = IntStream.range(0, consumers)
                    .mapToObj(offset -> CompletableFuture.supplyAsync(
                            () -> firstOffsetFrom(cluster, partitions, offset), task -> new Thread(task).start()))
                    .toList();
            assertThat(offsets)
                    .map(CompletableFuture::join)
                    .isEqualTo(LongStream.range(0, consumers).boxed().toList());
            assertThat(Files.readString(cluster.nodes.node(1).log())).doesNotContain("OutOf");
        }
    }

    /** There are more pairs of a producer and a partition than the listener can keep open, and more than it can fetch at once. */
    @Test
    void producersAndConsumersOfManyPartitionsTakeTurns(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, new Layout().jvmOption(1, "-XX:MaxRAM=1g"));
                KafkaProducer<String, String> idempotent = cluster.producer("batch.size=128");
                KafkaProducer<String, String> plain = cluster.producer(
                        "batch.size=128", "enable.idempotence=false", "max.in.flight.requests.per.connection=1")) {
            List<TopicPartition> partitions = cluster.create("wide", 4096);
            List<Future<RecordMetadata>> sent = new ArrayList<>();
            for (KafkaProducer<String, String> producer : List.of(idempotent, plain, idempotent)) {
                partitions.forEach(
                        to -> sent.add(producer.send(new ProducerRecord<>("wide", to.partition(), null, "x"))));
                producer.flush();
            }
            List<Long> offsets = new ArrayList<>();
            for (Future<RecordMetadata> each : sent) {
                offsets.add(each.get().offset());
            }
            List<CompletableFuture<List<ConsumerRecord<String, String>>>> read = Stream.generate(
                            () -> CompletableFuture.supplyAsync(
                                    () -> cluster.fetchAll(partitions), task -> new Thread(task).start()))
                    .limit(4)
                    .toList();
            assertThat(read)
                    .allSatisfy(records -> assertThat(records.join().stream()
                                    .map(ConsumerRecord::offset)
                                    .sorted()
                                    .toList())
                            .isEqualTo(offsets.stream().sorted().toList()));
            for (String use : List.of("kafka_producers", "kafka_notes")) {
                assertThat(cluster.metric("weft_memory_used_bytes{use=\"" + use + "\"}"))
                        .isBetween(1.0, cluster.metric("weft_memory_limit_bytes{use=\"" + use + "\"}"));
            }
        }
    }

    @Test
    void aWriterThatWasClosedForMemoryStillTakesItsOldConnections(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, new Layout().jvmOption(1, "-XX:MaxRAM=1g"));
                Line line = new Line(cluster.port(1))) {
            MemoryRecords one = MemoryRecords.withRecords(
                    org.apache.kafka.common.compress.Compression.NONE, new SimpleRecord(new byte[1]));
            assertThat(cluster.create("first", 1)).hasSize(1);
            assertThat(line.append("first", one)).isEqualTo(0L);
            for (int topic = 0; topic < 10; topic++) {
                ProduceRequestData request = Line.produce("t" + topic, one);
                request.topicData()
                        .iterator()
                        .next()
                        .setPartitionData(cluster.create("t" + topic, 1000).stream()
                                .map(to -> new PartitionProduceData()
                                        .setIndex(to.partition())
                                        .setRecords(one))
                                .toList());
                line.call(request, 9, ProduceResponseData.class);
            }
            assertThat(line.append("first", one)).isEqualTo(1L);
            assertThat(cluster.weft.log().bounds().end()).isEqualTo(10_002);
        }
    }

    @Test
    void aTableThatIsFullOfLongNamesRefusesMoreForGood(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false);
                Line line = new Line(cluster.port(1))) {
            int asked = 0;
            Errors error = Errors.NONE;
            while (error == Errors.NONE) {
                CreateTopicsRequestData request = new CreateTopicsRequestData();
                for (int i = 0; i < 500; i++) {
                    request.topics()
                            .add(new CreatableTopic()
                                    .setName("t".repeat(240) + asked++)
                                    .setNumPartitions(1)
                                    .setReplicationFactor((short) -1));
                }
                error = Errors.forCode(line.call(request, 6, CreateTopicsResponseData.class)
                        .topics()
                        .iterator()
                        .next()
                        .errorCode());
            }

            assertThat(error).isEqualTo(Errors.POLICY_VIOLATION);
            assertThat(asked).isGreaterThan(10_000);
        }
    }

    private static long firstOffsetFrom(KafkaCluster cluster, List<TopicPartition> partitions, long offset) {
        try (KafkaConsumer<String, String> consumer = cluster.consumer()) {
            consumer.assign(partitions);
            consumer.seek(partitions.get(0), offset);
            while (cluster.nodes.node(1).isRunning()) {
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
                    return record.offset();
                }
            }
            return -1;
        }
    }
}
