package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Message;
import io.weft.client.WeftException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a listener refuses, with which code, and what it must not refuse. */
class KafkaRefusalsTest extends OnThreeListeners {
    @Test
    void librdkafkaHearsOfAGapIfItsNameCannotHaveExpired() throws Exception {
        cluster.create("skipped", 1);
        try (Line line = line(1)) {
            line.call(
                    new ApiVersionsRequestData()
                            .setClientSoftwareName("librdkafka")
                            .setClientSoftwareVersion("2"),
                    3,
                    ApiVersionsResponseData.class);
            long id = newProducer(line);

            assertThat(line.append("skipped", batch(id, 0, 2))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
            assertThat(line.append("skipped", batch(id, 1, 0))).isInstanceOf(Long.class);
            assertThat(line.append("skipped", batch(id, 2, 6))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        }
    }

    @Test
    void aHeaderWhoseNameIsNotUtf8IsRefused() throws Exception {
        cluster.create("latin", 1);
        Header[] headers = {new RecordHeader("ö", null)};
        MemoryRecords records =
                MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0L, null, new byte[1], headers));
        try (Line line = toLeader("latin")) {
            assertThat(line.append("latin", records)).isInstanceOf(Long.class);
            ByteBuffer bytes = records.buffer();
            bytes.put(bytes.limit() - 3, (byte) 0xF6);
            CRC32C checksum = new CRC32C();
            checksum.update(bytes.duplicate().position(DefaultRecordBatch.CRC_OFFSET + Integer.BYTES));
            bytes.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue());

            assertThat(line.append("latin", records)).isEqualTo(Errors.INVALID_RECORD);
        }
        assertThat(cluster.readAll("latin")).hasSize(1);
    }

    @Test
    void aPartitionsNameCannotBeDeleted() {
        assertThatThrownBy(() -> cluster.weft.deletePublisherName("__weft_kafka/any/0"))
                .isInstanceOf(WeftException.class)
                .hasMessageContaining("Weft's own");
    }

    @Test
    void anIdempotentProducersNameCannotBeDeleted() throws Exception {
        cluster.create("named", 1);
        try (Line line = line(1)) {
            long id = newProducer(line);
            appendSurely(line, "named", batch(id, 0, 0));

            assertThatThrownBy(() -> cluster.weft.deletePublisherName("kafka/0/" + id + "/named/0"))
                    .isInstanceOf(WeftException.class);
        }
    }

    @Test
    void aRequestThatTheNetworkHeldDoesNotLandAfterALaterRecord() throws Exception {
        cluster.create("held", 1);
        try (Line old = toLeader("held")) {
            old.append("held", plain("0"));
            try (Line fresh = toLeader("held")) {
                fresh.append("held", plain("1"));
                fresh.append("held", plain("2"));
            }
            old.append("held", plain("1"));
        }
        assertThat(cluster.values("held")).containsExactly("0", "1", "2");
    }

    @Test
    @ExpectedToFail("kafka/held-request-lands-after-later-record")
    void aHeldRequestThatWasNotSentAgainDoesNotLandAfterALaterRecord() throws Exception {
        cluster.create("dropped", 1);
        try (Line old = toLeader("dropped")) {
            old.append("dropped", plain("0", 1_000));
            Thread.sleep(600); // The client's timeout.
            try (Line fresh = toLeader("dropped")) {
                fresh.append("dropped", plain("2", 1_002));
            }

            assertThat(old.append("dropped", plain("1", 1_001))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        }
        assertThat(cluster.values("dropped")).containsExactly("0", "2");
    }

    @Test
    void aRequestThatIsHeldWhileManyProducersComeDoesNotLand() throws Exception {
        cluster.create("crowded", 1);
        try (Line old = toLeader("crowded")) {
            old.append("crowded", plain("0"));
            for (int value = 1; value <= 17; value++) {
                try (Line fresh = toLeader("crowded")) {
                    fresh.append("crowded", plain("" + value));
                }
            }

            assertThat(old.append("crowded", plain("1"))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        }
    }

    @Test
    void producersThatShareAHostAndAClientIdDoNotDisturbEachOther() throws Exception {
        cluster.create("shared", 1);
        try (Line one = toLeader("shared")) {
            assertThat(one.append("shared", plain("tick", 1_000))).isInstanceOf(Long.class);
            Thread.sleep(600);
            try (Line two = toLeader("shared")) {
                for (long timeMs = 1_001; timeMs < 1_010; timeMs++) {
                    assertThat((timeMs % 2 == 0 ? one : two).append("shared", plain("tick", timeMs)))
                            .isInstanceOf(Long.class);
                }
            }
        }
    }

    @Test
    void anIdleProducerWithOldTimestampsIsNotRefusedForANeighbour() throws Exception {
        cluster.create("neighbours", 1);
        try (Line steady = toLeader("neighbours")) {
            steady.append("neighbours", plain("event", 1_000));
            Thread.sleep(600);
            try (Line brief = toLeader("neighbours")) {
                brief.append("neighbours", plain("now", 9_000));
            }

            assertThat(steady.append("neighbours", plain("event", 1_001))).isInstanceOf(Long.class);
        }
    }

    @Test
    void aKeyHasOneSlotInWhicheverPartitionItsProducerPutsIt() throws Exception {
        cluster.create("keyed", 2);
        byte[] key = "key".getBytes(UTF_8);
        try (Line line = line(1)) {
            long id = newProducer(line);
            for (int partition = 0; partition < 2; partition++) {
                ProduceRequestData request = Line.produce(
                        "keyed",
                        MemoryRecords.withIdempotentRecords(
                                Compression.NONE, id, (short) 0, 0, new SimpleRecord(key, key)));
                request.topicData().iterator().next().partitionData().get(0).setIndex(partition);
                line.send(request, 9);
                assertThat(line.outcome()).isInstanceOf(Long.class);
            }
        }
        assertThat(cluster.readAll("keyed")).hasSize(2).allMatch(message -> message.slot() == Message.slotOf(key));
    }

    @Test
    void aKeyStaysInThePartitionThatItsProducerChose() throws Exception {
        List<TopicPartition> partitions = cluster.create("chosen", 4);
        List<Long> offsets = new ArrayList<>();
        String key = "k".repeat(20_000);
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            for (int partition = 0; partition < 4; partition++) {
                offsets.add(producer.send(new ProducerRecord<>("chosen", partition, key, "" + partition))
                        .get()
                        .offset());
            }
        }

        assertThat(cluster.fetchAll(partitions))
                .hasSize(4)
                .allMatch(record -> record.key().equals(key) && record.value().equals("" + record.partition()));
        try (KafkaConsumer<String, String> consumer = cluster.consumer()) {
            List<Long> ends = offsets.stream().map(offset -> offset + 1).toList();
            while (!partitions.stream()
                    .map(consumer.endOffsets(partitions)::get)
                    .toList()
                    .equals(ends)) {
                Thread.sleep(20); // Latest offsets are upper bounds until the summaries have the records.
            }
        }
    }

    @Test
    void aGroupCommitsNineThousandPartitions() throws Exception {
        List<OffsetCommitRequestTopic> topics = new ArrayList<>();
        for (int i = 0; i < 9; i++) {
            String topic = "w".repeat(55) + i;
            cluster.create(topic, 1_000);
            topics.add(new OffsetCommitRequestTopic()
                    .setName(topic)
                    .setPartitions(IntStream.range(0, 1_000)
                            .mapToObj(index -> new OffsetCommitRequestPartition().setPartitionIndex(index))
                            .toList()));
        }
        try (Line line = line(coordinator(coordinator(1, 0, "wide"), 0, "wide"))) {
            OffsetCommitRequestData request =
                    new OffsetCommitRequestData().setGroupId("wide").setTopics(topics);

            assertThat(error(line.call(request, 8, OffsetCommitResponseData.class)))
                    .isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aGroupOfWeftsReadersTakesNoKafkaConsumerUntilItIsDeleted() throws Exception {
        cluster.create("native", 1);
        cluster.weft.groups().reset("native", 0);
        try (Line line = line(coordinator(coordinator(1, 0, "native"), 0, "native"));
                Admin admin = cluster.admin()) {
            assertThat(commit(line, "native", new JoinGroupResponseData(), 0)).isEqualTo(Errors.INVALID_GROUP_ID);
            assertThat(cluster.weft.groups().describe("native").offsets()).isEmpty();

            admin.deleteConsumerGroups(List.of("native")).all().get();
            assertThat(cluster.weft.groups().list()).doesNotContain("native");
            assertThat(join(line, "native", "").errorCode()).isZero();
        }
    }

    /** kafkajs takes a sequence number back when its request fails, and then gives it to other records. */
    @Test
    void otherRecordsUnderAUsedSequenceNumberAreNotAcknowledgedAsARetry() throws Exception {
        cluster.create("reused", 1);
        try (Line line = line(1)) {
            long id = newProducer(line);
            for (String value : List.of("first", "second")) {
                MemoryRecords records = MemoryRecords.withIdempotentRecords(
                        Compression.NONE, id, (short) 0, 0, new SimpleRecord(value.getBytes(UTF_8)));
                boolean acknowledged = line.append("reused", records) instanceof Long;

                assertThat(cluster.values("reused").contains(value)).isEqualTo(acknowledged);
            }
        }
    }

    private static MemoryRecords plain(String value) {
        return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value.getBytes(UTF_8)));
    }

    private static MemoryRecords plain(String value, long timestampMs) {
        return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestampMs, value.getBytes(UTF_8)));
    }
}
