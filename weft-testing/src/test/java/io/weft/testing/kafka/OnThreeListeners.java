package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Gives each class that extends it three real nodes with Kafka listeners. */
@Timeout(180)
@Isolated
abstract class OnThreeListeners {
    @AutoClose
    static KafkaCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new KafkaCluster(folder, 3, false);
    }

    static Line line(int node) throws IOException {
        return new Line(cluster.port(node));
    }

    static long newProducer(Line line) throws IOException {
        return line.call(new InitProducerIdRequestData().setTransactionalId(null), 4, InitProducerIdResponseData.class)
                .producerId();
    }

    /** Two records, whose values are their epoch and sequence. */
    static MemoryRecords batch(long producer, int epoch, int sequence) {
        SimpleRecord[] records = IntStream.of(sequence, sequence + 1)
                .mapToObj(number -> new SimpleRecord((epoch + "." + number).getBytes(UTF_8)))
                .toArray(SimpleRecord[]::new);
        return MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) epoch, sequence, records);
    }

    static void appendSurely(Line line, String topic, MemoryRecords records) throws IOException {
        Object outcome = line.append(topic, records);
        while (outcome == Errors.REQUEST_TIMED_OUT) {
            outcome = line.append(topic, records);
        }
        assertThat(outcome).isInstanceOf(Long.class);
    }
}
