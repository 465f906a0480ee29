package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.Groups;
import io.weft.client.Reader;
import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Listeners that are switched, paused, killed and sent nonsense, on three real nodes. */
class KafkaFaultsTest extends OnThreeListeners {
    @Test
    void whatIsSentWithoutAcknowledgementsIsPublishedThoughItsSenderClosesAtOnce() throws Exception {
        cluster.create("hasty", 1);
        List<String> values = IntStream.range(0, 200).mapToObj(i -> "" + i).toList();
        try (Reader reader = cluster.weft.reader().topics("hasty").open()) {
            try (Line line = toLeader("hasty")) {
                for (String value : values) {
                    MemoryRecords one =
                            MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value.getBytes(UTF_8)));
                    line.send(Line.produce("hasty", one).setAcks((short) 0), 9);
                }
            }
            for (int read = 0; read < values.size(); ) {
                int more = reader.poll(Duration.ofSeconds(60)).size();
                assertThat(more).as("after %d", read).isPositive();
                read += more;
            }
        }
        assertThat(cluster.values("hasty")).isEqualTo(values);
    }

    @Test
    void aDeletedGroupStaysFencedAndCanBeUsedAgain() throws Exception {
        TopicPartition partition = cluster.create("again", 1).get(0);
        Groups groups = cluster.weft.groups();
        try (Admin admin = cluster.admin()) {
            admin.alterConsumerGroupOffsets("gone", Map.of(partition, new OffsetAndMetadata(5)))
                    .all()
                    .get();
            long stale = groups.describe("gone").fence();
            admin.deleteConsumerGroups(List.of("gone")).all().get();

            assertThatThrownBy(() -> groups.commitOffsets("gone", stale, Map.of("again/0", new Offset(4, ""))))
                    .isInstanceOfSatisfying(
                            WeftException.class, e -> assertThat(e.code()).isEqualTo(Failure.Code.FENCED));
            assertThat(groups.list()).doesNotContain("gone");
            admin.alterConsumerGroupOffsets("gone", Map.of(partition, new OffsetAndMetadata(1)))
                    .all()
                    .get();
            assertThat(groups.describe("gone").fence()).isGreaterThan(stale);
            assertThat(groups.describe("gone").offsets()).containsEntry("again/0", new Offset(1, ""));
        }
    }

    @Test
    void nobodyCanChangeOrDeleteAnEntryOfTheTableThatRelease3Keeps() {
        Groups groups = cluster.weft.groups();
        String table = "__weft_partitions";
        groups.commitOffsets(table, 1, Map.of("fixed", new Offset(3, "")));
        List<ThrowingCallable> changes = List.of(
                () -> groups.delete(table),
                () -> groups.reset(table, 0),
                () -> groups.commitOffsets(table, Long.MAX_VALUE, Map.of("fixed", new Offset(4, ""))),
                () -> groups.commitOffsets(table, Long.MAX_VALUE, Map.of("fixed", new Offset(-1, ""))));

        for (ThrowingCallable change : changes) {
            assertThatThrownBy(change)
                    .isInstanceOfSatisfying(
                            WeftException.class, e -> assertThat(e.code()).isEqualTo(Failure.Code.DENIED));
        }
        groups.commitOffsets(table, 2, Map.of("later", new Offset(2, "")));
        assertThat(groups.describe(table).offsets())
                .containsEntry("fixed", new Offset(3, ""))
                .containsEntry("later", new Offset(2, ""));
    }

    @Test
    void staleCommitsAreFencedAndAGroupOutlivesItsCoordinator() throws Exception {
        cluster.create("g", 1);
        int first = coordinator(1, 0, "g");
        try (Line old = line(first)) {
            JoinGroupResponseData joined = join(old, "g", "");
            assertThat(commit(old, "g", joined, 5)).isEqualTo(Errors.NONE);
            cluster.nodes.node(first).pause();
            try (Line next = line(coordinator(first % 3 + 1, first, "g"))) {
                old.send(commitOf("g", joined, 1), 8);
                Errors moved = commit(next, "g", joined, 6);
                while (moved == Errors.NOT_COORDINATOR || moved == Errors.COORDINATOR_NOT_AVAILABLE) {
                    moved = commit(next, "g", joined, 6);
                }
                assertThat(moved)
                        .as("the member carries on at the new coordinator")
                        .isEqualTo(Errors.NONE);
                JoinGroupResponseData again = join(next, "g", joined.memberId());
                assertThat(commit(next, "g", again, 9)).isEqualTo(Errors.NONE);
                assertThat(commit(next, "g", joined, 2)).isEqualTo(Errors.ILLEGAL_GENERATION);
                assertThat(commit(next, "g", new JoinGroupResponseData(), 3)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
            } finally {
                cluster.nodes.node(first).resume();
            }

            assertThat(error(old.receive(OffsetCommitResponseData.class))).isNotEqualTo(Errors.NONE);
            assertThat(cluster.weft.groups().describe("g").offsets().get("g/0").offset())
                    .isEqualTo(9);
        }
        cluster.nodes.awaitReady();
    }

    /** A second takeover of the register stands for a coordinator that has come and gone meanwhile. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitOnAnAbandonedConnectionDoesNotUndoALaterOne(boolean elsewhere) throws Exception {
        String topic = cluster.create("undone-" + elsewhere, 1).get(0).topic();
        Groups groups = cluster.weft.groups();
        int node = coordinator(1, 0, topic);
        try (Line old = line(node)) {
            JoinGroupResponseData member = join(old, topic, "");
            assertThat(commit(old, topic, member, 5)).isEqualTo(Errors.NONE);
            if (elsewhere) {
                long fence = groups.fenceAsync(topic).join() + (1L << 40);
                groups.commitOffsets(topic, fence, Map.of(topic + "/0", new GroupInfo.Offset(7, "")));
                assertThat(commit(old, topic, member, 6)).isEqualTo(Errors.NOT_COORDINATOR);
            } else {
                try (Line next = line(node)) {
                    assertThat(commit(next, topic, member, 7)).isEqualTo(Errors.NONE);
                }
            }

            old.send(commitOf(topic, member, 6), 8);

            assertThat(old.isClosedByListener()).isTrue();
            assertThat(groups.describe(topic).offsets().get(topic + "/0").offset())
                    .isEqualTo(7);
            try (Line rewinding = line(node)) {
                assertThat(commit(rewinding, topic, member, 3)).isEqualTo(Errors.NONE);
                assertThat(commit(rewinding, topic, member, 2)).isEqualTo(Errors.NONE);
            }
            assertThat(groups.describe(topic).offsets().get(topic + "/0").offset())
                    .isEqualTo(2);
        }
    }

    @Test
    void nothingIsLostDuplicatedOrReorderedWhenAListenerIsKilledUnderLoad() throws Exception {
        List<TopicPartition> partitions = cluster.create("load", 6);
        List<Future<RecordMetadata>> sent = new ArrayList<>();
        List<ConsumerRecord<String, String>> read = new ArrayList<>();
        try (KafkaProducer<String, String> producer = cluster.producer("batch.size=200", "linger.ms=0");
                KafkaConsumer<String, String> consumer = cluster.consumer()) {
            consumer.assign(partitions);
            for (int i = 0; i < 6000; i++) {
                sent.add(producer.send(new ProducerRecord<>("load", i % 6, null, "" + i)));
                if (i % 500 == 499) {
                    sent.get(i - 250).get();
                    consumer.poll(Duration.ZERO).forEach(read::add);
                }
                if (i == 2750) {
                    cluster.nodes.node(2).kill();
                }
            }
            producer.flush();
            while (read.size() < sent.size()) {
                consumer.poll(Duration.ofMillis(100)).forEach(read::add);
            }
        } finally {
            cluster.nodes.up();
        }

        assertThat(cluster.readAll("load")).hasSameSizeAs(sent);
        int[] expected = IntStream.range(0, 6).toArray();
        for (ConsumerRecord<String, String> record : read) {
            assertThat(record.value()).isEqualTo("" + expected[record.partition()]);
            assertThat(record.offset())
                    .isEqualTo(sent.get(expected[record.partition()]).get().offset());
            expected[record.partition()] += 6;
        }
    }

    @Test
    void listenersThatCreateOneTopicAtOnceAgreeOnItsPartitions() throws Exception {
        List<Line> lines = List.of(line(1), line(2), line(3));
        for (int i = 0; i < 3; i++) {
            CreateTopicsRequestData request = new CreateTopicsRequestData();
            request.topics()
                    .add(new CreatableTopic()
                            .setName("raced")
                            .setNumPartitions(i + 2)
                            .setReplicationFactor((short) -1));
            lines.get(i).send(request, 6);
        }
        List<Integer> created = new ArrayList<>();
        Set<Integer> described = new HashSet<>();
        for (Line line : lines) {
            try (line) {
                CreatableTopicResult result =
                        line.receive(CreateTopicsResponseData.class).topics().find("raced");
                if (result.errorCode() == 0) {
                    created.add(result.numPartitions());
                }
                MetadataRequestData request =
                        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("raced")));
                described.add(line.call(request, 9, MetadataResponseData.class)
                        .topics()
                        .find("raced")
                        .partitions()
                        .size());
            }
        }
        assertThat(created).hasSize(1).containsExactlyElementsOf(described);
    }

    @Test
    void badBatchesAreRefusedAndMalformedRequestsCloseOnlyTheirConnection() throws Exception {
        cluster.create("guarded", 1);
        try (Line good = toLeader("guarded")) {
            Random random = new Random(1);
            for (int i = 0; i < 40; i++) {
                try (Line bad = toLeader("guarded")) {
                    byte[] body = new byte[9];
                    random.nextBytes(body);
                    bad.sendFrame(ByteBuffer.wrap(body)
                            .putShort((short) i)
                            .putShort((short) 3)
                            .array());
                    assertThat(bad.isClosedByListener()).isTrue();
                }
            }
            for (int size : new int[] {-1, 0, Integer.MAX_VALUE}) {
                try (Line bad = toLeader("guarded")) {
                    bad.sendBytes(ByteBuffer.allocate(4).putInt(size).array());
                    assertThat(bad.isClosedByListener()).isTrue();
                }
            }
            MemoryRecords damaged = batch(-1, -1, -1);
            damaged.buffer().put(damaged.sizeInBytes() - 2, (byte) 'x');
            assertThat(good.append("guarded", damaged)).isEqualTo(Errors.CORRUPT_MESSAGE);
            for (String codec : List.of("gzip", "snappy", "lz4", "zstd")) {
                MemoryRecords bomb =
                        MemoryRecords.withRecords(Compression.of(codec).build(), new SimpleRecord(new byte[20 << 20]));
                assertThat(good.append("guarded", bomb)).isEqualTo(Errors.MESSAGE_TOO_LARGE);
            }
            assertThat(good.append("absent", batch(-1, -1, -1))).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
            FetchPartition beyond = new FetchPartition().setFetchOffset(1L << 40);
            FetchRequestData fetch = new FetchRequestData()
                    .setTopics(List.of(new FetchTopic().setTopic("guarded").setPartitions(List.of(beyond))));
            assertThat(good.call(fetch, 12, FetchResponseData.class)
                            .responses()
                            .get(0)
                            .partitions()
                            .get(0)
                            .errorCode())
                    .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());

            assertThat(good.append("guarded", batch(-1, -1, -1))).isInstanceOf(Long.class);
            assertThat(cluster.readAll("guarded")).hasSize(2);
        }
    }
}
