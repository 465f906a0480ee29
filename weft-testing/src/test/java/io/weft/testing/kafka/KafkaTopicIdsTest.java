package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.weft.client.TopicAdmin;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.topic.TopicMessages.Reason;
import io.weft.protocol.topic.TopicMessages.Refused;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** An id names one topic, and no later one of its name. */
class KafkaTopicIdsTest extends OnThreeListeners {
    private static final long HELD_MS = 1_500;

    @Test
    void aTopicIsDescribedAndDeletedByTheIdThatItsCreationGave() throws Exception {
        try (Admin admin = cluster.admin()) {
            Uuid id = create(admin, "known");
            Uuid unknown = new Uuid(7, 7);
            TopicCollection.TopicIdCollection both = TopicCollection.ofTopicIds(List.of(id, unknown));

            TopicDescription described = admin.describeTopics(TopicCollection.ofTopicIds(List.of(id)))
                    .topicIdValues()
                    .get(id)
                    .get();
            assertThat(described.name()).isEqualTo("known");
            assertThatThrownBy(admin.describeTopics(both).topicIdValues().get(unknown)::get)
                    .hasCauseInstanceOf(UnknownTopicIdException.class);

            Map<Uuid, KafkaFuture<Void>> deleted = admin.deleteTopics(both).topicIdValues();
            deleted.get(id).get();
            assertThatThrownBy(deleted.get(unknown)::get).hasCauseInstanceOf(UnknownTopicIdException.class);
            assertThat(admin.listTopics().names().get()).doesNotContain("known");
        }
    }

    /** Nothing is published meanwhile, so the two topics begin at one position. */
    @Test
    void aHeldDeletionByIdSparesANewerTopicAndATimelyOneIsNotRefused() throws Exception {
        try (Admin admin = cluster.admin();
                Line held = named(1, "sarama", "1");
                Line timely = named(2, "sarama", "1")) {
            Uuid first = create(admin, "twin");
            topics().delete("twin").join();
            Uuid second = create(admin, "twin");
            Thread.sleep(HELD_MS);

            assertThat(delete(held, byId(first))).isEqualTo(Errors.UNKNOWN_TOPIC_ID);
            assertThat(record("twin").isDeleted()).isFalse();
            assertThat(delete(timely, byId(second))).isEqualTo(Errors.NONE);
            assertThat(record("twin").isDeleted()).isTrue();
        }
    }

    @Test
    void theRootSparesATopicThatWasCreatedAfterAListenerLookedItsIdUp() {
        topics().create("raced", Map.of()).join();
        Topic first = record("raced");
        topics().delete("raced").join();
        topics().create("raced", Map.of()).join();

        assertThat(topics().change(List.of(new TopicChange.DeleteExactly("raced", first.born())), false)
                        .join())
                .extracting(Refused::change, Refused::reason)
                .containsExactly(tuple(0, Reason.NOT_FOUND));
        assertThat(record("raced").isDeleted()).isFalse();
    }

    @Test
    void aDeletionByNameIsGuardedInTheNewestVersionToo() throws Exception {
        cluster.create("by-name", 1);
        try (Line held = named(1, "sarama", "1")) {
            topics().delete("by-name").join();
            cluster.create("by-name", 1);
            Thread.sleep(HELD_MS);
            assertThat(delete(held, new DeleteTopicState().setName("by-name"))).isEqualTo(Errors.NOT_CONTROLLER);
        }
        assertThat(record("by-name").isDeleted()).isFalse();
    }

    @Test
    void aDeletionGivesEitherANameOrAnId() throws Exception {
        Uuid id;
        try (Admin admin = cluster.admin()) {
            id = create(admin, "both");
        }
        // A connection that was silent through a slow creation would have its deletion refused as late.
        try (Line tool = line(1)) {
            assertThat(delete(tool, byId(id).setName("both"))).isEqualTo(Errors.INVALID_REQUEST);
            assertThat(delete(tool, byId(Uuid.ZERO_UUID))).isEqualTo(Errors.INVALID_REQUEST);
        }
        assertThat(record("both").isDeleted()).isFalse();
    }

    private static Uuid create(Admin admin, String name) throws Exception {
        return admin.createTopics(List.of(new NewTopic(name, 1, (short) 1)))
                .topicId(name)
                .get();
    }

    private static DeleteTopicState byId(Uuid id) {
        return new DeleteTopicState().setName(null).setTopicId(id);
    }

    private static Errors delete(Line line, DeleteTopicState topic) throws IOException {
        return Errors.forCode(
                line.call(new DeleteTopicsRequestData().setTopics(List.of(topic)), 6, DeleteTopicsResponseData.class)
                        .responses()
                        .iterator()
                        .next()
                        .errorCode());
    }

    private static Topic record(String name) {
        return topics().records(List.of(name)).join().get(0);
    }

    private static TopicAdmin topics() {
        return cluster.weft.admin().topics();
    }
}
