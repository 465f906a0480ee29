package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.common.Software;
import io.weft.kafka.topic.DeletionFence;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listener has taken a record for the last of five partitions, and it is ordered only once the topic's deletion has got somewhere. */
class DeletionFenceTest {
    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Weft client = cluster.client("operator");
    private Loop loop;
    private TopicTable table;
    private DeletionFence fence;

    @BeforeEach
    void takeRecord() {
        loop = Objects.requireNonNull(cluster.machine(1).host()).newLoop("kafka");
        long none = Long.MAX_VALUE;
        table = new TopicTable(
                loop,
                Weft.on(List.of(loop), List.of(cluster.machine(1).address())),
                1,
                () -> new SharedSettings(1, 1, none, none, none, none, none));
        create(5, 1);
        fence = new DeletionFence(table, Stream.of("orders"));
        assertThat(fence.holds()).isTrue();
    }

    @Test
    void aTopicThatIsBeingDeletedIsSpared() {
        CompletableFuture<List<String>> deleted = client.admin().deleteEmptyTopics(List.of("orders"));
        cluster.world().run(ofSeconds(3));

        assertThat(orderAndAnswer()).isEqualTo(Errors.NONE);
        assertThat(cluster.await(deleted)).isEmpty();
        assertThat(table.partitions("orders")).isEqualTo(5);
    }

    @Test
    void aDeletedTopicComesBackWithItsPartitions() {
        delete();

        assertThat(orderAndAnswer()).isEqualTo(Errors.NONE);
        assertThat(table.partitions("orders")).isEqualTo(5);
    }

    @Test
    void theRecordIsNotAcknowledgedIfTheTopicHasOtherPartitionsByNow() {
        delete();
        create(2, 1L << 40);

        assertThat(orderAndAnswer()).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(table.partitions("orders")).isEqualTo(2);
    }

    /** The listener that stored it has died without an answer. The topic has ten partitions by now. */
    @ParameterizedTest
    @ValueSource(ints = {4, 9})
    void norIsItsRetryAtAnotherListenerUnlessItIsInThePartitionStill(int routing) {
        SimListener other = new SimListener(cluster, 2);
        delete();
        create(10, 1L << 40);
        assertRetryIsChecked(other, routing);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 9})
    void norAtOneThatHasStartedSinceTheDeletion(int routing) {
        delete();
        create(10, 1L << 40);
        assertRetryIsChecked(new SimListener(cluster, 2), routing);
    }

    /** What a deletion leaves in the table must not need room that a full one lacks. */
    @Test
    void aTopicOfAFullTableCanBeDeleted() {
        int added = 0;
        for (int step = 1024; step > 0; ) {
            Map<String, Offset> more = IntStream.range(added, added + step)
                    .boxed()
                    .collect(Collectors.toMap(
                            i -> "#" + "x".repeat(i < 13_000 ? 200 : 0) + "-" + i, i -> new Offset(0, "")));
            if (cluster.await(client.groups()
                    .commitOffsetsAsync(TopicTable.GROUP, 1, more)
                    .handle((done, thrown) -> thrown == null))) {
                added += step;
            } else {
                step /= 2;
            }
        }
        assertThat(added).isGreaterThan(13_000);

        delete();
    }

    private void assertRetryIsChecked(SimListener other, int routing) {
        Publisher ofListener = cluster.await(client.publisher()
                .name("kafka/0/7/orders/4")
                .term(1)
                .keepOutcomes(8)
                .openAsync());
        long offset = cluster.await(ofListener.publish("orders", routing, 0, null, List.of(), null));

        assertThat(other.connect(Software.JAVA).append("orders", 4, KafkaJsTest.batchOf(7, 0, "retry")))
                .isEqualTo(routing == 4 ? offset : Errors.UNKNOWN_SERVER_ERROR);
    }

    @Test
    void aListenerDoesNotAcknowledgeABatchThatWasHeldUpWhileItsTopicGotOtherPartitions() {
        SimListener listener = new SimListener(cluster, 2);
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.BATCHES ? Verdict.DROP : Verdict.DELIVER);
        CompletableFuture<Object> answer =
                listener.connect(Software.JAVA).appendAsync("orders", 4, KafkaJsTest.batchOf(7, 0, "late"));
        delete();
        store(2, 1L << 40);
        assertThat(answer).isNotDone();
        cluster.world().network().intercept(frame -> Verdict.DELIVER);

        assertThat(cluster.await(answer)).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(listener.values("orders")).containsExactly("late");
    }

    private void delete() {
        assertThat(cluster.await(client.admin().deleteEmptyTopics(List.of("orders"))))
                .containsExactly("orders");
    }

    private void create(int partitions, long tableFence) {
        store(partitions, tableFence);
        cluster.world().run(ofSeconds(2));
    }

    private void store(int partitions, long tableFence) {
        cluster.await(client.groups()
                .commitOffsetsAsync(TopicTable.GROUP, tableFence, Map.of("orders", new Offset(partitions, ""))));
    }

    private Errors orderAndAnswer() {
        long offset = cluster.await(
                cluster.await(client.publisher().openAsync()).publish("orders", 4, 0, null, List.of(), null));
        PartitionProduceResponse answer =
                new PartitionProduceResponse().setIndex(4).setBaseOffset(offset);
        ProduceResponseData response = new ProduceResponseData();
        response.responses().add(new TopicProduceResponse().setName("orders").setPartitionResponses(List.of(answer)));
        assertThat(fence.holds()).isFalse();
        cluster.await(fence.mend(response));
        return Errors.forCode(answer.errorCode());
    }
}
