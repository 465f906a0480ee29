package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.GroupSubscribedToTopicException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.Test;

/** Deleting some of a group's offsets. */
class KafkaOffsetDeleteTest extends OnThreeListeners {
    @Test
    void onlyOffsetsOfTopicsThatNoMemberReadsAreDeleted() throws Exception {
        TopicPartition read = cluster.create("read", 1).get(0);
        List<TopicPartition> left = cluster.create("left", 2);
        try (KafkaConsumer<String, String> member = cluster.consumer("group.id=g", "enable.auto.commit=false")) {
            member.subscribe(List.of("read"));
            while (member.assignment().isEmpty()) {
                member.poll(Duration.ofMillis(20));
            }
            OffsetAndMetadata zero = new OffsetAndMetadata(0);
            member.commitSync(Map.of(read, zero, left.get(0), zero, left.get(1), zero));

            assertThatThrownBy(() -> delete("g", read)).hasCauseInstanceOf(GroupSubscribedToTopicException.class);
            assertThatThrownBy(() -> delete("g", new TopicPartition("left", 2)))
                    .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
            delete("g", left.get(0));
            assertThat(committed("g")).containsExactlyInAnyOrder(read, left.get(1));
        }
        delete("g", read);
        assertThat(committed("g")).containsExactly(left.get(1));
    }

    @Test
    void aGroupThatIsAbsentOrHasOtherMembersThanConsumersIsRefused() throws Exception {
        TopicPartition partition = cluster.create("other", 1).get(0);
        assertThatThrownBy(() -> delete("other", partition)).hasCauseInstanceOf(GroupIdNotFoundException.class);
        try (Line line = line(coordinator(1, 0, "other"))) {
            join(line, "other", "");
            assertThatThrownBy(() -> delete("other", partition)).hasCauseInstanceOf(GroupNotEmptyException.class);
        }
    }

    private static void delete(String group, TopicPartition partition) throws Exception {
        try (Admin admin = cluster.admin()) {
            admin.deleteConsumerGroupOffsets(group, Set.of(partition)).all().get();
        }
    }

    private static Set<TopicPartition> committed(String group) throws Exception {
        try (Admin admin = cluster.admin()) {
            return admin.listConsumerGroupOffsets(group)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .keySet();
        }
    }
}
