package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.apache.kafka.common.protocol.Errors.DUPLICATE_SEQUENCE_NUMBER;
import static org.apache.kafka.common.protocol.Errors.NOT_LEADER_OR_FOLLOWER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.common.Software;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimListener.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An idempotent kafkajs has not heard that "a" was stored under the number 0. */
class KafkaJsRetryTest {
    private static final long ID = 7;

    private final SimCluster cluster =
            new SimCluster(1, 1).set(1, "kafka.port", "9092").start();
    private SimListener listener;
    private Connection connection;
    private Object first;

    @BeforeEach
    void loseAnAnswer() {
        cluster.await(cluster.client("operator").admin().topics().create("t", 2, Map.of()));
        listener = new SimListener(cluster, 1);
        connection = listener.connect(Software.PERHAPS_KAFKAJS);
        first = send(0, "a");
        assertThat(first).isInstanceOf(Long.class);
    }

    @Test
    void everyTryGetsTheFirstOffsetHoweverOftenTheNetworkStalls() {
        for (int stall = 0; stall < 5; stall++) {
            cluster.world().run(ofSeconds(5));
            assertThat(send(0, "a")).isEqualTo(first);
        }
        assertThat(send(1, "a")).isInstanceOf(Long.class).isNotEqualTo(first);
        assertThat(listener.values("t")).containsExactly("a", "a");
    }

    @Test
    void otherPartitionsRecordsDoNotMatter() {
        listener.connect(Software.JAVA).append("t", 1, KafkaJsTest.batchOf(-1, 0, "elsewhere"));

        assertThat(send(0, "a")).isEqualTo(first);
        assertThat(listener.values("t")).containsExactly("a", "elsewhere");
    }

    /** It may be a new send, which must come after the neighbour's. */
    @Test
    void aRepeatIsNotAcknowledgedAtAnOffsetBeforeOtherRecords() {
        listener.connect(Software.JAVA).append("t", 0, KafkaJsTest.batchOf(-1, 0, "later"));

        assertThat(send(0, "a")).isEqualTo(DUPLICATE_SEQUENCE_NUMBER);
        assertThat(listener.values("t")).containsExactly("a", "later");
    }

    @Test
    void sendsThatTookTurnsAtTimingOutAreEachStoredOnce() {
        List<CompletableFuture<Object>> held = Stream.of("b", "c", "a", "b", "d")
                .map(value -> connection.appendAsync("t", 0, KafkaJsTest.batchOf(ID, 0, value)))
                .toList();
        held.forEach(cluster::await);

        assertThat(send(0, "d")).isInstanceOf(Long.class);
        for (String value : List.of("c", "a", "b")) {
            assertThat(send(1, value)).isEqualTo(DUPLICATE_SEQUENCE_NUMBER);
        }
        assertThat(listener.values("t")).containsExactly("a", "b", "c", "d");
    }

    @Test
    void equalRecordsAreStoredOnceTheOvertakenSendHasEnded() {
        send(0, "b");
        assertThat(send(1, "a")).isEqualTo(DUPLICATE_SEQUENCE_NUMBER);
        send(1, "c");

        assertThat(send(2, "a")).isInstanceOf(Long.class);
        assertThat(listener.values("t")).containsExactly("a", "b", "c", "a");
    }

    /** When a connection closes, the sends that waited for it open it again, and later ones open another. */
    @Test
    void twoConnectionsCanTakeTurns() {
        Connection second = listener.connect(Software.PERHAPS_KAFKAJS);
        for (int sequence = 1; sequence < 5; sequence++) {
            Connection used = sequence % 2 == 0 ? connection : second;
            assertThat(used.append("t", 0, KafkaJsTest.batchOf(ID, sequence, "v" + sequence)))
                    .isInstanceOf(Long.class);
        }
        assertThat(listener.values("t")).containsExactly("a", "v1", "v2", "v3", "v4");
    }

    @Test
    void butABatchThatWasSentBeforeTheOthersLastIsLate() {
        Connection second = listener.connect(Software.PERHAPS_KAFKAJS);
        assertThat(second.append("t", 0, KafkaJsTest.batchOf(ID, 1, "b"))).isInstanceOf(Long.class);
        Connection third = listener.connect(Software.PERHAPS_KAFKAJS);
        assertThat(third.append("t", 0, KafkaJsTest.batchOf(ID, 2, "c"))).isInstanceOf(Long.class);

        assertThat(send(2, "given up")).isEqualTo(NOT_LEADER_OR_FOLLOWER);
        assertThat(listener.values("t")).containsExactly("a", "b", "c");
    }

    /** kafkajs retries a send that went to two brokers while one still answers, so the retry takes the next number. */
    @Test
    @ExpectedToFail("fix16-kafkajs-sendbatch-stored-twice-at-move")
    void aRetryThatFollowsItsOwnAcknowledgementIsNotStored() {
        send(1, "a");

        assertThat(listener.values("t")).containsExactly("a");
    }

    private Object send(int sequence, String value) {
        return connection.append("t", 0, KafkaJsTest.batchOf(ID, sequence, value));
    }
}
