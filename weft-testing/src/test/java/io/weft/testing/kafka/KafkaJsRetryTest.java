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
import org.apache.kafka.common.message.ProduceRequestData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
    void anOvertakenSendStaysInDoubtWhateverFollows() {
        send(0, "b");
        assertThat(send(1, "a")).isEqualTo(DUPLICATE_SEQUENCE_NUMBER);
        send(1, "c");

        assertThat(send(2, "a")).isEqualTo(DUPLICATE_SEQUENCE_NUMBER);
        assertThat(listener.values("t")).containsExactly("a", "b", "c");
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

    /** Node 1 takes over from node 2. kafkajs retries a send that went to both, and the retry takes the next numbers. */
    @Test
    void aRetryThatFollowsItsOwnAcknowledgementAtANewHomeIsNotStored() {
        SimCluster moved = new SimCluster(2, 1).set("kafka.port", "9092").start();
        List.of("t", "u")
                .forEach(topic ->
                        moved.await(moved.client(topic).admin().topics().create(topic, 1, Map.of())));
        SimListener home = new SimListener(moved, 1);
        Connection line = home.connect(Software.PERHAPS_KAFKAJS);
        Object stored = moved.await(line.send(sendBatch(0, "a", "x")));

        assertThat(moved.await(line.send(sendBatch(0, "a", "x"))))
                .as("a plain retry")
                .isInstanceOf(Long.class)
                .isEqualTo(stored);
        assertThat(moved.await(line.send(sendBatch(1, "a", "x")))).isEqualTo(DUPLICATE_SEQUENCE_NUMBER);
        assertThat(moved.await(line.send(sendBatch(1, "a", "x")))).isEqualTo(DUPLICATE_SEQUENCE_NUMBER);
        assertThat(moved.await(line.send(sendBatch(1, "a", "y")))).isInstanceOf(Long.class);
        assertThat(home.values("t")).containsExactly("a", "a");
        assertThat(home.values("u")).containsExactly("x", "y");
    }

    @Test
    void equalSendsOfSeveralTopicsAreStoredWhereTheHomeHasNotMoved() {
        cluster.await(cluster.client("admin").admin().topics().create("u", 1, Map.of()));
        cluster.world().run(ofSeconds(1));
        for (int sequence = 1; sequence < 4; sequence++) {
            assertThat(cluster.await(connection.send(sendBatch(sequence, "tick", "tock"))))
                    .isInstanceOf(Long.class);
        }

        assertThat(listener.values("u")).hasSize(3);
    }

    private static ProduceRequestData sendBatch(int sequence, String forT, String forU) {
        ProduceRequestData request = Line.produce("t", KafkaJsTest.batchOf(ID, sequence, forT));
        ProduceRequestData second = Line.produce("u", KafkaJsTest.batchOf(ID, sequence, forU));
        request.topicData().add(second.topicData().iterator().next().duplicate());
        return request;
    }

    private Object send(int sequence, String value) {
        return connection.append("t", 0, KafkaJsTest.batchOf(ID, sequence, value));
    }
}
