package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Reader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Records with acks=0 for a partition that stays where it is are stored, whatever happens to the others. */
class UnawaitedRecordsTest extends OnThreeListeners {
    @Test
    void aRefusedBatchTakesNoOtherAlong() throws Exception {
        cluster.weft
                .admin()
                .topics()
                .create("limited", 1, Map.of("max.message.bytes", "1000"))
                .join();
        try (Line line = toLeader("limited")) {
            for (int bytes : new int[] {1, 1, 2000, 1}) {
                line.send(unawaited("limited", 0, bytes), 9);
            }
            assertThat(line.isClosedByListener()).isTrue();
        }

        assertStored("limited", 3);
    }

    @Test
    void norDoesOneForAPartitionThatAnotherListenerLeads() throws Exception {
        cluster.create("moved", 12);
        List<Integer> leaders = leaders("moved", 12);
        int elsewhere = leaders.indexOf(leaders.get(0) % 3 + 1);
        try (Line line = line(leaders.get(0))) {
            line.send(unawaited("moved", elsewhere, 1), 9);
            assertThat(line.isClosedByListener()).isTrue();

            // Its sender has yet to notice.
            line.send(unawaited("moved", 0, 1), 9);
        }

        assertStored("moved", 1);
    }

    /** Records are numbered by their sizes. */
    @Test
    void aNewConnectionDoesNotOvertakeTheOneThatARefusalClosed() throws Exception {
        int last = 900;
        cluster.weft
                .admin()
                .topics()
                .create("ordered", 1, Map.of("max.message.bytes", "1000"))
                .join();
        int leader = leader(leader("ordered"), 3, "ordered");
        try (Line line = line(leader)) {
            line.send(unawaited("ordered", 0, 2000), 9);
            for (int bytes = 1; bytes < last; bytes++) {
                line.send(unawaited("ordered", 0, bytes), 9);
            }
            assertThat(line.isClosedByListener()).isTrue();
        }
        try (Line line = line(leader)) {
            line.send(unawaited("ordered", 0, last), 9);
        }

        assertStored("ordered", last);
        assertThat(cluster.values("ordered").stream().map(String::length).toList())
                .hasSize(last)
                .isSorted();
    }

    @Test
    void aBatchWithMoreRecordsThanOneOfWeftsIsStoredInOrder() throws Exception {
        cluster.create("many", 1);
        List<String> values =
                IntStream.range(0, 140_000).mapToObj(i -> "" + i % 997).toList();
        MemoryRecords records = MemoryRecords.withRecords(
                Compression.gzip().build(),
                values.stream()
                        .map(value -> new SimpleRecord(1, value.getBytes(UTF_8)))
                        .toArray(SimpleRecord[]::new));
        try (Line line = toLeader("many")) {
            line.send(Line.produce("many", records).setAcks((short) 0), 9);
            line.send(unawaited("many", 0, 0), 9);
        }

        assertStored("many", values.size() + 1);
        assertThat(cluster.values("many"))
                .isEqualTo(Stream.concat(values.stream(), Stream.of("")).toList());
    }

    @Test
    void addedPartitionsMoveNoOther() throws Exception {
        cluster.create("grown", 6);
        List<Integer> before = leaders("grown", 6);

        cluster.weft.admin().topics().setPartitions("grown", 24).join();

        List<Integer> after = leaders("grown", 24);
        assertThat(after.subList(0, 6)).isEqualTo(before);
        assertThat(after.subList(6, 24)).contains(1, 2, 3);
    }

    /** Any listener takes an idempotent batch, so no request for metadata has to come between. */
    @Test
    void aListenerKnowsAPartitionAsSoonAsItHasBeenAdded() throws Exception {
        cluster.create("growing", 1);
        try (Line line = toLeader("growing")) {
            long producer = newProducer(line);
            for (int partition = 1; partition <= 10; partition++) {
                cluster.weft
                        .admin()
                        .topics()
                        .setPartitions("growing", partition + 1)
                        .join();
                line.send(to(partition, Line.produce("growing", batch(producer, 0, 0))), 9);
                assertThat(line.outcome()).isEqualTo(0L);
            }
        }
    }

    private static List<Integer> leaders(String topic, int partitions) throws Exception {
        List<MetadataResponsePartition> listed = List.of();
        while (listed.size() < partitions) {
            listed = metadata(1, 3, List.of(new MetadataRequestTopic().setName(topic)))
                    .topics()
                    .find(topic)
                    .partitions();
        }
        metadata(2, 3, List.of());
        metadata(3, 3, List.of());
        return listed.stream().map(MetadataResponsePartition::leaderId).toList();
    }

    private static void assertStored(String topic, int records) {
        try (Reader reader = cluster.weft.reader().topics(topic).open()) {
            for (int read = 0; read < records; ) {
                int more = reader.poll(Duration.ofSeconds(30)).size();
                assertThat(more).as("records after the first " + read).isPositive();
                read += more;
            }
        }
    }

    private static ProduceRequestData unawaited(String topic, int partition, int bytes) {
        MemoryRecords records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[bytes]));
        return to(partition, Line.produce(topic, records).setAcks((short) 0));
    }

    private static ProduceRequestData to(int partition, ProduceRequestData request) {
        request.topicData().iterator().next().partitionData().get(0).setIndex(partition);
        return request;
    }
}
