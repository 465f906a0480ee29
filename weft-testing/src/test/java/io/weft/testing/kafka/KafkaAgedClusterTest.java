package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.publish.Stamps;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A cluster that has deleted so many names that any new one may be among them. */
@Timeout(180)
@Isolated
class KafkaAgedClusterTest {
    @Test
    void aNewProducerOfOldRecordsCarriesOnInOrder(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false)) {
            age(cluster);
            cluster.create("aged", 1);
            List<Future<RecordMetadata>> sent = new ArrayList<>();
            try (KafkaProducer<String, String> producer = cluster.producer("batch.size=100", "linger.ms=0")) {
                IntStream.range(0, 500)
                        .forEach(i -> sent.add(producer.send(new ProducerRecord<>("aged", null, 1234L, null, "" + i))));
                producer.flush();
            }

            assertThat(cluster.values("aged"))
                    .isEqualTo(IntStream.range(0, 500).mapToObj(i -> "" + i).toList());
            for (int i = 0; i < sent.size(); i++) {
                assertThat(sent.get(i).get().offset()).isEqualTo(i);
            }
        }
    }

    /** Deleting a name counts for all its terms, so one with a high term fills its bucket's filter. A stamp of the future does not count. */
    private static void age(KafkaCluster cluster) {
        String[] names = new String[Buckets.COUNT];
        IntStream.range(0, 32 * Buckets.COUNT).forEach(i -> names[Buckets.ofName("old-" + i)] = "old-" + i);
        int yesterday = (int) (System.currentTimeMillis() / Stamps.HOUR_MS) - 27;
        for (String name : names) {
            for (int stamp : new int[] {yesterday, Stamps.MAX}) {
                cluster.weft
                        .publisher()
                        .name(name)
                        .term(Integer.MAX_VALUE)
                        .stamp(stamp)
                        .open()
                        .closeAsync();
                cluster.weft.deletePublisherName(name);
            }
        }
    }
}
