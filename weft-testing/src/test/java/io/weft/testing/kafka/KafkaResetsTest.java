package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Resets of groups whose members have left, by tools that do not try again. */
class KafkaResetsTest extends OnThreeListeners {
    private static final long SILENCE_MS = 3_000;

    @Test
    void aGroupThatEmptiesLeavesIdleProducersAndOtherGroupsConsumersConnected() throws Exception {
        String group = cluster.create("job", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        String own = "own";
        for (int i = 0; coordinator(node, 0, own) != node; i++) {
            own = "own-" + i;
        }
        cluster.create(own, 1);
        try (Line producer = named(node, "librdkafka", "2.13.2");
                Line assigned = named(node, "librdkafka", "2.13.2")) {
            commit(assigned, own, new JoinGroupResponseData(), 1).maybeThrow();
            commitAndLeave(node, group);
            Thread.sleep(SILENCE_MS);

            assertThat(commit(assigned, own, new JoinGroupResponseData(), 2)).isEqualTo(Errors.NONE);
            assertThat(producer.call(new MetadataRequestData(), 9, MetadataResponseData.class)
                            .brokers())
                    .isNotEmpty();
        }
    }

    @Test
    void aSilentToolsResetPassesOnItsNextConnection() throws Exception {
        String group = cluster.create("silent", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        try (Line tool = named(node, "librdkafka", "2.13.2")) {
            commitAndLeave(node, group);
            Thread.sleep(SILENCE_MS);
            tool.send(commitOf(group, new JoinGroupResponseData(), 0), 8);
            assertThat(tool.isClosedByListener()).isTrue();
        }
        try (Line tool = named(node, "librdkafka", "2.13.2")) {
            assertThat(commit(tool, group, new JoinGroupResponseData(), 0)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/kafka-idle-tools-reset-fails-once.md")
    void aSilentToolsTimelyResetPassesAtOnce() throws Exception {
        String group = cluster.create("timely", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        try (Line tool = named(node, "librdkafka", "2.13.2")) {
            commitAndLeave(node, group);
            Thread.sleep(SILENCE_MS);
            coordinator(node % 3 + 1, 0, group);
            assertThat(commit(tool, group, new JoinGroupResponseData(), 0)).isEqualTo(Errors.NONE);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"librdkafka", "sarama"})
    void onAProducersConnectionOnlyAResetThatEndsALongSilenceIsRefused(String software) throws Exception {
        String group = cluster.create("shared-" + software, 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        MetadataRequestData ask =
                new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(group)));
        try (Line abandoned = named(node, software, "2.13.2");
                Line live = named(node, software, "2.13.2")) {
            abandoned.call(ask, 9, MetadataResponseData.class);
            live.call(ask, 9, MetadataResponseData.class);
            commitAndLeave(node, group);

            abandoned.send(commitOf(group, new JoinGroupResponseData(), 0), 8);
            assertThat(abandoned.isClosedByListener()).isTrue();
            assertThat(cluster.weft.groups().describe(group).partitionOffsets()).containsEntry(group + "/0", 7L);

            live.call(ask, 9, MetadataResponseData.class);
            assertThat(commit(live, group, new JoinGroupResponseData(), 0)).isEqualTo(Errors.NONE);
        }
    }

    private static void commitAndLeave(int node, String group) throws IOException {
        try (Line consumer = line(node)) {
            JoinGroupResponseData member = join(consumer, group, "");
            commit(consumer, group, member, 7).maybeThrow();
            consumer.call(
                    new LeaveGroupRequestData().setGroupId(group).setMemberId(member.memberId()),
                    2,
                    LeaveGroupResponseData.class);
        }
    }
}
