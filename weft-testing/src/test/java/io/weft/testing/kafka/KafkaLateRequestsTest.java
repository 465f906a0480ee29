package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that carry no sequence number, and are served after their senders have given up on them and gone on. */
class KafkaLateRequestsTest extends OnThreeListeners {
    private static final JoinGroupResponseData NO_MEMBER = new JoinGroupResponseData();

    /** The abandoned connections stay open, as they do when the network loses their end. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPausedListenerWritesNothingAfterItsSuccessorHas(boolean wroteBefore) throws Exception {
        String topic = cluster.create("paused-" + wroteBefore, 1).get(0).topic();
        int first = leader(topic);
        List<String> expected = new ArrayList<>(List.of("v1", "v2", "v3", "v4"));
        try (Line old = toLeader(topic);
                Line delayed = toLeader(topic)) {
            greet(old);
            greet(delayed);
            if (wroteBefore) {
                assertThat(old.append(topic, plain("v0"))).isInstanceOf(Long.class);
                expected.add(0, "v0");
            }
            cluster.nodes.node(first).pause();
            try {
                old.send(Line.produce(topic, plain("v1")), 9);
                int next = leader(first % 3 + 1, 2, topic);
                for (String value : List.of("v1", "v2", "v3")) {
                    appendAt(next, topic, value);
                }
            } finally {
                cluster.nodes.node(first).resume();
            }

            assertThat(old.outcome()).isIn(Errors.NOT_LEADER_OR_FOLLOWER, Errors.REQUEST_TIMED_OUT);
            cluster.nodes.awaitReady();
            assertThat(leader(first, 3, topic)).isEqualTo(first);
            appendAt(first, topic, "v4");
            assertThat(delayed.append(topic, plain("v1"))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
            assertThat(delayed.isClosedByListener()).isTrue();
        }
        assertThat(cluster.values(topic)).isEqualTo(expected);
    }

    @Test
    void norDoesItWriteWhatWaitedToBeAccepted() throws Exception {
        String topic = cluster.create("backlog", 1).get(0).topic();
        int first = leader(topic);
        cluster.nodes.node(first).pause();
        try (Line waiting = line(first)) {
            try {
                appendAt(leader(first % 3 + 1, 2, topic), topic, "v2");
            } finally {
                cluster.nodes.node(first).resume();
            }
            cluster.nodes.awaitReady();
            assertThat(leader(first, 3, topic)).isEqualTo(first);

            assertThat(waiting.append(topic, plain("v1"))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        }
    }

    /**
     * It counts requests for each broker id, so it sends on to a new leader while a batch is open at the former. Only if the
     * former's address changes does it give that batch up, and send it first.
     */
    @Test
    void librdkafkasRetryIsNotStoredAfterWhatItSentToTheNextLeader() throws Exception {
        String topic = cluster.create("overtaken", 1).get(0).topic();
        int first = leader(topic);
        boolean givenUp;
        try (Line old = toLeader(topic);
                Line other = named(first % 3 + 1, "librdkafka", "2.0.2")) {
            assertThat(changesAddress(other, topic, first)).isFalse();
            greet(old);
            cluster.nodes.node(first).pause();
            try {
                old.send(Line.produce(topic, plain("v1")), 9);
                int next = leader(first % 3 + 1, 2, topic);
                givenUp = changesAddress(other, topic, first);
                if (givenUp) {
                    appendAt(next, topic, "v1");
                }
                appendAt(next, topic, "v2");
            } finally {
                cluster.nodes.node(first).resume();
            }
            Object outcome = old.outcome();
            cluster.nodes.awaitReady();
            if (!givenUp && outcome instanceof Errors error && error.exception() instanceof RetriableException) {
                appendAt(leader(first, 3, topic), topic, "v1");
            }
        }
        assertThat(cluster.values(topic)).containsExactly("v1", "v2");
    }

    @Test
    void librdkafkaAloneIsToldOnceToLeaveThoseThatLosePartitionsToANewcomer() throws Exception {
        cluster.create("newcomer", 12);
        cluster.nodes.node(2).kill();
        metadata(1, 2, List.of());
        try (Line librdkafka = named(1, "confluent-kafka-python", "2.13.2-rdkafka-2.13.2");
                Line java = named(1, "apache-kafka-java", "4")) {
            assertThat(changesAddress(librdkafka, "newcomer", 3)).isFalse();
            cluster.nodes.up();
            metadata(1, 3, List.of());

            assertThat(changesAddress(librdkafka, "newcomer", 3)).isTrue();
            assertThat(changesAddress(librdkafka, "newcomer", 3)).isFalse();
            assertThat(changesAddress(java, "newcomer", 3)).isFalse();
        }
    }

    @Test
    void librdkafkasDescriptionsListEachNodeOnceAfterAMove() throws Exception {
        cluster.create("described", 12);
        try (Line line = olderThanAMove("described")) {
            MetadataRequestData ask = new MetadataRequestData().setAllowAutoTopicCreation(false);
            assertThat(line.call(ask, 9, MetadataResponseData.class).brokers()).hasSize(3);
            ask.setTopics(List.of(new MetadataRequestTopic().setName("described")));
            assertThat(line.call(ask, 9, MetadataResponseData.class).brokers()).hasSize(3);

            assertThat(changesAddress(line, "described", 3))
                    .as("a producer is still told")
                    .isTrue();
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/kafka-topic-listing-repeats-nodes.md", withExceptions = AssertionError.class)
    void soDoesItsListingOfATopic() throws Exception {
        cluster.create("listed", 12);
        try (Line line = olderThanAMove("listed")) {
            assertThat(changesAddress(line, "listed", 3)).isFalse();
        }
    }

    /** It may have a request open at a former leader, on another connection. */
    @Test
    @ExpectedToFail(value = "journal/bugs/kafka-held-up-request-lands-late.md", withExceptions = AssertionError.class)
    void aProducerThatFirstHearsOfAMoveOnANewConnectionIsToldToo() throws Exception {
        cluster.create("unaware", 12);
        olderThanAMove("unaware").close();
        try (Line since = named(1, "librdkafka", "2.13.2")) {
            assertThat(changesAddress(since, "unaware", 3)).isTrue();
        }
    }

    private Line olderThanAMove(String topic) throws Exception {
        cluster.nodes.node(2).kill();
        metadata(1, 2, List.of());
        Line line = named(1, "librdkafka", "2.13.2");
        changesAddress(line, topic, 3);
        cluster.nodes.up();
        metadata(1, 3, List.of());
        return line;
    }

    /** Whether metadata gives a node another address. It must leave it with its own. */
    private static boolean changesAddress(Line line, String topic, int node) throws IOException {
        MetadataRequestData request =
                new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic)));
        boolean changed = false;
        int port = cluster.port(node);
        for (MetadataResponseData.MetadataResponseBroker broker :
                line.call(request, 9, MetadataResponseData.class).brokers()) {
            if (broker.nodeId() == node) {
                changed |= broker.port() != port;
                port = broker.port();
            }
        }
        assertThat(port).isEqualTo(cluster.port(node));
        return changed;
    }

    @Test
    void onlyAFailedListenersPartitionsMove() throws Exception {
        cluster.create("spread", 12);
        List<Integer> before = leaders(3);
        assertThat(List.of(1, 2, 3)).allMatch(node -> Collections.frequency(before, node) >= 3);
        cluster.nodes.node(2).kill();
        try {
            List<Integer> after = leaders(2);
            assertThat(IntStream.range(0, 12))
                    .allMatch(i -> before.get(i).equals(after.get(i)) == (before.get(i) != 2));
        } finally {
            cluster.nodes.up();
        }
        assertThat(leaders(3)).isEqualTo(before);
    }

    private static List<Integer> leaders(int listed) throws Exception {
        return metadata(1, listed, List.of(new MetadataRequestTopic().setName("spread")))
                .topics()
                .find("spread")
                .partitions()
                .stream()
                .map(partition -> partition.leaderId())
                .toList();
    }

    @Test
    void producersWithoutIdempotenceShareTheirPartitionsLeaderAndOthersSendThemThere() throws Exception {
        cluster.create("shared", 1);
        List<String> values = IntStream.range(0, 40).mapToObj(i -> "" + i).toList();
        try (Line one = toLeader("shared");
                Line two = toLeader("shared");
                Line astray = line(leader(leader("shared") % 3 + 1, 3, "shared") % 3 + 1)) {
            for (String value : values) {
                Line line = value.hashCode() % 2 == 0 ? one : two;
                assertThat(line.append("shared", plain(value))).isInstanceOf(Long.class);
                assertThat(astray.append("shared", plain("astray"))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
            }
        }
        assertThat(cluster.values("shared")).isEqualTo(values);
    }

    @Test
    void aLateCommitOfSomeoneWhoIsNoMemberUndoesNeitherProgressNorARewind() throws Exception {
        String group = cluster.create("assigned", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        try (Line first = line(node)) {
            assertThat(commit(first, group, NO_MEMBER, 5)).isEqualTo(Errors.NONE);
            try (Line second = line(node)) {
                assertThat(commit(second, group, NO_MEMBER, 7)).isEqualTo(Errors.NONE);
                assertLate(first, group, 6, 7);
                try (Line third = line(node)) {
                    assertThat(commit(third, group, NO_MEMBER, 2)).isEqualTo(Errors.NONE);
                    assertLate(second, group, 8, 2);
                    assertThat(commit(third, group, NO_MEMBER, 3)).isEqualTo(Errors.NONE);
                }
            }
        }
    }

    /** A tool that resets offsets may not try again, so it must not be taken for late when its group is only loaded. */
    @Test
    void aResetPassesAtOnceIfNoOtherListenerHasHadTheGroup() throws Exception {
        String group = cluster.create("reset", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        Groups groups = cluster.weft.groups();
        try (Line old = line(node)) {
            greet(old);
            try (Line consumer = line(node)) {
                assertThat(commit(consumer, group, NO_MEMBER, 7)).isEqualTo(Errors.NONE);
                groups.commitOffsets(group, groups.fenceAsync(group).join() + (1L << 40), Map.of());
                assertThat(commit(consumer, group, NO_MEMBER, 7)).isEqualTo(Errors.NOT_COORDINATOR);
            }
            try (Line tool = line(node)) {
                greet(tool);
                assertLate(old, group, 6, 7);
                assertThat(commit(tool, group, NO_MEMBER, 0)).isEqualTo(Errors.NONE);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aToolWithAnOldConnectionCanResetAGroupWhoseMembersHaveLeft(boolean moved) throws Exception {
        String group = cluster.create("left-" + moved, 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        Groups groups = cluster.weft.groups();
        try (Line tool = line(node)) {
            greet(tool);
            try (Line consumer = line(node)) {
                JoinGroupResponseData member = join(consumer, group, "");
                assertThat(commit(consumer, group, member, 7)).isEqualTo(Errors.NONE);
                LeaveGroupRequestData leave =
                        new LeaveGroupRequestData().setGroupId(group).setMemberId(member.memberId());
                assertThat(consumer.call(leave, 2, LeaveGroupResponseData.class).errorCode())
                        .isZero();
                if (moved) {
                    long fence = groups.fenceAsync(group).join() + (1L << 40);
                    groups.commitOffsets(group, fence, Map.of(group + "/0", new GroupInfo.Offset(8, "")));
                    assertThat(commit(consumer, group, NO_MEMBER, 8)).isEqualTo(Errors.NOT_COORDINATOR);
                }
            }

            assertThat(commit(tool, group, NO_MEMBER, 0)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aMemberOnAnotherTopicDoesNotMakeAStandaloneConsumersCommitLate() throws Exception {
        String group = cluster.create("standalone", 1).get(0).topic();
        String other = cluster.create("standalone-other", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        try (Line standalone = line(node);
                Line consumer = line(node)) {
            standalone.call(
                    new ApiVersionsRequestData()
                            .setClientSoftwareName("apache-kafka-java")
                            .setClientSoftwareVersion("4"),
                    3,
                    ApiVersionsResponseData.class);
            assertThat(commit(standalone, group, NO_MEMBER, 2)).isEqualTo(Errors.NONE);
            JoinGroupResponseData member = join(consumer, group, "");
            OffsetCommitRequestData elsewhere = commitOf(group, member, 1);
            elsewhere.topics().get(0).setName(other);
            consumer.call(elsewhere, 8, OffsetCommitResponseData.class);
            consumer.call(
                    new LeaveGroupRequestData().setGroupId(group).setMemberId(member.memberId()),
                    2,
                    LeaveGroupResponseData.class);

            assertThat(commit(standalone, group, NO_MEMBER, 7)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aLateResetByJavasToolDoesNotUndoWhatMembersCommittedBeforeTheyLeft() throws Exception {
        String group = cluster.create("late-reset", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        ApiVersionsRequestData java = new ApiVersionsRequestData()
                .setClientSoftwareName("apache-kafka-java")
                .setClientSoftwareVersion("4");
        try (Line abandoned = line(node);
                Line consumer = line(node)) {
            abandoned.call(java, 3, ApiVersionsResponseData.class);
            JoinGroupResponseData member = join(consumer, group, "");
            assertThat(commit(consumer, group, member, 7)).isEqualTo(Errors.NONE);
            consumer.call(
                    new LeaveGroupRequestData().setGroupId(group).setMemberId(member.memberId()),
                    2,
                    LeaveGroupResponseData.class);

            abandoned.send(commitOf(group, NO_MEMBER, 0), 8);
            assertThat(abandoned.isClosedByListener())
                    .as("the late reset is refused")
                    .isTrue();
        }
        assertThat(cluster.weft.groups().describe(group).partitionOffsets()).containsEntry(group + "/0", 7L);
        try (Line retry = line(node)) {
            retry.call(java, 3, ApiVersionsResponseData.class);
            assertThat(commit(retry, group, NO_MEMBER, 0)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void norDoesOneByLibrdkafkasAdminClient() throws Exception {
        String group = cluster.create("late-reset-by-librdkafka", 1).get(0).topic();
        int node = coordinator(coordinator(1, 0, group), 0, group);
        ApiVersionsRequestData librdkafka =
                new ApiVersionsRequestData().setClientSoftwareName("librdkafka").setClientSoftwareVersion("2");
        try (Line abandoned = line(node);
                Line consumer = line(node)) {
            abandoned.call(librdkafka, 3, ApiVersionsResponseData.class);
            JoinGroupResponseData member = join(consumer, group, "");
            commit(consumer, group, member, 7).maybeThrow();
            consumer.call(
                    new LeaveGroupRequestData().setGroupId(group).setMemberId(member.memberId()),
                    2,
                    LeaveGroupResponseData.class);

            abandoned.send(commitOf(group, NO_MEMBER, 0), 8);
            boolean refused = abandoned.isClosedByListener();

            assertThat(cluster.weft.groups().describe(group).partitionOffsets())
                    .as("the offsets after the late reset was %s", refused ? "refused" : "answered")
                    .containsEntry(group + "/0", 7L);
        }
    }

    private static void assertLate(Line line, String group, long offset, long stored) throws IOException {
        line.send(commitOf(group, NO_MEMBER, offset), 8);
        assertThat(line.isClosedByListener()).isTrue();
        assertThat(cluster.weft
                        .groups()
                        .describe(group)
                        .offsets()
                        .get(group + "/0")
                        .offset())
                .isEqualTo(stored);
    }

    /** Tries again on a new connection while it is refused, as a client does. */
    private static void appendAt(int node, String topic, String value) throws IOException, InterruptedException {
        while (true) {
            try (Line line = line(node)) {
                Object outcome = line.append(topic, plain(value));
                if (outcome != Errors.NOT_LEADER_OR_FOLLOWER) {
                    assertThat(outcome).isInstanceOf(Long.class);
                    return;
                }
            }
            Thread.sleep(20);
        }
    }

    private static void greet(Line line) throws IOException {
        line.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
    }

    private static MemoryRecords plain(String value) {
        return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value.getBytes(UTF_8)));
    }
}
