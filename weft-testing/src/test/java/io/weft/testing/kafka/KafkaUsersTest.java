package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.KafkaGroups;
import io.weft.protocol.front.Buckets;
import io.weft.testing.process.Cli;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What a listener refuses to users who have few rights, or who have had their part. */
@Timeout(180)
@Execution(ExecutionMode.SAME_THREAD)
class KafkaUsersTest {
    @AutoClose
    private static KafkaCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new KafkaCluster(folder, 1, true);
    }

    /** Kafka Streams opens a producer even if it only reads, and Java's asks again at once if it is refused an id. */
    @Test
    void aUserWhoOnlyReadsGetsAProducerIdButStoresNothing() throws Exception {
        cluster.weft.admin().topics().create("orders", 1, Map.of()).join();
        InitProducerIdRequestData request = new InitProducerIdRequestData().setTransactionalId(null);
        try (Line reader = connectAs("reader --read *")) {
            assertThat(reader.call(request, 4, InitProducerIdResponseData.class).errorCode())
                    .isZero();
        }

        try (var producer = cluster.producer(SecureLines.login(cluster, newToken("sender --read *")))) {
            assertThatThrownBy(() ->
                            producer.send(new ProducerRecord<>("orders", "x")).get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
        }
        assertThat(cluster.values("orders")).isEmpty();
    }

    @Test
    void theWholeLogTakesSomeRightToRead() throws IOException {
        String[] login = SecureLines.login(cluster, newToken("monitor --watch *"));

        assertThatThrownBy(() -> cluster.fetchAll(List.of(new TopicPartition(KafkaGroups.WHOLE_LOG, 0)), login))
                .isInstanceOf(TopicAuthorizationException.class);
    }

    @Test
    void oneUserLeavesRoomForOthersGroups() throws Exception {
        cluster.weft.admin().topics().create("t", 1, Map.of()).join();
        List<String> inOneBucket = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "job-" + i)
                .filter(name -> Buckets.ofName(name) == 0)
                .limit(70)
                .toList();
        try (Line many = connectAs("many --read t --group job-*")) {
            for (String group : inOneBucket.subList(1, inOneBucket.size())) {
                commit(many, group);
            }
        }

        try (Line few = connectAs("few --read t --group job-*")) {
            assertThat(commit(few, inOneBucket.get(0))).isEqualTo(Errors.NONE);
        }
    }

    private static Errors commit(Line line, String group) throws IOException {
        OffsetCommitRequestData request = new OffsetCommitRequestData()
                .setGroupId(group)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName("t")
                        .setPartitions(List.of(new OffsetCommitRequestPartition()))));
        return Errors.forCode(line.call(request, 8, OffsetCommitResponseData.class)
                .topics()
                .get(0)
                .partitions()
                .get(0)
                .errorCode());
    }

    private static Line connectAs(String rights) throws Exception {
        Line line = SecureLines.sendBareToken(cluster, newToken(rights));
        line.receiveFrame();
        return line;
    }

    private static String newToken(String rights) throws IOException {
        return Cli.at(cluster.nodes.servers())
                .with("WEFT_CA_FILE", cluster.nodes.folder().resolve("ca.pem"))
                .with("WEFT_TOKEN_FILE", cluster.nodes.folder().resolve("admin.token"))
                .run("tokens create " + rights)
                .expect(0)
                .out()
                .strip();
    }
}
