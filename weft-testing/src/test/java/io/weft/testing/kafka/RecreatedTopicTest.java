package io.weft.testing.kafka;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.kafka.common.Software;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A listener has taken a record for the last of five partitions, and it is ordered only once the topic's deletion has got somewhere. */
class RecreatedTopicTest {
    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Weft client = cluster.client("operator");

    @BeforeEach
    void createTopic() {
        create(5);
    }

    /** The listener that stored it has died without an answer. The topic has ten partitions by now. */
    @ParameterizedTest
    @ValueSource(ints = {4, 9})
    void norIsItsRetryAtAnotherListenerUnlessItIsInThePartitionStill(int routing) {
        SimListener other = new SimListener(cluster, 2);
        delete();
        create(10);
        assertRetryIsChecked(other, routing);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 9})
    void norAtOneThatHasStartedSinceTheDeletion(int routing) {
        delete();
        create(10);
        assertRetryIsChecked(new SimListener(cluster, 2), routing);
    }

    private void assertRetryIsChecked(SimListener other, int routing) {
        Publisher ofListener = cluster.await(client.publisher()
                .name("kafka/0/7/orders/4")
                .term(1)
                .keepOutcomes(8)
                .openAsync());
        cluster.await(ofListener.publish("orders", routing, 0, null, List.of(), null));

        assertThat(other.connect(Software.JAVA).append("orders", 4, KafkaJsTest.batchOf(7, 0, "retry")))
                .isEqualTo(routing == 4 ? (Object) 0L : Errors.UNKNOWN_SERVER_ERROR);
    }

    @Test
    void aListenerDoesNotAcknowledgeABatchThatWasHeldUpWhileItsTopicGotOtherPartitions() {
        SimListener listener = new SimListener(cluster, 2);

        assertThat(sendWhileTopicShrinks(listener)).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(listener.values("orders")).containsExactly("late");
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/kafka-batch-lands-in-recreated-topic.md",
            withExceptions = AssertionError.class)
    void aBatchThatGetsThatErrorIsNotStored() {
        SimListener listener = new SimListener(cluster, 2);

        sendWhileTopicShrinks(listener);

        assertThat(listener.values("orders")).isEmpty();
    }

    @Test
    void norOneThatItTookBeforeItHeardOfThat() {
        SimListener listener = new SimListener(cluster, 2);
        var producer = listener.connect(Software.JAVA);
        assertThat(producer.append("orders", 4, KafkaJsTest.batchOf(7, 0, "early")))
                .isEqualTo(0L);
        cluster.await(client.admin().topics().delete("orders"));
        cluster.await(client.admin().topics().create("orders", 2, Map.of()));

        assertThat(producer.append("orders", 4, KafkaJsTest.batchOf(7, 1, "late")))
                .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    }

    private Object sendWhileTopicShrinks(SimListener listener) {
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.BATCHES ? Verdict.DROP : Verdict.DELIVER);
        CompletableFuture<Object> answer =
                listener.connect(Software.JAVA).appendAsync("orders", 4, KafkaJsTest.batchOf(7, 0, "late"));
        cluster.world().run(ofMillis(10));
        delete();
        create(2);
        assertThat(answer).isNotDone();
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        return cluster.await(answer);
    }

    private void delete() {
        assertThat(cluster.await(client.admin().deleteEmptyTopics(List.of("orders"))))
                .containsExactly("orders");
    }

    private void create(int partitions) {
        cluster.await(client.admin().topics().create("orders", partitions, Map.of()));
        cluster.world().run(ofSeconds(1));
    }
}
