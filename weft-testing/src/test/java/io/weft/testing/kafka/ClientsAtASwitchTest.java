package io.weft.testing.kafka;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kafka's own clients, which stay at a cluster that has handed over to its standby. */
@Timeout(200)
class ClientsAtASwitchTest {
    @Test
    void aMemberLosesItsPartitionsAndATransactionalProducerIsToldThePrimary(@TempDir Path folder) throws Exception {
        try (KafkaCluster east = new KafkaCluster(folder, 1, false);
                KafkaCluster west = new KafkaCluster(folder, 1, false, "follow=" + east.nodes.servers());
                KafkaConsumer<String, String> member = east.consumer("group.id=billing", "heartbeat.interval.ms=200");
                KafkaProducer<String, String> producer = east.producer("transactional.id=pay")) {
            east.create("orders", 1);
            producer.initTransactions();
            member.subscribe(List.of("orders"));
            while (member.assignment().isEmpty()) {
                member.poll(ofMillis(100));
            }
            west.weft.admin().standby().switchOver(ofSeconds(60), waiting -> {}).join();

            assertThatThrownBy(() -> member.poll(ofSeconds(30))).hasMessageContaining("policy");
            assertThat(member.assignment()).isEmpty();
            producer.beginTransaction();
            Future<?> sent = producer.send(new ProducerRecord<>("orders", "late"));
            producer.flush();
            assertThatThrownBy(sent::get).hasMessageContainingAll("only serves readers", west.nodes.servers());
        }
    }
}
