package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.common.Software;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimListener.Connection;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One client id without idempotence, at its home and at another listener. */
class KafkaJsHomeTest {
    private final SimCluster cluster = new SimCluster(1, 1)
            .set(1, "kafka.port", "9092")
            .set(2, "kafka.port", "9092")
            .start();
    private SimListener home;
    private SimListener other;

    @BeforeEach
    void startListeners() {
        cluster.await(cluster.client("operator").admin().topics().create("orders", 2, Map.of()));
        SimListener first = new SimListener(cluster, 1);
        SimListener second = new SimListener(cluster, 2);
        home = first.listeners.isHome() ? first : second;
        other = home == first ? second : first;
    }

    /** sarama goes to the partition's leader, and its batches have the epoch -1. */
    @Test
    void saramaAndKafkaJsDoNotFenceEachOther() {
        int partition = other.listeners.leads("orders", 0, 2) ? 0 : 1;
        Connection sarama = other.connect(Software.PERHAPS_KAFKAJS);
        Connection kafkaJs = home.connect(Software.PERHAPS_KAFKAJS);

        for (int i = 0; i < 2; i++) {
            assertThat(sarama.append("orders", partition, KafkaJsTest.batchOf(-1, (short) -1, 0, "go" + i)))
                    .isInstanceOf(Long.class);
            assertThat(kafkaJs.append("orders", partition, batchOf("js" + i))).isInstanceOf(Long.class);
        }
        assertThat(home.values("orders")).containsExactly("go0", "js0", "go1", "js1");
    }

    /** Java's client 2.0 is taken for kafkajs, but keeps its connection when the leader's id gets another address. */
    @Test
    void aFormerHomeClosesTheConnectionOfAClientThatItRefuses() {
        int partition = home.listeners.leads("orders", 0, 2) ? 0 : 1;
        Connection stayed = other.connect(Software.PERHAPS_KAFKAJS);

        assertThat(stayed.append("orders", partition, KafkaJsTest.batchOf(-1, (short) -1, 0, "a")))
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(stayed.retired).isTrue();
    }

    private static MemoryRecords batchOf(String value) {
        return KafkaJsTest.batchOf(-1, 0, value);
    }
}
