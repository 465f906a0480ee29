package io.weft.testing.kafka;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.apache.kafka.common.protocol.Errors.DUPLICATE_SEQUENCE_NUMBER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.common.Software;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimListener.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * kafkajs has stored "a" and moved to another connection, which it keeps when a request times out. Where a neighbour writes
 * to the partition between the tries, no retry can be given its first offset.
 */
class KafkaJsPauseTest {
    private final SimCluster cluster =
            new SimCluster(1, 1).set(3, "kafka.port", "9092").start();
    private SimListener listener;
    private Connection moved;
    private Connection neighbour;

    @BeforeEach
    void move() {
        cluster.await(cluster.client("operator").admin().topics().create("t", 2, Map.of()));
        listener = new SimListener(cluster, 3);
        listener.listeners.disconnectedOnce().add(7);
        listener.connect(Software.PERHAPS_KAFKAJS).append("t", 0, KafkaJsTest.batchOf(7, 0, "a"));
        moved = listener.connect(Software.PERHAPS_KAFKAJS);
        neighbour = listener.connect(Software.JAVA);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetryIsStoredOnceThoughItsFirstTryWasAcknowledgedAfterAPause(boolean waitedInTheSocket) {
        CompletableFuture<Object> first = moved.appendAsync("t", 0, KafkaJsTest.batchOf(7, 1, "b"));
        if (!waitedInTheSocket) {
            cluster.world().run(ofNanos(100_000));
            cluster.machine(3).pause();
            cluster.world().run(ofSeconds(3));
            cluster.machine(3).resume();
        }

        assertThat(cluster.await(first)).isInstanceOf(Long.class);
        assertThat(moved.append("t", 0, KafkaJsTest.batchOf(7, 1, "b"))).isEqualTo(first.join());
        assertThat(listener.values("t")).containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void soIsOneThatFollowsTriesWhichTheNetworkHeldUp(int held) {
        sendB();
        cluster.world().run(ofSeconds(10));
        for (int i = 0; i < held; i++) {
            sendB();
            cluster.world().run(ofMillis(50));
        }

        assertThatALaterTryIsRefused();
    }

    @Test
    void andOneThatFollowsATryWhoseAnswerWaitedForAnother() {
        storeAndRefuse();
        CompletableFuture<Object> other = moved.appendAsync("t", 1, KafkaJsTest.batchOf(7, 0, "c"));
        cluster.await(moved.appendAsync("t", 0, KafkaJsTest.batchOf(7, 1, "b")));
        cluster.await(other);

        assertThatALaterTryIsRefused("a", "b", "c");
    }

    /** Both refusals came too late for the client, which the listener cannot see. */
    @Test
    void andOneThatFollowsTwoStallsOfTheNetwork() {
        storeAndRefuse();
        sendB();

        assertThatALaterTryIsRefused();
    }

    @Test
    void aProgramThatGoesOnSendingEqualRecordsNeedsANewProducer() {
        storeAndRefuse();
        for (int i = 0; i < 30; i++) {
            assertThat(sendB()).isEqualTo(DUPLICATE_SEQUENCE_NUMBER);
            cluster.world().run(ofMillis(100));
        }

        listener.listeners.disconnectedOnce().add(8);
        assertThat(moved.append("t", 0, KafkaJsTest.batchOf(8, 0, "b"))).isInstanceOf(Long.class);
        assertThat(ownValues()).containsExactly("a", "b", "b");
    }

    private void storeAndRefuse() {
        assertThat(sendB()).isInstanceOf(Long.class);
        assertThat(sendB()).isEqualTo(DUPLICATE_SEQUENCE_NUMBER);
        cluster.world().run(ofSeconds(1));
    }

    private void assertThatALaterTryIsRefused() {
        assertThatALaterTryIsRefused("a", "b");
    }

    private void assertThatALaterTryIsRefused(String... stored) {
        cluster.world().run(ofSeconds(5));
        assertThat(sendB()).isEqualTo(DUPLICATE_SEQUENCE_NUMBER);
        assertThat(ownValues()).containsExactly(stored);
    }

    private List<String> ownValues() {
        return listener.values("t").stream().filter(value -> !value.isEmpty()).toList();
    }

    private Object sendB() {
        assertThat(neighbour.append("t", 0, KafkaJsTest.batchOf(-1, 0, ""))).isInstanceOf(Long.class);
        return moved.append("t", 0, KafkaJsTest.batchOf(7, 1, "b"));
    }
}
