package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.protocol.batch.Header;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Requests of a legal size that consist of very many small things, for a node of 1 GiB. */
@Timeout(180)
@Isolated
class KafkaWideRequestsTest {
    private static final String TOPIC = "t";

    private KafkaCluster cluster;
    private Line line;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        cluster = new KafkaCluster(folder, 1, new Layout().jvmOption(1, "-XX:MaxRAM=1g"));
        cluster.create(TOPIC, 1);
        line = new Line(cluster.port(1));
    }

    @AfterEach
    void othersAreStillServed() throws IOException {
        try (KafkaCluster closing = cluster;
                Line other = new Line(closing.port(1))) {
            line.close();
            assertThat(other.append(TOPIC, withHeaders(1))).isInstanceOf(Long.class);
        }
    }

    @Test
    void aRecordWithMillionsOfHeadersIsTooLarge() throws IOException {
        assertThat(line.append(TOPIC, withHeaders(7_000_000))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    }

    @Test
    void aRecordWithAsManyHeadersAsFitIsStoredAndFetched() throws IOException {
        assertThat(line.append(TOPIC, withHeaders(800_000))).isEqualTo(0L);

        assertThat(cluster.fetchAll(List.of(new TopicPartition(TOPIC, 0)))
                        .get(0)
                        .headers()
                        .toArray())
                .hasSize(800_000);
    }

    @Test
    void headersKeepTheirOrderBothWays() throws IOException {
        List<Header> headers = IntStream.range(0, 50)
                .mapToObj(i -> new Header("h" + i, i % 3 == 0 ? null : new byte[i]))
                .toList();
        RecordHeader[] sent = headers.stream()
                .map(header -> new RecordHeader(header.name(), header.value()))
                .toArray(RecordHeader[]::new);
        line.append(TOPIC, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, null, new byte[1], sent)));

        assertThat(cluster.readAll(TOPIC).get(0).headers()).isEqualTo(headers);
        assertThat(cluster.fetchAll(List.of(new TopicPartition(TOPIC, 0)))
                        .get(0)
                        .headers())
                .map(header -> new Header(header.key(), header.value()))
                .isEqualTo(headers);
    }

    @Test
    void settingsAreDescribedOnceHoweverOftenTheyAreAskedFor() throws IOException {
        assertThat(line.call(describe(10_000), 1, DescribeConfigsResponseData.class)
                        .results())
                .hasSize(1);

        line.send(describe(500_000), 1);
        assertThat(line.isClosedByListener()).isTrue();
    }

    @Test
    void aNoteIsSentOnceHoweverOftenItIsAskedFor() throws Exception {
        try (Admin admin = cluster.admin()) {
            OffsetAndMetadata noted = new OffsetAndMetadata(0, "n".repeat(4_000));
            admin.alterConsumerGroupOffsets("g", Map.of(new TopicPartition(TOPIC, 0), noted))
                    .all()
                    .get();
        }
        OffsetFetchRequestTopic topic =
                new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(Collections.nCopies(10_000, 0));
        OffsetFetchRequestData request =
                new OffsetFetchRequestData().setGroupId("g").setTopics(Collections.nCopies(20, topic));

        assertThat(line.call(request, 5, OffsetFetchResponseData.class).topics())
                .flatMap(OffsetFetchResponseData.OffsetFetchResponseTopic::partitions)
                .singleElement()
                .satisfies(partition -> assertThat(partition.metadata()).hasSize(4_000));
    }

    @Test
    void lookupsOfOffsetsTakeTurns() throws Exception {
        OffsetAndMetadata noted = new OffsetAndMetadata(0, "n".repeat(4_000));
        try (Admin admin = cluster.admin()) {
            Map<TopicPartition, OffsetAndMetadata> offsets =
                    cluster.create("noted", 20).stream().collect(Collectors.toMap(each -> each, each -> noted));
            admin.alterConsumerGroupOffsets("g", offsets).all().get();
        }
        OffsetFetchRequestData all =
                new OffsetFetchRequestData().setGroupId("g").setTopics(null);
        List<Line> lines = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            lines.add(new Line(cluster.port(1)));
        }
        for (Line each : lines) {
            each.send(all, 5);
            each.send(all, 5);
        }

        for (Line each : lines) {
            try (each) {
                assertThat(each.receive(OffsetFetchResponseData.class).topics()).hasSize(1);
                assertThat(each.receive(OffsetFetchResponseData.class).topics()).hasSize(1);
            }
        }
    }

    @Test
    void aProduceThatNamesOneTopicVeryOftenClosesTheConnection() throws IOException {
        int times = 20_000;
        RequestHeader header = new RequestHeader(ApiKeys.PRODUCE, (short) 3, "", 0);
        ByteBuffer request = ByteBuffer.allocate(8 * times)
                .put(MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion())
                        .buffer());
        // No transaction, acks=1, a timeout, and then each time a name and no partitions.
        request.putShort((short) -1).putShort((short) 1).putInt(0).putInt(times);
        IntStream.range(0, times)
                .forEach(i -> request.putShort((short) 1).put((byte) 't').putInt(0));
        line.sendFrame(Arrays.copyOf(request.array(), request.position()));

        assertThat(line.isClosedByListener()).isTrue();
    }

    @Test
    void millionsOfPartitionsCloseTheConnection() throws IOException {
        line.send(produceToNowhere(400, 10_000), 9);

        assertThat(line.isClosedByListener()).isTrue();
    }

    @Test
    void theWidestRequestsAreAnsweredAndGiveTheirRoomBack() throws IOException {
        for (int i = 0; i < 3; i++) {
            assertThat(line.call(produceToNowhere(20, 10_000), 9, ProduceResponseData.class)
                            .responses())
                    .hasSize(20);
        }
    }

    private static ProduceRequestData produceToNowhere(int topics, int partitions) {
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        for (int i = 0; i < topics; i++) {
            request.topicData()
                    .add(new TopicProduceData()
                            .setName("absent" + i)
                            .setPartitionData(Collections.nCopies(partitions, new PartitionProduceData())));
        }
        return request;
    }

    private static DescribeConfigsRequestData describe(int times) {
        DescribeConfigsResource resource = new DescribeConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(TOPIC);
        return new DescribeConfigsRequestData().setResources(Collections.nCopies(times, resource));
    }

    private static MemoryRecords withHeaders(int count) {
        RecordHeader[] headers =
                Collections.nCopies(count, new RecordHeader("", null)).toArray(RecordHeader[]::new);
        return MemoryRecords.withRecords(Compression.zstd().build(), new SimpleRecord(0, null, new byte[1], headers));
    }
}
