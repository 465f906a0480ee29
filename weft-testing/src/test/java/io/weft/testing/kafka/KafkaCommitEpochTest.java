package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The epoch 0 is that of a cluster which release 0.1 created, and also what Go's clients send when they have none. */
class KafkaCommitEpochTest extends OnThreeListeners {
    @ParameterizedTest
    @CsvSource({
        "'', 0, NONE",
        "sarama, 0, NONE",
        "kafka-python, 0, NONE",
        "sarama, 7, OFFSET_OUT_OF_RANGE",
        "apache-kafka-java, 0, OFFSET_OUT_OF_RANGE",
        "built-on-librdkafka, 0, OFFSET_OUT_OF_RANGE"
    })
    void onlyAnEpochThatIsMeantIsChecked(String software, int epoch, Errors expected) throws Exception {
        String name = "epoch-" + epoch + software;
        cluster.create(name, 1);
        OffsetCommitRequestData commit = commitOf(name, new JoinGroupResponseData(), 1);
        commit.topics().get(0).partitions().get(0).setCommittedLeaderEpoch(epoch);
        ApiVersionsRequestData hello =
                new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1");

        try (Line line = line(coordinator(coordinator(1, 0, name), 0, name))) {
            line.call(hello, software.isEmpty() ? 0 : 3, ApiVersionsResponseData.class);

            assertThat(error(line.call(commit, 8, OffsetCommitResponseData.class)))
                    .isEqualTo(expected);
        }
    }
}
