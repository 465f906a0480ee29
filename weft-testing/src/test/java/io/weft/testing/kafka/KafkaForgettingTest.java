package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.Publisher;
import java.io.IOException;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.TransactionManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients are told when the cluster has let go of a producer, of a group, or of the start of the log. */
@Timeout(180)
@Isolated
class KafkaForgettingTest {
    private static final long LONG_AGO = 1_700_000_000_000L;

    @AutoClose
    private static KafkaCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new KafkaCluster(
                folder,
                1,
                false,
                "name.expiry=1s",
                "shard.names=9",
                "kafka.group.expiry=20s",
                "shard.checkpoint.time=500ms");
    }

    @Test
    void anExpiredProducerIsToldSoAtItsFirstTryAndCarriesOn() throws Exception {
        cluster.create("rare", 1);
        long now = System.currentTimeMillis();
        try (Line line = new Line(cluster.port(1))) {
            line.call(
                    new ApiVersionsRequestData()
                            .setClientSoftwareName("librdkafka")
                            .setClientSoftwareVersion("2"),
                    3,
                    ApiVersionsResponseData.class);
            assertThat(line.append("rare", record(0, 0, LONG_AGO))).isInstanceOf(Long.class);
            awaitExpiry("rare");

            assertThat(line.append("rare", record(0, 1, now))).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
            assertThat(line.append("rare", record(1, 0, now))).isInstanceOf(Long.class);
            assertThat(cluster.readAll("rare")).hasSize(2);
        }
    }

    /** The client's own id is too young to be forgotten, so it is given an old one. */
    @Test
    void javasProducerCarriesOnAfterItsNameIsGone() throws Exception {
        cluster.create("seldom", 1);
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            producer.send(new ProducerRecord<>("started", "it has an id now")).get();
            setProducerId(producer, 7);
            producer.send(new ProducerRecord<>("seldom", 0, LONG_AGO, null, "before"))
                    .get();
            assertThat(orderedUnder("kafka/0/7/seldom/0")).isOne();
            awaitExpiry("seldom");

            producer.send(new ProducerRecord<>("seldom", "after")).get();
        }
        assertThat(cluster.values("seldom")).containsExactly("before", "after");
    }

    /** To a listener, a request that it reads after a long pause is the same as one that arrives late. */
    @Test
    void aFirstBatchThatIsReadAfterItsProducerHasExpiredIsNotRepeated() throws Exception {
        cluster.create("stale", 1);
        try (Line paused = new Line(cluster.port(1))) {
            try (Line other = new Line(cluster.port(1))) {
                assertThat(other.append("stale", record(0, 0, LONG_AGO))).isInstanceOf(Long.class);
            }
            awaitExpiry("stale");

            paused.send(Line.produce("stale", record(0, 0, LONG_AGO)), 9);
            paused.send(Line.produce("stale", record(0, 1, LONG_AGO)), 9);

            assertThat(paused.outcome()).isEqualTo(Errors.PRODUCER_FENCED);
            assertThat(paused.outcome()).isEqualTo(Errors.PRODUCER_FENCED);
            assertThat(cluster.readAll("stale")).hasSize(1);
        }
    }

    @Test
    void aFirstBatchThatOnlyLooksStaleIsPublished() throws Exception {
        cluster.create("doubted", 1);
        try (Line line = new Line(cluster.port(1))) {
            assertThat(line.append("doubted", record(0, 1, LONG_AGO))).isNotInstanceOf(Long.class);
            // The gap is noted with the name, and goes with it.
            do {
                Thread.sleep(2_000);
            } while (hasNote("kafka/0/7/doubted/0"));

            Object outcome = line.append("doubted", record(0, 0, System.currentTimeMillis()));

            assertThat(outcome).isEqualTo(0L);
            assertThat(cluster.readAll("doubted")).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {LONG_AGO, RecordBatch.NO_TIMESTAMP, Long.MAX_VALUE / 2})
    void aRetryThatOutlivesItsProducersNameEndsTheProducerAndIsNotRepeated(long timestamp) throws Exception {
        String topic = "ancient" + timestamp;
        cluster.create(topic, 1);
        try (Line line = new Line(cluster.port(1))) {
            assertThat(line.append(topic, record(0, 0, timestamp))).isInstanceOf(Long.class);
            assertThat(line.append(topic, record(0, 1, timestamp))).isInstanceOf(Long.class);
        }
        awaitExpiry(topic);

        try (Line line = new Line(cluster.port(1))) {
            // A new batch that overtakes the retries opens the name again.
            assertThat(line.append(topic, record(0, 2, System.currentTimeMillis())))
                    .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
            for (int retry = 0; retry < 6; retry++) {
                assertThat(line.append(topic, record(0, retry % 2, timestamp))).isEqualTo(Errors.PRODUCER_FENCED);
            }
        }
        assertThat(cluster.readAll(topic)).hasSize(2);
    }

    @Test
    void aProducerIsRememberedUntilItsLatestTimestampIsOld() throws Exception {
        cluster.create("early", 1);
        cluster.create("witness", 1);
        long nextWeek = System.currentTimeMillis() + Duration.ofDays(7).toMillis();
        List<MemoryRecords> batches = List.of(record(0, 0, LONG_AGO), record(0, 1, nextWeek), record(0, 2, LONG_AGO));
        List<Object> offsets = new ArrayList<>();
        for (MemoryRecords batch : batches) {
            try (Line line = new Line(cluster.port(1))) {
                offsets.add(line.append("early", batch));
            }
        }
        try (Line line = new Line(cluster.port(1))) {
            line.append("witness", record(0, 0, LONG_AGO));
            awaitExpiry("witness");

            for (int i = 0; i < batches.size(); i++) {
                assertThat(line.append("early", batches.get(i))).isEqualTo(offsets.get(i));
            }
        }
        assertThat(offsets).containsExactly(0L, 1L, 2L);
        assertThat(cluster.readAll("early")).hasSameSizeAs(offsets);
    }

    @Test
    void onlyKafkasUnusedGroupsExpireAndThoseWithNoOffsetsFirst() throws Exception {
        TopicPartition partition = cluster.create("swept", 1).get(0);
        Groups groups = cluster.weft.groups();
        Map<TopicPartition, OffsetAndMetadata> offsets = Map.of(partition, new OffsetAndMetadata(0));
        groups.commitOffsets("own", 1, Map.of("swept/0", new GroupInfo.Offset(0, "")));
        try (KafkaConsumer<String, String> member = cluster.consumer("group.id=member", "enable.auto.commit=false");
                KafkaConsumer<String, String> busy = cluster.consumer("group.id=busy");
                KafkaConsumer<String, String> left = cluster.consumer("group.id=left");
                Admin admin = cluster.admin()) {
            join(member, "swept");
            String memberId = member.groupMetadata().memberId();
            try (KafkaConsumer<String, String> console =
                    cluster.consumer("group.id=console", "enable.auto.commit=false")) {
                join(console, "swept");
            }
            busy.commitSync(Map.of(partition, new OffsetAndMetadata(0, "kept")));
            admin.describeConsumerGroups(List.of("own")).all().get();
            long usedNs = System.nanoTime();
            left.commitSync(offsets);

            awaitGone("console", () -> member.poll(Duration.ofMillis(100)));
            assertThat(left.committed(offsets.keySet()).get(partition).offset()).isZero();
            awaitGone("left", () -> {
                member.poll(Duration.ofMillis(100));
                busy.commitSync(Map.of(new TopicPartition("__weft_log", 0), new OffsetAndMetadata(0)));
            });

            assertThat(Duration.ofNanos(System.nanoTime() - usedNs)).isGreaterThan(Duration.ofSeconds(20));
            assertThat(groups.list()).contains("own", "member");
            assertThat(member.groupMetadata().memberId())
                    .as("it never had to join afresh")
                    .isEqualTo(memberId);
            assertThat(busy.committed(offsets.keySet()).get(partition).metadata())
                    .isEqualTo("kept");
            groups.commitOffsets("own", 1, Map.of());
            left.commitSync(offsets);
            assertThat(left.committed(offsets.keySet()).get(partition).offset()).isZero();
        }
    }

    @Test
    void aGroupThatAProgramHasTakenOverFromKafkaDoesNotExpireUnderIt() throws Exception {
        Map<TopicPartition, OffsetAndMetadata> offsets =
                Map.of(cluster.create("taken", 1).get(0), new OffsetAndMetadata(0));
        Groups groups = cluster.weft.groups();
        try (KafkaConsumer<String, String> adopted = cluster.consumer("group.id=adopted")) {
            adopted.commitSync(offsets);
        }
        while (groups.describe("adopted").offsets().get("#idle").offset() < 2) {
            Thread.sleep(20);
        }
        long fence = groups.fenceAsync("adopted").join();
        Map<String, GroupInfo.Offset> own = Map.of("taken/0", new GroupInfo.Offset(5, ""));
        groups.commitOffsets("adopted", fence, own);

        try (KafkaConsumer<String, String> abandoned = cluster.consumer("group.id=abandoned")) {
            abandoned.commitSync(offsets);
        }
        awaitGone("abandoned", () -> LockSupport.parkNanos(100_000_000));

        assertThat(groups.describe("adopted").offsets()).containsAllEntriesOf(own);
        groups.commitOffsets("adopted", fence, own);
    }

    private static void join(KafkaConsumer<String, String> consumer, String topic) {
        consumer.subscribe(List.of(topic));
        while (consumer.assignment().isEmpty()) {
            consumer.poll(Duration.ofMillis(100));
        }
    }

    private static void awaitGone(String group, Runnable meanwhile) {
        while (cluster.weft.groups().list().contains(group)) {
            meanwhile.run();
        }
    }

    @Test
    void aStoppedGroupThatHasLostARecordFollowsItsResetPolicy() throws Exception {
        List<TopicPartition> still = cluster.create("still", 1);
        try (Publisher publisher = cluster.weft.publisher().open();
                KafkaConsumer<String, String> strict = cluster.consumer("group.id=stopped", "auto.offset.reset=none");
                KafkaConsumer<String, String> earliest = cluster.consumer("group.id=stopped")) {
            publisher.publish("still", new byte[0]).join();
            long committed = 1;
            strict.assign(still);
            strict.commitSync(Map.of(still.get(0), new OffsetAndMetadata(committed)));
            long start = publisher.publish("still", new byte[0]).join() + 1;
            publisher.publish("still", new byte[0]).join();
            cluster.weft.admin().trim(start).join();
            assertThat(strict.beginningOffsets(still)).containsValue(2L);

            assertThat(strict.committed(Set.copyOf(still)).get(still.get(0)).offset())
                    .isEqualTo(committed);
            assertThatThrownBy(() -> strict.poll(Duration.ofSeconds(60))).isInstanceOf(OffsetOutOfRangeException.class);
            earliest.assign(still);
            assertThat(earliest.poll(Duration.ofSeconds(60)))
                    .extracting(ConsumerRecord::offset)
                    .containsExactly(2L);
        }
    }

    @Test
    void anIdleConsumerIsToldOfATrimOnlyIfItCostItARecord() throws Exception {
        List<TopicPartition> quiet = cluster.create("quiet", 1);
        try (KafkaConsumer<String, String> idle = cluster.consumer("auto.offset.reset=none");
                Publisher publisher = cluster.weft.publisher().open()) {
            idle.assign(quiet);
            idle.seekToEnd(quiet);
            long before = idle.position(quiet.get(0));
            long start = publisher.publish("busy", new byte[0]).join() + 1;
            assertThat(idle.poll(Duration.ofMillis(200))).isEmpty();
            cluster.weft.admin().trim(start).join();
            long next = publisher.publish("quiet", new byte[0]).join();

            assertThat(idle.poll(Duration.ofSeconds(60)))
                    .extracting(ConsumerRecord::offset)
                    .containsExactly(0L);
            cluster.weft.admin().trim(next + 1).join();
            assertThat(idle.beginningOffsets(quiet)).containsValue(1L);
            idle.seek(quiet.get(0), before);
            assertThatThrownBy(() -> idle.poll(Duration.ofSeconds(60))).isInstanceOf(OffsetOutOfRangeException.class);
        }
    }

    /** Each probe opens the name, which starts its idleness afresh. A name that is gone has no count. */
    private static void awaitExpiry(String topic) throws InterruptedException {
        do {
            Thread.sleep(2_000);
        } while (orderedUnder("kafka/0/7/" + topic + "/0") > 0);
    }

    private static long orderedUnder(String name) {
        try (Publisher probe = cluster.weft.publisher().name(name).term(1).open()) {
            return probe.orderedBefore();
        }
    }

    private static boolean hasNote(String name) {
        try (Publisher probe = cluster.weft.publisher().name(name).term(1).open()) {
            return probe.note().isPresent();
        }
    }

    private static void setProducerId(KafkaProducer<?, ?> producer, long id) throws ReflectiveOperationException {
        Field manager = KafkaProducer.class.getDeclaredField("transactionManager");
        Method set = TransactionManager.class.getDeclaredMethod("setProducerIdAndEpoch", ProducerIdAndEpoch.class);
        AccessibleObject.setAccessible(new AccessibleObject[] {manager, set}, true);
        set.invoke(manager.get(producer), new ProducerIdAndEpoch(id, (short) 0));
    }

    private static MemoryRecords record(int epoch, int sequence, long timestamp) {
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE, 7, (short) epoch, sequence, new SimpleRecord(timestamp, new byte[0]));
    }
}
