package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A commit reads back as it was made, whatever its number. kafkajs resets a group to the earliest offset by committing -2. */
class KafkaNegativeOffsetsTest extends OnThreeListeners {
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
