package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.client.Publisher;
import io.weft.protocol.batch.Compression;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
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
}
