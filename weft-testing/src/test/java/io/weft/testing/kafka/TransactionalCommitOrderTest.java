package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offsets that a transaction has committed count as a group's last commit. */
class TransactionalCommitOrderTest extends OnThreeListeners {
    private static final long SILENCE_MS = 3_000;

    @ParameterizedTest
    @ValueSource(strings = {"reset", "deletion", "unassigned"})
    void aToolsHeldCallDoesNotUndoThem(String group) throws Exception {
        TopicPartition partition = cluster.create(group, 1).get(0);
        int node = coordinator(coordinator(1, 0, group), 0, group);
        try (Line consumer = line(node)) {
            JoinGroupResponseData member =
                    group.equals("unassigned") ? new JoinGroupResponseData() : join(consumer, group, "");
            commitInTransaction(partition, member, 10);
            try (Line tool = named(node, "librdkafka", "2.13.2")) {
                commitInTransaction(partition, member, 20);
                consumer.call(
                        new LeaveGroupRequestData().setGroupId(group).setMemberId(member.memberId()),
                        2,
                        LeaveGroupResponseData.class);
                Thread.sleep(SILENCE_MS);

                if (group.equals("deletion")) {
                    tool.send(new DeleteGroupsRequestData().setGroupsNames(List.of(group)), 2);
                } else {
                    tool.send(commitOf(group, new JoinGroupResponseData(), 0), 8);
                }

                assertThat(tool.isClosedByListener()).isTrue();
            }
        }
        assertThat(committed(group)).containsEntry(partition, 20L);
    }

    @Test
    void aMemberMayCommitBesideItsTransactions() throws Exception {
        TopicPartition partition = cluster.create("mixed", 1).get(0);
        try (Line consumer = line(coordinator(coordinator(1, 0, "mixed"), 0, "mixed"))) {
            JoinGroupResponseData member = join(consumer, "mixed", "");
            commitInTransaction(partition, member, 10);
            consumer.call(new HeartbeatRequestData().setGroupId("mixed"), 4, HeartbeatResponseData.class);

            assertThat(commit(consumer, "mixed", member, 11)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void theyCanBeDeletedAfterTheirTopic() throws Exception {
        TopicPartition partition = cluster.create("leftover", 1).get(0);
        commitInTransaction(partition, new JoinGroupResponseData(), 10);
        assertThat(committed("leftover")).containsKey(partition);
        try (Admin admin = cluster.admin()) {
            admin.deleteTopics(List.of("leftover")).all().get();
            admin.deleteConsumerGroupOffsets("leftover", Set.of(partition))
                    .all()
                    .get();
        }

        assertThat(committed("leftover")).isEmpty();
    }

    /** Each group reads the topic of its own name. */
    @SuppressWarnings("removal")
    private static void commitInTransaction(TopicPartition partition, JoinGroupResponseData member, long offset) {
        try (KafkaProducer<String, String> producer = cluster.producer("transactional.id=" + partition.topic())) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.sendOffsetsToTransaction(
                    Map.of(partition, new OffsetAndMetadata(offset)),
                    new ConsumerGroupMetadata(
                            partition.topic(), member.generationId(), member.memberId(), Optional.empty()));
            producer.commitTransaction();
        }
    }

    private static Map<TopicPartition, Long> committed(String group) throws Exception {
        try (Admin admin = cluster.admin()) {
            return admin
                    .listConsumerGroupOffsets(group, new ListConsumerGroupOffsetsOptions().requireStable(true))
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .entrySet()
                    .stream()
                    .collect(Collectors.toMap(
                            Map.Entry::getKey, each -> each.getValue().offset()));
        }
    }
}
