package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weft.client.TopicAdmin;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A client that repeats a refused call is refused wherever the call could undo a change, however briefly it may have been held. */
class KafkaRepeatedChangesTest extends OnThreeListeners {
    @Test
    void javasDeletionSparesATopicThatWasCreatedAMomentAgo() throws Exception {
        cluster.create("brief", 1);
        try (Line held = named(1, "apache-kafka-java", "4")) {
            topics().delete("brief").join();
            topics().create("brief", Map.of()).join();
            assertThatIOException().isThrownBy(() -> AdminCalls.delete(held, "brief"));
        }
        assertThat(topics().describe("brief").join().name()).isEqualTo("brief");
    }

    @Test
    void itsSettingSparesATopicThatDidNotExistWhenItWasSent() throws Exception {
        try (Line held = named(1, "apache-kafka-java", "4")) {
            topics().create("newborn", Map.of("retention.time", "30d")).join();
            assertThatIOException().isThrownBy(() -> AdminCalls.retain(held, "newborn", 1));
        }
        assertThat(topics().describe("newborn").join().settings()).containsEntry("retention.time", "30d");
    }

    @Test
    void kafkaJsIsRefusedOnceForADeletionOfRecordsOrOfATopic() throws Exception {
        cluster.create("scripted", 1);
        try (KafkaProducer<String, String> producer = cluster.producer();
                Line purger = line(1);
                Line deleter = line(1)) {
            for (Line line : List.of(purger, deleter)) {
                AdminCalls.delete(line, "absent");
            }
            try (Line other = named(2, "librdkafka", "1")) {
                AdminCalls.purge(other, "scripted", 0).maybeThrow();
            }
            producer.send(new ProducerRecord<>("scripted", "new")).get();

            assertThat(List.of(AdminCalls.purge(purger, "scripted", 0), AdminCalls.delete(deleter, "scripted")))
                    .containsOnly(Errors.NOT_CONTROLLER);
            assertThat(cluster.values("scripted")).containsExactly("new");
            assertThat(AdminCalls.delete(deleter, "scripted")).isEqualTo(Errors.NONE);
        }
        assertThat(topics().records(List.of("scripted")).join()).allMatch(topic -> topic.isDeleted());
    }

    @Test
    void javasRealClientNoticesNoRefusal() throws Exception {
        try (Admin admin = cluster.admin()) {
            for (int round = 0; round < 5; round++) {
                admin.createTopics(List.of(new NewTopic("cycle", 1, (short) 1)))
                        .all()
                        .get();
                topics().set("cycle", Map.of("retention.time", "30d")).join();
                admin.deleteTopics(List.of("cycle")).all().get();
            }
            assertThat(admin.listTopics().names().get()).doesNotContain("cycle");
        }
    }

    private static TopicAdmin topics() {
        return cluster.weft.admin().topics();
    }
}
