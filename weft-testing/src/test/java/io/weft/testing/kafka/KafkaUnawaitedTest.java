package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Reader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Batches with acks=0, which nobody sends again. */
@Timeout(180)
@Isolated
class KafkaUnawaitedTest {
    @AutoClose
    private static KafkaCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new KafkaCluster(folder, 1, false, "batch.max.bytes=4KiB");
    }

    @Test
    void theFirstIsPublishedThoughItLayBehindARequestForMetadataAtTheClose() throws Exception {
        cluster.create("behind", 1);
        try (Line line = new Line(cluster.port(1))) {
            line.send(new MetadataRequestData().setTopics(null), 9);
            line.send(produce("behind", "last words").setAcks((short) 0), 9);
        }

        awaitOne("behind");
    }

    @Test
    void itIsNotLostWithABatchBeforeItThatIsTooLarge() throws Exception {
        cluster.create("after", 1);
        try (Line line = new Line(cluster.port(1))) {
            line.send(produce("after", "x".repeat(5_000)), 9);
            line.send(produce("after", "small").setAcks((short) 0), 9);

            assertThat(line.outcome()).isEqualTo(Errors.MESSAGE_TOO_LARGE);
            awaitOne("after");
        }
        assertThat(cluster.values("after")).isEqualTo(List.of("small"));
    }

    private static void awaitOne(String topic) {
        try (Reader reader = cluster.weft.reader().topics(topic).open()) {
            assertThat(reader.poll(Duration.ofSeconds(30))).hasSize(1);
        }
    }

    private static ProduceRequestData produce(String topic, String value) {
        return Line.produce(
                topic, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value.getBytes(UTF_8))));
    }
}
