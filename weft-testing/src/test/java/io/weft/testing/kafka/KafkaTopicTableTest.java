package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Timeout(180)
@Isolated
class KafkaTopicTableTest {
    @Test
    void aTableThatIsFullOfLongNamesRefusesMoreForGood(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false);
                Line line = new Line(cluster.port(1))) {
            int asked = 0;
            Errors error = Errors.NONE;
            while (error == Errors.NONE) {
                CreateTopicsRequestData request = new CreateTopicsRequestData();
                for (int i = 0; i < 500; i++) {
                    request.topics()
                            .add(new CreatableTopic()
                                    .setName("t".repeat(240) + asked++)
                                    .setNumPartitions(1)
                                    .setReplicationFactor((short) -1));
                }
                error = Errors.forCode(line.call(request, 6, CreateTopicsResponseData.class)
                        .topics()
                        .iterator()
                        .next()
                        .errorCode());
            }

            assertThat(error).isEqualTo(Errors.POLICY_VIOLATION);
            assertThat(asked).isGreaterThan(10_000);
        }
    }
}
