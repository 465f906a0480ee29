package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.testing.process.Cli;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Who is moved to the latest offset by a batch with no records, on which kafka-python up to 2.0.2 throws. */
@Timeout(180)
@Isolated
@Execution(ExecutionMode.SAME_THREAD)
class KafkaEmptyBatchTest {
    @AutoClose
    private static KafkaCluster cluster;

    private static String token;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new KafkaCluster(folder, 1, true);
        token = Cli.at(cluster.nodes.servers())
                .with("WEFT_CA_FILE", cluster.nodes.folder().resolve("ca.pem"))
                .with("WEFT_TOKEN_FILE", cluster.nodes.folder().resolve("admin.token"))
                .run("tokens create reader --read open")
                .expect(0)
                .out()
                .strip();
    }

    /** The batches that a user gets at the end of the whole log, whose last message it may not read. */
    private static List<Integer> recordsInBatchesAtTheEnd(String clientId) throws Exception {
        return recordsInBatchesAtTheEnd(clientId, false, 4);
    }

    private static List<Integer> recordsInBatchesAtTheEnd(String clientId, boolean asksForVersions, int fetchVersion)
            throws Exception {
        long last;
        try (Publisher publisher = cluster.weft.publisher().open()) {
            last = publisher.publish("others", new byte[1]).join();
        }
        try (Line line = SecureLines.sendBareToken(cluster, token)) {
            line.receiveFrame();
            line.setClientId(clientId);
            if (asksForVersions) {
                line.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
            }
            ListOffsetsTopic latest = new ListOffsetsTopic()
                    .setName("__weft_log")
                    .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(-1)));
            line.call(new ListOffsetsRequestData().setTopics(List.of(latest)), 1, ListOffsetsResponseData.class);
            FetchTopic rest = new FetchTopic()
                    .setTopic("__weft_log")
                    .setPartitions(List.of(new FetchPartition().setFetchOffset(last)));
            FetchResponseData.PartitionData answer = line.call(
                            new FetchRequestData().setMaxWaitMs(30_000).setTopics(List.of(rest)),
                            fetchVersion,
                            FetchResponseData.class)
                    .responses()
                    .get(0)
                    .partitions()
                    .get(0);
            assertThat(answer.errorCode()).isZero();
            List<Integer> counts = new ArrayList<>();
            FetchResponse.recordsOrFail(answer).batches().forEach(batch -> counts.add(batch.countOrNull()));
            return counts;
        }
    }

    @Test
    void anOldKafkaPythonGetsNoEmptyBatch() throws Exception {
        assertThat(recordsInBatchesAtTheEnd("kafka-python-2.3.0")).containsExactly(0);
        assertThat(recordsInBatchesAtTheEnd("kafka-python-2.0.2")).isEmpty();
    }

    @Test
    void norWithAClientIdOfItsOwn() throws Exception {
        assertThat(recordsInBatchesAtTheEnd("billing")).isEmpty();
    }

    /** It sends the same bytes as 2.0.2 does in {@link #norWithAClientIdOfItsOwn}, so only one of the two can pass. */
    @Test
    @ExpectedToFail("fix20-later-kafka-python-never-reaches-end")
    void kafkaPython206GetsItWithAClientIdOfItsOwn() throws Exception {
        assertThat(recordsInBatchesAtTheEnd("billing")).containsExactly(0);
    }

    @Test
    void kafkaPython206GetsItWithItsDefaultClientId() throws Exception {
        assertThat(recordsInBatchesAtTheEnd("kafka-python-2.0.6")).containsExactly(0);
    }

    @Test
    void aiokafkaAndKafkaJsStillGetIt() throws Exception {
        assertThat(recordsInBatchesAtTheEnd("billing", true, 4)).containsExactly(0);
        assertThat(recordsInBatchesAtTheEnd("billing", false, 11)).containsExactly(0);
    }
}
