package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Java's producer gives a record up while its request lies in a paused listener. */
@Timeout(120)
class KafkaExpiryTest {
    @Test
    void aRecordThatIsReportedAsFailedIsNotStored(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false);
                KafkaProducer<String, String> producer =
                        cluster.producer("linger.ms=0", "request.timeout.ms=5000", "delivery.timeout.ms=5000")) {
            cluster.create("t", 1);
            producer.send(new ProducerRecord<>("t", "first")).get();

            cluster.nodes.node(1).pause();
            CompletableFuture<Exception> failure = new CompletableFuture<>();
            producer.send(new ProducerRecord<>("t", "expired"), (stored, thrown) -> failure.complete(thrown));
            failure.join();
            cluster.nodes.node(1).resume();

            for (int look = 0; look < 100; look++) {
                assertThat(cluster.values("t")).containsExactly("first");
                Thread.sleep(100);
            }
        }
    }
}
