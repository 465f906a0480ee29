package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Weft;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.common.Software;
import io.weft.kafka.topic.DeletionFence;
import io.weft.protocol.batch.Routing;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

    /** The listener that stored it has died without an answer. To the other, only the table's change shows. */
    @Test
    void norIsItsRetryAtAnotherListener() {
        SimListener dying = new SimListener(cluster, 2);
        SimListener other = new SimListener(cluster, 3);
        MemoryRecords moved = batchWithKeyIn(9, 7);
        MemoryRecords stays = batchWithKeyIn(4, 8);
        dying.connect(Software.JAVA).append("orders", 4, moved);
        Object offset = dying.connect(Software.JAVA).append("orders", 4, stays);
        create(10, 1L << 40);

        assertThat(other.connect(Software.JAVA).append("orders", 4, moved)).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(other.connect(Software.JAVA).append("orders", 4, stays)).isEqualTo(offset);
    }

    /** A producer's first batch, whose key belongs in that one of ten partitions. */
    private static MemoryRecords batchWithKeyIn(int partition, long producer) {
        byte[] key = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> ("" + i).getBytes(UTF_8))
                .filter(each -> Routing.ofKey(each) % 10 == partition)
                .findFirst()
                .orElseThrow();
        return MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) 0, 0, new SimpleRecord(key, key));
    }

    private void delete() {
        assertThat(cluster.await(client.admin().deleteEmptyTopics(List.of("orders"))))
                .containsExactly("orders");
    }

    private void create(int partitions, long tableFence) {
        cluster.await(client.groups()
                .commitOffsetsAsync(TopicTable.GROUP, tableFence, Map.of("orders", new Offset(partitions, ""))));
        cluster.world().run(ofSeconds(2));
    }

    private Errors orderAndAnswer() {
        long offset = cluster.await(
                cluster.await(client.publisher().openAsync()).publish("orders", 4, 0, null, List.of(), null));
        PartitionProduceResponse answer =
                new PartitionProduceResponse().setIndex(4).setBaseOffset(offset);
        ProduceResponseData response = new ProduceResponseData();
        response.responses().add(new TopicProduceResponse().setName("orders").setPartitionResponses(List.of(answer)));
        assertThat(fence.holds()).isFalse();
        cluster.await(Futures.on(loop, () -> fence.mend(response)));
        return Errors.forCode(answer.errorCode());
    }
}
