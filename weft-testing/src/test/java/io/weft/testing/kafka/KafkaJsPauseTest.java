package io.weft.testing.kafka;

import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.kafka.common.Software;
import io.weft.kafka.topic.TopicTable;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimListener.Connection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** kafkajs has stored "a" and moved to another connection, which it keeps when a request times out. */
class KafkaJsPauseTest {
    private final SimCluster cluster =
            new SimCluster(1, 1).set(3, "kafka.port", "9092").start();
    private SimListener listener;
    private Connection moved;

    @BeforeEach
    void move() {
        cluster.await(cluster.client("operator")
                .groups()
                .commitOffsetsAsync(TopicTable.GROUP, 1, Map.of("t", new Offset(1, ""))));
        listener = new SimListener(cluster, 3);
        listener.connect(Software.PERHAPS_KAFKAJS).append("t", 0, KafkaJsTest.batchOf(7, 0, "a"));
        moved = listener.connect(Software.PERHAPS_KAFKAJS);
    }

    /** The answer to "a" never came. The client gave up on it after the first "b", and took a number back. */
    @Test
    void aNumberThatComesBackAfterAPromptAcknowledgementIsNoRetry() {
        moved.append("t", 0, KafkaJsTest.batchOf(7, 1, "b"));
        moved.append("t", 0, KafkaJsTest.batchOf(7, 1, "b"));

        assertThat(listener.values("t")).containsExactly("a", "b", "b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetryIsStoredOnceThoughItsFirstTryWasAcknowledgedAfterAPause(boolean waitedInTheSocket) {
        listener.hasJustWoken = waitedInTheSocket;
        CompletableFuture<Object> first = moved.appendAsync("t", 0, KafkaJsTest.batchOf(7, 1, "b"));
        if (!waitedInTheSocket) {
            cluster.world().run(ofNanos(100_000));
            cluster.machine(3).pause();
            cluster.world().run(ofSeconds(3));
            cluster.machine(3).resume();
        }

        assertThat(cluster.await(first))
                .isInstanceOf(Long.class)
                .isEqualTo(moved.append("t", 0, KafkaJsTest.batchOf(7, 1, "b")));
        assertThat(listener.values("t")).containsExactly("a", "b");
    }
}
