package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Gives each class that extends it three real nodes with Kafka listeners. */
@Timeout(180)
@Isolated
abstract class OnThreeListeners {
    @AutoClose
    static KafkaCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new KafkaCluster(folder, 3, false);
    }

    static Line line(int node) throws IOException {
        return new Line(cluster.port(node));
    }

    /** A connection whose client has named its library. */
    static Line named(int node, String software, String version) throws IOException {
        Line line = line(node);
        line.call(
                new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion(version),
                3,
                ApiVersionsResponseData.class);
        return line;
    }

    /** The listener that leads a topic's first partition, once all three are listed. */
    static int leader(String topic) throws IOException, InterruptedException {
        return leader(1, 3, topic);
    }

    static int leader(int asked, int listed, String topic) throws IOException, InterruptedException {
        return metadata(asked, listed, List.of(new MetadataRequestTopic().setName(topic)))
                .topics()
                .find(topic)
                .partitions()
                .get(0)
                .leaderId();
    }

    /** The coordinator of the group, once a listener knows of all nodes but the one that is gone, if any. */
    static int coordinator(int asked, int gone, String group) throws IOException, InterruptedException {
        metadata(asked, gone == 0 ? 3 : 2, List.of());
        try (Line line = line(asked)) {
            return line.call(new FindCoordinatorRequestData().setKey(group), 3, FindCoordinatorResponseData.class)
                    .nodeId();
        }
    }

    static MetadataResponseData metadata(int asked, int listed, List<MetadataRequestTopic> topics)
            throws IOException, InterruptedException {
        try (Line line = line(asked)) {
            while (true) {
                MetadataResponseData answer =
                        line.call(new MetadataRequestData().setTopics(topics), 9, MetadataResponseData.class);
                if (answer.brokers().size() == listed) {
                    return answer;
                }
                Thread.sleep(20);
            }
        }
    }

    /** The same, once that listener has heard of it too. */
    static Line toLeader(String topic) throws IOException, InterruptedException {
        return line(leader(leader(topic), 3, topic));
    }

    static long newProducer(Line line) throws IOException {
        return line.call(new InitProducerIdRequestData().setTransactionalId(null), 4, InitProducerIdResponseData.class)
                .producerId();
    }

    /** Two records, whose values are their epoch and sequence. */
    static MemoryRecords batch(long producer, int epoch, int sequence) {
        SimpleRecord[] records = IntStream.of(sequence, sequence + 1)
                .mapToObj(number -> new SimpleRecord((epoch + "." + number).getBytes(UTF_8)))
                .toArray(SimpleRecord[]::new);
        return MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) epoch, sequence, records);
    }

    static void appendSurely(Line line, String topic, MemoryRecords records) throws IOException {
        Object outcome = line.append(topic, records);
        while (outcome == Errors.REQUEST_TIMED_OUT) {
            outcome = line.append(topic, records);
        }
        assertThat(outcome).isInstanceOf(Long.class);
    }

    static JoinGroupRequestData joining(String group, String member) {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(group)
                .setMemberId(member)
                .setSessionTimeoutMs(600_000)
                .setProtocolType("test");
        request.protocols().add(new JoinGroupRequestProtocol().setName("only"));
        return request;
    }

    static JoinGroupResponseData join(Line line, String group, String member) throws IOException {
        JoinGroupRequestData request = joining(group, member);
        JoinGroupResponseData joined = line.call(request, 7, JoinGroupResponseData.class);
        while (joined.errorCode() == Errors.NOT_COORDINATOR.code()) {
            joined = line.call(request, 7, JoinGroupResponseData.class);
        }
        SyncGroupRequestData sync = new SyncGroupRequestData()
                .setGroupId(group)
                .setMemberId(joined.memberId())
                .setGenerationId(joined.generationId());
        assertThat(line.call(sync, 5, SyncGroupResponseData.class).errorCode()).isZero();
        return joined;
    }

    /** Each group reads the topic of its own name. */
    static OffsetCommitRequestData commitOf(String group, JoinGroupResponseData member, long offset) {
        return new OffsetCommitRequestData()
                .setGroupId(group)
                .setMemberId(member.memberId())
                .setGenerationIdOrMemberEpoch(member.generationId())
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(group)
                        .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)))));
    }

    static Errors commit(Line line, String group, JoinGroupResponseData member, long offset) throws IOException {
        return error(line.call(commitOf(group, member, offset), 8, OffsetCommitResponseData.class));
    }

    static Errors error(OffsetCommitResponseData response) {
        return Errors.forCode(response.topics().get(0).partitions().get(0).errorCode());
    }
}
