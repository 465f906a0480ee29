package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Message;
import io.weft.client.Publisher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** What clients are told when the cluster has let go of a producer, or of the start of the log. */
@Timeout(180)
@Isolated
class KafkaForgettingTest {
    @AutoClose
    private static KafkaCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new KafkaCluster(folder, 1, false, "name.expiry=1s", "shard.checkpoint.time=500ms");
    }

    @Test
    void anExpiredProducerIsToldSoAtItsFirstTryAndCarriesOn() throws Exception {
        cluster.create("rare", 1);
        try (Line line = new Line(cluster.port(1));
                KafkaProducer<String, String> java = cluster.producer()) {
            line.call(
                    new ApiVersionsRequestData()
                            .setClientSoftwareName("librdkafka")
                            .setClientSoftwareVersion("2"),
                    3,
                    ApiVersionsResponseData.class);
            java.send(fresh("before")).get();
            int sequence = 0;
            Object outcome = line.append("rare", record(0, sequence));
            while (outcome instanceof Long) {
                Thread.sleep(2_000);
                outcome = line.append("rare", record(0, ++sequence));
            }
            java.send(fresh("after")).get();

            assertThat(outcome).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
            assertThat(line.append("rare", record(1, 0))).isInstanceOf(Long.class);
            assertThat(cluster.readAll("rare")).hasSize(sequence + 1);
            assertThat(cluster.values("seldom")).containsExactly("before", "after");
        }
    }

    /** To a listener, a request that it reads after a long pause is the same as one that arrives late. */
    @Test
    void aFirstBatchThatIsReadAfterItsProducerHasExpiredIsNotRepeated() throws Exception {
        cluster.create("stale", 1);
        try (Line paused = new Line(cluster.port(1))) {
            try (Line other = new Line(cluster.port(1))) {
                assertThat(other.append("stale", record(0, 0))).isInstanceOf(Long.class);
            }
            awaitExpiry("stale");

            paused.send(Line.produce("stale", record(0, 0)), 9);
            paused.send(Line.produce("stale", record(0, 1)), 9);

            assertThat(paused.outcome()).isEqualTo(Errors.REQUEST_TIMED_OUT);
            assertThat(paused.outcome()).isEqualTo(Errors.REQUEST_TIMED_OUT);
            assertThat(cluster.readAll("stale")).hasSize(1);
        }
    }

    @Test
    void aRetryThatOutlivesItsProducersNameEndsTheProducerAndIsNotRepeated() throws Exception {
        cluster.create("ancient", 1);
        List<MemoryRecords> batches = Stream.of(0, 1)
                .map(sequence -> MemoryRecords.withIdempotentRecords(
                        Compression.NONE,
                        7,
                        (short) 0,
                        sequence,
                        new SimpleRecord(System.currentTimeMillis(), new byte[0])))
                .toList();
        try (Line line = new Line(cluster.port(1))) {
            assertThat(line.append("ancient", record(0, 0))).isInstanceOf(Long.class);
        }
        awaitExpiry("ancient");

        try (Line line = new Line(cluster.port(1))) {
            for (int retry = 0; retry < 3; retry++) {
                for (MemoryRecords batch : batches) {
                    assertThat(line.append("ancient", batch)).isEqualTo(Errors.PRODUCER_FENCED);
                }
            }
        }
        assertThat(cluster.readAll("ancient")).hasSize(1);
    }

    @Test
    void aFirstBatchThatOnlyLooksStaleIsPublishedWhenItIsSentAgain() throws Exception {
        cluster.create("doubted", 1);
        try (Line line = new Line(cluster.port(1))) {
            String name = "kafka/0/7/doubted/0";
            cluster.weft.publisher().name(name).term(1).open().close();
            cluster.weft.deletePublisherName(name);

            // At this cluster's expiry of one second, the name can also expire between two tries.
            Object outcome = line.append("doubted", record(0, 0));
            assertThat(outcome).isEqualTo(Errors.REQUEST_TIMED_OUT);
            while (outcome == Errors.REQUEST_TIMED_OUT) {
                assertThat(line.append("doubted", record(0, 1))).isEqualTo(Errors.REQUEST_TIMED_OUT);
                outcome = line.append("doubted", record(0, 0));
            }

            assertThat(cluster.readAll("doubted")).extracting(Message::position).containsExactly((Long) outcome);
        }
    }

    @Test
    void aStoppedGroupWhoseOffsetIsBehindTheStartFollowsItsResetPolicy() throws Exception {
        List<TopicPartition> still = cluster.create("still", 1);
        try (Publisher publisher = cluster.weft.publisher().open();
                KafkaConsumer<String, String> strict = cluster.consumer("group.id=stopped", "auto.offset.reset=none");
                KafkaConsumer<String, String> earliest = cluster.consumer("group.id=stopped")) {
            long committed = publisher.publish("still", new byte[0]).join() + 1;
            strict.assign(still);
            strict.commitSync(Map.of(still.get(0), new OffsetAndMetadata(committed)));
            long start = publisher.publish("busy", new byte[0]).join() + 1;
            long next = publisher.publish("still", new byte[0]).join();
            cluster.weft.admin().trim(start).join();
            while (strict.beginningOffsets(still).get(still.get(0)) < start) {
                Thread.sleep(20);
            }

            assertThat(strict.committed(Set.copyOf(still)).get(still.get(0)).offset())
                    .isEqualTo(committed);
            assertThatThrownBy(() -> strict.poll(Duration.ofSeconds(60))).isInstanceOf(OffsetOutOfRangeException.class);
            earliest.assign(still);
            assertThat(earliest.poll(Duration.ofSeconds(60)))
                    .extracting(ConsumerRecord::offset)
                    .containsExactly(next);
        }
    }

    @Test
    void aConsumerBehindTheStartIsToldAndAnIdleOneKeepsUpWithIt() throws Exception {
        List<TopicPartition> quiet = cluster.create("quiet", 1);
        try (KafkaConsumer<String, String> idle = cluster.consumer("auto.offset.reset=none");
                Publisher publisher = cluster.weft.publisher().open()) {
            idle.assign(quiet);
            idle.seekToEnd(quiet);
            long before = idle.position(quiet.get(0));
            long start = publisher.publish("busy", new byte[0]).join() + 1;
            while (idle.position(quiet.get(0)) < start) {
                assertThat(idle.poll(Duration.ofMillis(50))).isEmpty();
            }
            cluster.weft.admin().trim(start).join();
            long next = publisher.publish("quiet", new byte[0]).join();

            assertThat(idle.poll(Duration.ofSeconds(60)))
                    .extracting(ConsumerRecord::offset)
                    .containsExactly(next);
            while (idle.beginningOffsets(quiet).get(quiet.get(0)) < start) {
                Thread.sleep(20);
            }
            idle.seek(quiet.get(0), before);
            assertThatThrownBy(() -> idle.poll(Duration.ofSeconds(60))).isInstanceOf(OffsetOutOfRangeException.class);
        }
    }

    /** Each probe opens the name, which starts its idleness afresh. A name that is gone has no count. */
    private static void awaitExpiry(String topic) throws InterruptedException {
        long ordered = 1;
        while (ordered > 0) {
            Thread.sleep(2_000);
            try (Publisher probe = cluster.weft
                    .publisher()
                    .name("kafka/0/7/" + topic + "/0")
                    .term(1)
                    .open()) {
                ordered = probe.orderedBefore();
            }
        }
    }

    /** At this cluster's expiry, a record would otherwise be too old after a second on a slow machine. */
    private static ProducerRecord<String, String> fresh(String value) {
        return new ProducerRecord<>("seldom", null, System.currentTimeMillis() + 180_000, null, value);
    }

    private static MemoryRecords record(int epoch, int sequence) {
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE, 7, (short) epoch, sequence, new SimpleRecord(new byte[0]));
    }
}
