package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.kafka.common.Software;
import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimFetching.Connection;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.sim.SimAllocator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests about more partitions than a listener has memory for at once, in the simulator. */
class KafkaRoomTest {
    private final SimCluster cluster = new SimCluster(1, 0).set("kafka.port", "9092");

    /** The listener can keep 512 partitions open. */
    @ParameterizedTest
    @CsvSource({"0, -1", "-1, -1", "-1, 7"})
    void partitionsThatFindNoRoomWaitAndKeepTheirOrder(short acks, long producerId) {
        cluster.start();
        create("wide", 700);
        SimListener listener = new SimListener(cluster, 1);
        SimListener.Connection producer = listener.connect(Software.JAVA);

        List<CompletableFuture<Object>> answers = new ArrayList<>();
        for (int round : List.of(0, 1)) {
            ProduceRequestData request = new ProduceRequestData().setAcks(acks);
            request.topicData()
                    .add(new TopicProduceData()
                            .setName("wide")
                            .setPartitionData(IntStream.range(0, 700)
                                    .mapToObj(partition -> new PartitionProduceData()
                                            .setIndex(partition)
                                            .setRecords(batchOf(producerId, round, partition + "/" + round)))
                                    .toList()));
            answers.add(producer.send(request));
        }
        answers.forEach(cluster::await);

        List<String> stored = listener.values("wide");
        assertThat(stored.size()).isEqualTo(1400);
        IntStream.range(0, 700)
                .forEach(partition -> assertThat(stored).containsSubsequence(partition + "/0", partition + "/1"));
    }

    @Test
    void aFetchOfManyTinyRecordsKeepsWithinTheMemoryForResponses() {
        Connection consumer = listenerWithBudgetsOf(1 << 20).connect();
        Map<TopicPartition, Long> unread = create("wide", 2000);
        publishToEach("wide", 2000, 1, 10);
        SimAllocator buffers = requireNonNull(cluster.machine(1).host()).allocator();
        long peakBefore = buffers.peakBytes();

        for (int fetches = 0; fetches < 100 && !unread.isEmpty(); fetches++) {
            cluster.await(consumer.fetch(unread, 1 << 20, 500)).stream()
                    .filter(fetched -> !fetched.records().isEmpty())
                    .forEach(fetched -> unread.remove(fetched.partition()));
        }

        assertThat(unread).isEmpty();
        assertThat(buffers.peakBytes() - peakBefore).isLessThan(2 << 20);
    }

    @ParameterizedTest
    @CsvSource({"12, 200", "40, 16"})
    void fetchesThatOnlyWaitMakeWayForOthers(int idleConsumers, int partitions) {
        SimFetching listener = listenerWithBudgetsOf(128 << 10);
        Map<TopicPartition, Long> quiet = create("quiet", partitions);
        Map<TopicPartition, Long> busy = create("busy", 20);
        publishToEach("busy", 20, 1, 10);
        for (int i = 0; i < idleConsumers; i++) {
            keepPolling(listener.connect(), quiet);
            cluster.world().run(ofMillis(30));
        }

        CompletableFuture<List<Fetched>> answer = listener.connect().fetch(busy, 1 << 20, 500);
        cluster.world().run(ofSeconds(5));

        assertThat(answer).isCompleted();
        assertThat(answer.join()).anyMatch(fetched -> !fetched.records().isEmpty());
    }

    @Test
    void aSearchByTimeInManyPlacesOfTheLogEnds() {
        cluster.machine(1).limitMemory(MemoryUse.KAFKA_SCANS, 1);
        Connection consumer = listenerWithBudgetsOf(1 << 20).connect();
        Set<TopicPartition> partitions = create("loaded", 300).keySet();
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        Publisher filler = cluster.await(cluster.client("filler")
                .publisher()
                .compression(io.weft.protocol.batch.Compression.LZ4)
                .openAsync());
        for (TopicPartition each : partitions) {
            cluster.await(publisher.publish("loaded", 0, each.partition(), 5, null, List.of(), new byte[1]));
            for (int i = 0; i < 3; i++) {
                cluster.await(filler.publish("loaded", 0, 1, null, List.of(), new byte[600_000]));
            }
        }

        CompletableFuture<List<Long>> offsets = consumer.search(partitions, 5);
        for (int retries = 0; retries < 2; retries++) {
            offsets = offsets.exceptionallyCompose(closed -> consumer.search(partitions, 5));
        }
        cluster.world().runUntil("it ends", ofSeconds(120), offsets::isDone);

        assertThat(offsets).isCompletedWithValue(Collections.nCopies(300, 0L));
    }

    private static void keepPolling(Connection consumer, Map<TopicPartition, Long> partitions) {
        consumer.fetch(partitions, 1 << 20, 10_000).thenRun(() -> keepPolling(consumer, partitions));
    }

    private SimFetching listenerWithBudgetsOf(long bytes) {
        cluster.machine(1).limitMemory(MemoryUse.KAFKA_NOTES, 8 * bytes);
        return new SimFetching(cluster.start(), 1);
    }

    /** Returns where its partitions begin. */
    private Map<TopicPartition, Long> create(String topic, int partitions) {
        cluster.await(cluster.client("operator").admin().topics().create(topic, partitions, Map.of()));
        Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
        IntStream.range(0, partitions).forEach(partition -> offsets.put(new TopicPartition(topic, partition), 0L));
        return offsets;
    }

    private void publishToEach(String topic, int partitions, int messages, int bytes) {
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        IntStream.range(0, partitions * messages)
                .mapToObj(i -> publisher.publish(topic, 0, i / messages, 1, null, List.of(), new byte[bytes]))
                .toList()
                .forEach(cluster::await);
    }

    static MemoryRecords batchOf(long producerId, int sequence, String value) {
        SimpleRecord only = new SimpleRecord(value.getBytes(UTF_8));
        return producerId < 0
                ? MemoryRecords.withRecords(Compression.NONE, only)
                : MemoryRecords.withIdempotentRecords(Compression.NONE, producerId, (short) 0, sequence, only);
    }
}
