package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Two groups commit the same number, one before a renumbering and one after it. Only the second has lost records. */
class KafkaStampedCommitsTest extends OnThreeListeners {
    private static final String LIKE_A_STAMP = "weft:base=999999 why";

    @Test
    void onlyACommitFromBeforeTheRenumberingIsMoved() throws Exception {
        for (String topic : new String[] {"first", "second"}) {
            TopicPartition partition = cluster.create(topic, 1).get(0);
            long from = cluster.weft.log().bounds().end();
            try (Publisher publisher = cluster.weft.publisher().open()) {
                IntStream.range(0, 130).forEach(i -> publisher.publish(i < 30 ? "other" : topic, new byte[1]));
            }
            commit("before", partition, new OffsetAndMetadata(70, LIKE_A_STAMP));
            cluster.weft.admin().forceTrim(from + 10).join();
            commit("after", partition, new OffsetAndMetadata(from + 70, "why"));
            try (Admin admin = cluster.admin()) {
                admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(from + 90)))
                        .all()
                        .get();
            }

            // The second topic's old offsets lie below all its new ones, so a fetch can tell them apart.
            assertThat(committed("before", partition))
                    .returns(from == 0 ? 90L : 70L, OffsetAndMetadata::offset)
                    .returns(LIKE_A_STAMP, OffsetAndMetadata::metadata);
            assertThat(committed("after", partition))
                    .returns(from + 70, OffsetAndMetadata::offset)
                    .returns("why", OffsetAndMetadata::metadata);
        }
    }

    @Test
    void aConsumerWithTheDefaultResetStaysAtANumberThatTwoRecordsHaveHad() throws Exception {
        TopicPartition partition = cluster.create("reused", 1).get(0);
        long from = cluster.weft.log().bounds().end();
        try (Publisher publisher = cluster.weft.publisher().open()) {
            IntStream.range(0, 130).forEach(i -> publisher.publish(i < 30 ? "other" : "reused", new byte[1]));
        }
        cluster.weft.admin().forceTrim(from + 10).join();
        cluster.weft.admin().trim(from + 90).join();

        try (KafkaConsumer<String, String> consumer = cluster.consumer("auto.offset.reset=latest")) {
            consumer.assign(Set.of(partition));
            consumer.seek(partition, from + 70);
            assertThatThrownBy(() -> consumer.poll(ofSeconds(30))).hasMessageContaining("corrupt message");
            assertThat(consumer.position(partition)).isEqualTo(from + 70);
            consumer.seekToBeginning(Set.of(partition));
            assertThat(consumer.poll(ofSeconds(30))).first().returns(from + 90, ConsumerRecord::offset);
        }
    }

    private void commit(String group, TopicPartition partition, OffsetAndMetadata offset) {
        try (KafkaConsumer<String, String> consumer = cluster.consumer("group.id=" + group)) {
            consumer.commitSync(Map.of(partition, offset));
        }
    }

    private OffsetAndMetadata committed(String group, TopicPartition partition) {
        try (KafkaConsumer<String, String> consumer = cluster.consumer("group.id=" + group)) {
            return consumer.committed(Set.of(partition)).get(partition);
        }
    }
}
