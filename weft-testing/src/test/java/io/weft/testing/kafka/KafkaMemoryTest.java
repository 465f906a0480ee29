package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.client.Publisher;
import io.weft.protocol.batch.Compression;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A node with the default settings on a small machine. */
@Timeout(180)
@Isolated
class KafkaMemoryTest {
    private static final int RECORDS = 4_000;

    @Test
    void aConsumerCanReadMoreThanTheNodeHasMemory(@TempDir Path folder) throws Exception {
        Layout small = new Layout().jvmOption(1, "-XX:MaxDirectMemorySize=256m");
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, small);
                Publisher publisher =
                        cluster.weft.publisher().compression(Compression.LZ4).open();
                KafkaConsumer<String, String> consumer = cluster.consumer()) {
            List<TopicPartition> partitions = cluster.create("large", 1);
            IntStream.range(0, RECORDS).forEach(i -> publisher.publish("large", new byte[100_000]));
            publisher.flush();

            consumer.assign(partitions);
            int read = 0;
            while (read < RECORDS && cluster.nodes.node(1).isRunning()) {
                read += consumer.poll(Duration.ofMillis(100)).count();
            }

            assertThat(read).isEqualTo(RECORDS);
        }
    }

    @Test
    void consumersOfTheLargestRecordsTakeTurns(@TempDir Path folder) throws Exception {
        int consumers = 24;
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, new Layout().jvmOption(1, "-XX:MaxRAM=1g"));
                Publisher publisher =
                        cluster.weft.publisher().maxMessageBytes(8 << 20).open()) {
            List<TopicPartition> partitions = cluster.create("large", 1);
            IntStream.range(0, consumers)
                    .forEach(
                            i -> publisher.publish("large", new byte[8_000_000]).join());
            List<CompletableFuture<Long>> offsets = IntStream.range(0, consumers)
                    .mapToObj(offset -> CompletableFuture.supplyAsync(
                            () -> firstOffsetFrom(cluster, partitions, offset), task -> new Thread(task).start()))
                    .toList();
            assertThat(offsets)
                    .map(CompletableFuture::join)
                    .isEqualTo(LongStream.range(0, consumers).boxed().toList());
            assertThat(Files.readString(cluster.nodes.node(1).log())).doesNotContain("OutOf");
        }
    }

    private static long firstOffsetFrom(KafkaCluster cluster, List<TopicPartition> partitions, long offset) {
        try (KafkaConsumer<String, String> consumer = cluster.consumer()) {
            consumer.assign(partitions);
            consumer.seek(partitions.get(0), offset);
            while (cluster.nodes.node(1).isRunning()) {
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
                    return record.offset();
                }
            }
            return -1;
        }
    }
}
