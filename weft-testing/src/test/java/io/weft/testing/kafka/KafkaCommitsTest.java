package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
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
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Committing a group's offsets, reading them back and deleting them. */
class KafkaCommitsTest extends OnThreeListeners {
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

    /**
     * The epoch 0 is that of a cluster which release 0.1 created, and also what Go's clients send when they have none.
     */
    @ParameterizedTest
    @CsvSource({
        "'', 0, NONE",
        "sarama, 0, NONE",
        "kafka-python, 0, NONE",
        "sarama, 7, OFFSET_OUT_OF_RANGE",
        "apache-kafka-java, 0, OFFSET_OUT_OF_RANGE",
        "built-on-librdkafka, 0, OFFSET_OUT_OF_RANGE"
    })
    void onlyAnEpochThatIsMeantIsChecked(String software, int epoch, Errors expected) throws Exception {
        String name = "epoch-" + epoch + software;
        cluster.create(name, 1);
        OffsetCommitRequestData commit = commitOf(name, new JoinGroupResponseData(), 1);
        commit.topics().get(0).partitions().get(0).setCommittedLeaderEpoch(epoch);
        ApiVersionsRequestData hello =
                new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1");

        try (Line line = line(coordinator(coordinator(1, 0, name), 0, name))) {
            line.call(hello, software.isEmpty() ? 0 : 3, ApiVersionsResponseData.class);

            assertThat(error(line.call(commit, 8, OffsetCommitResponseData.class)))
                    .isEqualTo(expected);
        }
    }

    /**
     * A commit reads back as it was made, whatever its number. kafkajs resets a group to the earliest offset by
     * committing -2.
     */
    @ParameterizedTest
    @CsvSource({
        "earliest, -2, ''",
        "earliest-noted, -2, why",
        "latest, -1, ''",
        "latest-noted, -1, why",
        "lowest, -9223372036854775808, ''",
        "zero, 0, why",
        "zero-like-a-mark, 0, weft:offset=fffffffffffffffe why",
        "more-like-a-mark, 7, weft:offset=fffffffffffffffe why"
    })
    void aCommitReadsBackFromEveryListener(String group, long offset, String metadata) throws Exception {
        cluster.create(group, 1);
        int coordinator = coordinator(1, 0, group);
        leader(coordinator, 3, group);
        try (Line line = line(coordinator)) {
            JoinGroupResponseData member = join(line, group, "");
            assertThat(commit(line, group, member, 30)).isEqualTo(Errors.NONE);

            OffsetCommitRequestData request = commitOf(group, member, offset);
            request.topics().get(0).partitions().get(0).setCommittedMetadata(metadata);
            assertThat(error(line.call(request, 8, OffsetCommitResponseData.class)))
                    .isEqualTo(Errors.NONE);
            assertCommitted(group, offset, metadata);

            assertThat(commit(line, group, member, 0)).isEqualTo(Errors.NONE);
            assertCommitted(group, 0, "");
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

    private static void assertCommitted(String group, long offset, String metadata) throws IOException {
        OffsetFetchRequestData request = new OffsetFetchRequestData()
                .setGroupId(group)
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(group).setPartitionIndexes(List.of(0))));
        for (int node = 1; node <= 3; node++) {
            try (Line line = line(node)) {
                assertThat(line.call(request, 7, OffsetFetchResponseData.class)
                                .topics()
                                .get(0)
                                .partitions())
                        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("committedLeaderEpoch")
                        .containsExactly(new OffsetFetchResponsePartition()
                                .setCommittedOffset(offset)
                                .setMetadata(metadata));
            }
        }
    }
}
