package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Lag;
import io.weft.client.Publisher;
import io.weft.testing.process.Cli;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;

/** Each partition has bounds of its own, whatever happens to the other topics of the log. */
class KafkaBoundsTest extends OnThreeListeners {
    private static final Map<TopicPartition, Long> PUBLISHED = new ConcurrentHashMap<>();

    @Test
    void aGroupOnAQuietPartitionSkipsNothingWhenATrimPassesItsOffset() throws Exception {
        TopicPartition quiet = cluster.create("quiet", 3).get(1);
        long first = publish(quiet, "c1");
        try (KafkaConsumer<String, String> consumer = cluster.consumer("group.id=quiet")) {
            consumer.commitSync(Map.of(quiet, new OffsetAndMetadata(first + 1)));
        }
        publish(new TopicPartition("quiet", 0), "its neighbour's");
        trim(publishOthers());
        publish(quiet, "c2");
        publish(quiet, "c3");

        try (KafkaConsumer<String, String> consumer = cluster.consumer("group.id=quiet", "auto.offset.reset=latest")) {
            consumer.assign(List.of(quiet));
            assertThat(drain(consumer, quiet)).containsExactly("c2", "c3");
        }
    }

    @Test
    void anOffsetIsOutOfRangeOnlyIfItsPartitionLostARecordAtOrAfterIt() throws Exception {
        List<TopicPartition> partitions = cluster.create("trimmed", 2);
        TopicPartition partition = partitions.get(0);
        publish(partition, "lost");
        long lost = publish(partition, "lost too");
        long start = publishOthers();
        publish(partition, "kept");
        trim(start);

        try (KafkaConsumer<String, String> consumer = cluster.consumer("auto.offset.reset=none")) {
            assertThat(consumer.beginningOffsets(partitions))
                    .isEqualTo(Map.of(partition, lost + 1, partitions.get(1), 0L));
            consumer.assign(List.of(partition));
            consumer.seek(partition, lost);
            assertThatThrownBy(() -> drain(consumer, partition)).isInstanceOf(OffsetOutOfRangeException.class);
            consumer.seek(partition, lost + 1);
            assertThat(drain(consumer, partition)).containsExactly("kept");
        }
    }

    /** The gaps between its records differ. */
    @Test
    void aBusyPartitionIsOutOfRangeExactlyUpToItsLastTrimmedRecord() throws Exception {
        TopicPartition partition = cluster.create("busy", 2).get(0);
        List<CompletableFuture<Long>> positions = new ArrayList<>();
        try (Publisher publisher = cluster.weft.publisher().open()) {
            for (int i = 0; i < 20_000; i++) {
                positions.add(publisher.publish("busy", 0, 0, null, List.of(), new byte[1]));
                IntStream.range(0, i % 2 == 0 ? 1 : 6).forEach(other -> publisher.publish("others", new byte[1]));
            }
        }
        for (int last : List.of(1000, 3001, 5002)) {
            trim(positions.get(last + 1).join());
            assertThat(fetch(partition, last).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
            try (Line line = line(1)) {
                assertThat(fetch(line, partition, last + 1, 1).errorCode()).isEqualTo(Errors.NONE.code());
            }
        }
    }

    /** The name returns with fewer partitions, so that a listener which kept the old number would misplace records. */
    @Test
    void aDeletedTopicFreesItsEntryAndItsOldConsumersAreTold() throws Exception {
        TopicPartition partition = cluster.create("returns", 3).get(1);
        cluster.create("unused", 4096);
        long unread = publish(partition, "never read");
        for (int node = 1; node <= 3; node++) {
            leader(node, 3, "returns");
        }
        Cli weft = Cli.at(cluster.nodes.node(1).address());
        weft.run("topics delete returns").expect(1);
        trim(publishOthers());
        assertThat(weft.run("topics delete returns unused").expect(0).lines()).containsExactly("returns", "unused");
        assertThat(cluster.weft.topics()).doesNotContain("returns", "unused");
        assertThat(cluster.weft.log().topicTotalsAsync().join()).doesNotContainKeys("returns", "unused");

        cluster.create("returns", 2);
        publish(new TopicPartition("returns", 3), "new");
        TopicPartition unharmed = new TopicPartition("returns", 0);
        publish(unharmed, "kept");
        PartitionData answer = fetch(unharmed, 0);
        assertThat(List.of(answer.logStartOffset(), answer.highWatermark())).containsExactly(0L, 1L);
        assertThat(((MemoryRecords) answer.records()).records())
                .extracting(record -> record.offset())
                .containsExactly(0L);
        for (int node = 1; node <= 3; node++) {
            assertThat(metadata(node, 3, List.of(new MetadataRequestTopic().setName("returns")))
                            .topics()
                            .find("returns")
                            .partitions())
                    .hasSize(2);
        }
        try (KafkaConsumer<String, String> strict = cluster.consumer("auto.offset.reset=none");
                KafkaConsumer<String, String> rewinding = cluster.consumer("auto.offset.reset=earliest");
                KafkaConsumer<String, String> caughtUp = cluster.consumer("auto.offset.reset=none")) {
            for (KafkaConsumer<String, String> consumer : List.of(strict, rewinding, caughtUp)) {
                consumer.assign(List.of(partition));
                consumer.seek(partition, consumer == caughtUp ? unread + 1 : unread);
            }
            assertThatThrownBy(() -> drain(strict, partition)).isInstanceOf(OffsetOutOfRangeException.class);
            assertThat(drain(rewinding, partition)).containsExactly("new");
            assertThat(drain(caughtUp, partition)).containsExactly("new");
        }
    }

    @Test
    void aDeletedTopicsOldConsumerIsToldWhatItLost() throws Exception {
        TopicPartition partition = cluster.create("reborn", 2).get(1);
        long unread = publish(partition, "never read");
        trim(publishOthers());
        assertThat(fetch(partition, unread).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
        Cli.at(cluster.nodes.node(1).address()).run("topics delete reborn").expect(0);
        cluster.create("reborn", 2);
        publish(partition, "new");

        try (KafkaConsumer<String, String> strict = cluster.consumer("auto.offset.reset=none")) {
            strict.assign(List.of(partition));
            strict.seek(partition, unread);
            assertThatThrownBy(() -> drain(strict, partition)).isInstanceOf(OffsetOutOfRangeException.class);
        }
    }

    @Test
    void aTopicWithMostOfThePositionsAndFewOfTheBytesIsReadAlone() throws Exception {
        TopicPartition partition = cluster.create("tiny", 1).get(0);
        try (Publisher publisher = cluster.weft.publisher().open()) {
            for (int round = 0; round < 200; round++) {
                IntStream.range(0, 500).forEach(i -> publisher.publish("tiny", new byte[1]));
                publisher.flush();
                publisher.publish("bulky", new byte[500_000]).join();
            }
        }
        double before = cluster.metric("weft_store_served_bytes_total");
        assertThat(cluster.fetchAll(List.of(partition))).hasSize(100_000);
        assertThat(cluster.metric("weft_store_served_bytes_total") - before).isBetween(1.0, 0.4 * 200 * 500_000);
    }

    @Test
    void theLatestOffsetIsOnePastTheLastRecordAndNothingElseIsSent() throws Exception {
        List<TopicPartition> partitions = cluster.create("ends", 2);
        TopicPartition partition = partitions.get(0);
        long last = publish(partition, "last");
        publishOthers();

        try (KafkaConsumer<String, String> consumer = cluster.consumer()) {
            assertThat(consumer.endOffsets(partitions)).isEqualTo(Map.of(partition, last + 1, partitions.get(1), 0L));
        }
        PartitionData whole = fetch(partition, last);
        assertThat(((MemoryRecords) whole.records()).batches()).hasSize(1).noneMatch(RecordBatch::isControlBatch);
        assertThat(whole.highWatermark()).isEqualTo(last + 1);
        PartitionData caughtUp = fetch(partition, last + 1);
        assertThat(caughtUp.records().sizeInBytes()).isZero();
        assertThat(caughtUp.highWatermark()).isEqualTo(last + 1);
    }

    /** An error for one partition ends a fetch before it has as many bytes as it asks for. */
    @Test
    void aFetchThatIsCutShortHasTheExactWatermark() throws Exception {
        TopicPartition partition = cluster.create("cut-short", 1).get(0);
        long read = publish(partition, "read");
        publishOthers();
        long unread = publish(partition, "unread");
        publishOthers();

        try (Line line = line(1)) {
            assertThat(fetchBesideAnError(line, partition, unread + 1).highWatermark())
                    .isEqualTo(unread + 1);
            assertThat(fetchBesideAnError(line, partition, read + 1).highWatermark())
                    .isEqualTo(unread + 1);
            assertThat(fetch(line, partition, unread + 1, 1 << 20).highWatermark())
                    .isEqualTo(unread + 1);
        }
    }

    @Test
    void aPartitionIsLookedUpOnceInARequest() throws Exception {
        publish(cluster.create("repeated", 1).get(0), "one");
        FetchTopic fetched = new FetchTopic()
                .setTopic("repeated")
                .setPartitions(List.of(new FetchPartition(), new FetchPartition()));
        ListOffsetsTopic listed = new ListOffsetsTopic()
                .setName("repeated")
                .setPartitions(List.of(new ListOffsetsPartition(), new ListOffsetsPartition()));

        try (Line line = line(1)) {
            assertThat(line.call(new FetchRequestData().setTopics(List.of(fetched)), 11, FetchResponseData.class)
                            .responses()
                            .get(0)
                            .partitions())
                    .extracting(answer -> Errors.forCode(answer.errorCode()))
                    .containsExactly(Errors.NONE, Errors.INVALID_REQUEST);
            assertThat(line.call(
                                    new ListOffsetsRequestData().setTopics(List.of(listed)),
                                    7,
                                    ListOffsetsResponseData.class)
                            .topics()
                            .get(0)
                            .partitions())
                    .extracting(answer -> Errors.forCode(answer.errorCode()))
                    .containsExactly(Errors.NONE, Errors.INVALID_REQUEST);
        }
    }

    /** Each fetch takes one record. */
    @Test
    void aReplaySeesWhatIsAcknowledgedMeanwhileAndASeekHearsOfATrimAtOnce() throws Exception {
        TopicPartition partition = cluster.create("replayed", 1).get(0);
        List<Long> offsets = new ArrayList<>();
        IntStream.range(0, 5).forEach(i -> offsets.add(publish(partition, "x".repeat(2000))));
        try (Line line = line(1)) {
            for (int read = 0; read < 20; read++) {
                PartitionData answer =
                        fetch(line, partition, read == 0 ? offsets.get(0) : offsets.get(read - 1) + 1, 1);
                assertThat(((MemoryRecords) answer.records()).records())
                        .extracting(record -> record.offset())
                        .containsExactly(offsets.get(read));
                assertThat(answer.highWatermark()).isEqualTo(offsets.size());
                if (offsets.size() - read == 2) {
                    offsets.add(publish(partition, "x".repeat(2000)));
                }
            }
            fetch(line, partition, offsets.get(0), 1);
            trim(cluster.readAll("replayed").get(10).position());
            assertThat(fetch(line, partition, offsets.get(0), 1).errorCode())
                    .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
        }
    }

    @Test
    void aGroupsLagCountsItsOwnRecords() throws Exception {
        List<TopicPartition> partitions = cluster.create("lagging", 2);
        long first = publish(partitions.get(0), "read");
        long other = publish(partitions.get(1), "read too");
        publishOthers();
        publish(partitions.get(0), "unread");
        publishOthers();
        try (KafkaConsumer<String, String> consumer = cluster.consumer("group.id=lagging")) {
            consumer.commitSync(Map.of(
                    partitions.get(0),
                    new OffsetAndMetadata(first + 1),
                    partitions.get(1),
                    new OffsetAndMetadata(other + 1)));
        }

        assertThat(cluster.weft.groups().lag("lagging"))
                .hasValue(new Lag(1, true, Map.of("lagging/0", 1L, "lagging/1", 0L)));
        Cli weft = Cli.at(cluster.nodes.node(1).address());
        assertThat(weft.run("groups list").expect(0).out()).containsPattern("lagging +offsets +0 +- +1 +0 +lagging");
        assertThat(weft.run("admin trim --dry-run", cluster.weft.log().bounds().end())
                        .expect(0)
                        .err())
                .contains("Group lagging would lose 1 unread");
        assertThat(weft.run("topics --rates").expect(0).out()).containsPattern("lagging +0 +3");
    }

    /** Returns the number of records that it has published there before. */
    private static long publish(TopicPartition partition, String value) {
        try (Publisher publisher = cluster.weft.publisher().open()) {
            publisher
                    .publish(partition.topic(), partition.partition(), 0, null, List.of(), value.getBytes(UTF_8))
                    .join();
        }
        return PUBLISHED.merge(partition, 1L, Long::sum) - 1;
    }

    /** Returns the log's end. */
    private static long publishOthers() {
        try (Publisher publisher = cluster.weft.publisher().open()) {
            IntStream.range(0, 5000).forEach(i -> publisher.publish("others", new byte[10]));
        }
        return cluster.weft.log().bounds().end();
    }

    private static void trim(long position) {
        assertThat(cluster.weft.admin().trim(position).join()).isEqualTo(position);
    }

    private static List<String> drain(KafkaConsumer<String, String> consumer, TopicPartition partition) {
        List<String> values = new ArrayList<>();
        long end = consumer.endOffsets(List.of(partition)).get(partition);
        while (consumer.position(partition) < end) {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
        }
        return values;
    }

    private static PartitionData fetch(TopicPartition partition, long offset) throws IOException {
        try (Line line = line(1)) {
            // No fetch has this many bytes, so each looks as far as the log's end.
            return fetch(line, partition, offset, 1 << 20);
        }
    }

    private static PartitionData fetchBesideAnError(Line line, TopicPartition partition, long offset)
            throws IOException {
        FetchPartition wanted =
                new FetchPartition().setPartition(partition.partition()).setFetchOffset(offset);
        return fetch(line, partition.topic(), List.of(wanted, new FetchPartition().setPartition(1_000)), 1 << 20);
    }

    private static PartitionData fetch(Line line, TopicPartition partition, long offset, int bytes) throws IOException {
        FetchPartition wanted =
                new FetchPartition().setPartition(partition.partition()).setFetchOffset(offset);
        return fetch(line, partition.topic(), List.of(wanted), bytes);
    }

    /** Returns the answer for the first partition. */
    private static PartitionData fetch(Line line, String name, List<FetchPartition> wanted, int bytes)
            throws IOException {
        wanted.forEach(partition -> partition.setPartitionMaxBytes(bytes));
        FetchTopic topic = new FetchTopic().setTopic(name).setPartitions(wanted);
        FetchRequestData request = new FetchRequestData()
                .setTopics(List.of(topic))
                .setMinBytes(bytes)
                .setMaxWaitMs(1500);
        return line.call(request, 11, FetchResponseData.class)
                .responses()
                .get(0)
                .partitions()
                .get(0);
    }
}
