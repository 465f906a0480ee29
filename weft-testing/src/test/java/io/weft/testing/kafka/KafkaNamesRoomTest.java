package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import java.nio.file.Path;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The room that Kafka's producers leave for the names of Weft's own publishers. */
@Timeout(180)
@Isolated
class KafkaNamesRoomTest {
    @Test
    void producersThatHaveGoneLeaveRoomForANamedPublisher(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false, "shard.names=9")) {
            cluster.create("job", 1);
            for (int run = 0; run < 200; run++) {
                try (Line line = new Line(cluster.port(1))) {
                    line.append("job", OnThreeListeners.batch(OnThreeListeners.newProducer(line), 0, 0));
                }
            }

            try (Publisher publisher = cluster.weft.publisher().name("import").open()) {
                assertThat(publisher.orderedBefore()).isZero();
            }
        }
    }

    @Test
    void theRefusalHasACodeThatTheRequestsVersionKnows(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false, "shard.names=9");
                Line line = new Line(cluster.port(1))) {
            cluster.create("job", 1);
            MemoryRecords refused;
            do {
                refused = OnThreeListeners.batch(OnThreeListeners.newProducer(line), 0, 0);
            } while (line.append("job", refused) != Errors.KAFKA_STORAGE_ERROR);

            line.send(Line.produce("job", refused), 3);
            assertThat(line.outcome()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        }
    }

    @Test
    @ExpectedToFail("kafka/kafka-producers-use-up-names")
    void producersThatHaveGoneLeaveRoomForNewOnes(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false, "shard.names=9")) {
            cluster.create("job", 1);
            for (int run = 0; run < 200; run++) {
                try (Line line = new Line(cluster.port(1))) {
                    OnThreeListeners.appendSurely(
                            line, "job", OnThreeListeners.batch(OnThreeListeners.newProducer(line), 0, 0));
                }
            }
        }
    }
}
