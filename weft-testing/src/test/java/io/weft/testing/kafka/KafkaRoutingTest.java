package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.KafkaPartitions;
import io.weft.client.Message;
import io.weft.client.MessageView;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import java.time.Duration;
import java.util.List;
import java.util.function.ToIntFunction;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A Weft program publishes again what a Kafka producer has put in partitions of its own choice. */
class KafkaRoutingTest extends OnThreeListeners {
    private static final int KEYS = 60;

    @Test
    void aCopyWithTheRoutingNumberKeepsPartitionAndSlot() throws Exception {
        copy("odd", 5, MessageView::routing, view -> Publisher.BY_ROUTING);

        assertThat(cluster.readAll("odd-copy"))
                .hasSize(KEYS)
                .allMatch(copy -> copy.slot() == Message.slotOf(copy.key()));
    }

    @Test
    void andWithThePartitionAlsoIfTheirNumberIsEven() throws Exception {
        copy("even", 6, MessageView::routing, view -> view.toMessage().partition());

        assertThat(cluster.readAll("even-copy"))
                .hasSize(KEYS)
                .allMatch(copy -> copy.slot() == Message.slotOf(copy.key()));
    }

    @Test
    void oneWithThePartitioningNumberKeepsThePartition() throws Exception {
        copy("chosen", 6, KafkaPartitions::partitioning, view -> Publisher.BY_ROUTING);
    }

    private void copy(String topic, int count, ToIntFunction<MessageView> routing, ToIntFunction<MessageView> partition)
            throws Exception {
        cluster.create(topic, count);
        List<TopicPartition> copies = cluster.create(topic + "-copy", count);
        try (KafkaProducer<String, String> producer = cluster.producer()) {
            for (int i = 0; i < KEYS; i++) {
                producer.send(new ProducerRecord<>(topic, i % count, "key" + i, "" + i % count));
            }
        }
        try (Publisher out = cluster.weft.publisher().open();
                Reader in = cluster.weft.reader().topics(topic).untilEnd().open()) {
            while (!in.isFinished()) {
                in.poll(Duration.ofSeconds(1), view -> {
                    Message message = view.toMessage();
                    assertThat(message.slot()).isEqualTo(Message.slotOf(message.key()));
                    out.publish(
                            topic + "-copy",
                            routing.applyAsInt(view),
                            partition.applyAsInt(view),
                            message.timestamp(),
                            message.key(),
                            List.of(),
                            message.value());
                });
            }
        }

        assertThat(cluster.fetchAll(copies))
                .hasSize(KEYS)
                .allMatch(record -> record.value().equals("" + record.partition()));
    }
}
