package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Groups;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that arrive on connections which their clients have left, and members whose coordinator changes. */
class KafkaAbandonedRequestsTest extends OnThreeListeners {
    private static final JoinGroupResponseData NO_MEMBER = new JoinGroupResponseData();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateCommitDoesNotUndoARewindToTheLastCommit(boolean takenOver) throws Exception {
        String group = "rewound-" + takenOver;
        int node = newGroup(group);
        try (Line old = greeted(node);
                Line fresh = greeted(node)) {
            JoinGroupResponseData member = join(old, group, "");
            assertThat(commit(old, group, member, 20)).isEqualTo(Errors.NONE);
            assertThat(commit(fresh, group, member, 30)).isEqualTo(Errors.NONE);
            if (takenOver) {
                fenceCoordinator(group);
                assertThat(commit(fresh, group, member, 30)).isEqualTo(Errors.NOT_COORDINATOR);
            }

            assertHungUp(old, commitOf(group, member, 90), 8);
            assertThat(committed(group)).isEqualTo(30);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateDeletionErasesNoLaterCommit(boolean takenOver) throws Exception {
        String group = "deleted-" + takenOver;
        int node = newGroup(group);
        DeleteGroupsRequestData delete = new DeleteGroupsRequestData().setGroupsNames(List.of(group));
        try (Line consumer = greeted(node);
                Line old = greeted(node)) {
            assertThat(commit(consumer, group, NO_MEMBER, 100)).isEqualTo(Errors.NONE);
            if (takenOver) {
                fenceCoordinator(group);
                assertThat(commit(consumer, group, NO_MEMBER, 100)).isEqualTo(Errors.NOT_COORDINATOR);
            }

            assertHungUp(old, delete, 2);
            assertThat(committed(group)).isEqualTo(100);
        }
        try (Line tool = line(node)) {
            assertThat(tool.call(delete, 2, DeleteGroupsResponseData.class).results())
                    .allMatch(result -> result.errorCode() == 0);
        }
        assertThat(cluster.weft.groups().list()).doesNotContain(group);
    }

    @Test
    void aDeletionUnderAFenceThatHasBeenPassedErasesNothing() {
        Groups groups = cluster.weft.groups();
        long fence = groups.fenceAsync("passed").join() + 1;
        groups.commitOffsets("passed", fence + 1, Map.of("passed/0", new Offset(100, "")));

        assertThatThrownBy(() -> groups.deleteAsync("passed", fence).join()).hasMessageContaining("has changed");
        assertThat(committed("passed")).isEqualTo(100);
    }

    @Test
    void aLateJoinOrRemovalDoesNotEndTheNextRunOfAStaticMember() throws Exception {
        String group = "static";
        int node = newGroup(group);
        try (Line joins = greeted(node);
                Line removes = greeted(node);
                Line fresh = greeted(node)) {
            JoinGroupResponseData member = joinAndSync(fresh, group);

            assertHungUp(joins, staticJoin(group), 7);
            assertHungUp(
                    removes,
                    new LeaveGroupRequestData()
                            .setGroupId(group)
                            .setMembers(List.of(new MemberIdentity().setGroupInstanceId("one"))),
                    4);
            assertThat(heartbeat(fresh, group, member)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aStaticMemberThatNoStoredRosterHasJoinsAgainAndItsPredecessorIsFenced() throws Exception {
        String group = "restarted";
        try (Line line = greeted(newGroup(group))) {
            JoinGroupResponseData first = joinAndSync(line, group);
            JoinGroupResponseData second = joinAndSync(line, group);
            JoinGroupResponseData third = line.call(staticJoin(group), 7, JoinGroupResponseData.class);
            fenceCoordinator(group);
            assertThat(sync(line, group, third)).isEqualTo(Errors.NOT_COORDINATOR);

            assertThat(heartbeat(line, group, third)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
            assertThat(heartbeat(line, group, first)).isEqualTo(Errors.FENCED_INSTANCE_ID);
            assertThat(heartbeat(line, group, second)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aDeposedCoordinatorDoesNotFenceAMemberThatItsSuccessorTookIn() throws Exception {
        String group = "stale";
        try (Line line = greeted(newGroup(group))) {
            JoinGroupResponseData first = joinAndSync(line, group);
            fenceCoordinator(group);
            JoinGroupResponseData later =
                    first.duplicate().setMemberId("later." + first.memberId().split("\\.", 2)[1]);

            assertThat(heartbeat(line, group, later)).isEqualTo(Errors.NOT_COORDINATOR);
        }
    }

    @Test
    void aDeposedCoordinatorGivesAStaticMemberNoId() throws Exception {
        String group = "deposed";
        try (Line line = greeted(newGroup(group))) {
            joinAndSync(line, group);
            fenceCoordinator(group);

            assertThat(line.call(staticJoin(group), 7, JoinGroupResponseData.class)
                            .errorCode())
                    .isEqualTo(Errors.NOT_COORDINATOR.code());
        }
    }

    @Test
    void aJoinThatWasGivenUpDoesNotFenceTheRunThatFollowedIt() throws Exception {
        String group = "given-up";
        int node = newGroup(group);
        try (Line old = greeted(node);
                Line fresh = greeted(node)) {
            JoinGroupResponseData member = fresh.call(staticJoin(group), 7, JoinGroupResponseData.class);
            fenceCoordinator(group);
            assertThat(sync(fresh, group, member)).isEqualTo(Errors.NOT_COORDINATOR);
            assertThat(old.call(staticJoin(group), 7, JoinGroupResponseData.class)
                            .errorCode())
                    .isZero();

            assertThat(heartbeat(fresh, group, member)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        }
    }

    @Test
    void librdkafkaIsNotFencedForACommitUnderItsFormerId() throws Exception {
        String group = "former";
        try (Line line = line(newGroup(group))) {
            line.call(
                    new ApiVersionsRequestData()
                            .setClientSoftwareName("librdkafka")
                            .setClientSoftwareVersion("2"),
                    3,
                    ApiVersionsResponseData.class);
            JoinGroupResponseData former = joinAndSync(line, group);
            joinAndSync(line, group);
            OffsetCommitRequestData retry = commitOf(group, former, 1).setGroupInstanceId("one");

            assertThat(error(line.call(retry, 8, OffsetCommitResponseData.class)))
                    .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
            assertThat(heartbeat(line, group, former)).isEqualTo(Errors.FENCED_INSTANCE_ID);
        }
    }

    @Test
    void batchesThatWereGivenUpDoNotFillAGapThatWasReported() throws Exception {
        String topic = cluster.create("gap", 1).get(0).topic();
        try (Line old = greeted(1);
                Line fresh = greeted(2)) {
            long id = newProducer(fresh);
            assertThat(fresh.append(topic, batch(id, 0, 2))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);

            assertThat(old.append(topic, batch(id, 0, 0))).isEqualTo(Errors.REQUEST_TIMED_OUT);
            assertThat(old.append(topic, batch(id, 0, 2))).isEqualTo(Errors.REQUEST_TIMED_OUT);
            appendSurely(fresh, topic, batch(id, 1, 0));
        }
        assertThat(cluster.values(topic)).containsExactly("1.0", "1.1");
    }

    @Test
    void aBatchThatIsSentAgainFillsAGapThatWasReported() throws Exception {
        String topic = cluster.create("filled", 1).get(0).topic();
        try (Line one = greeted(1);
                Line two = greeted(2)) {
            long id = newProducer(two);
            assertThat(two.append(topic, batch(id, 0, 2))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);

            appendSurely(one, topic, batch(id, 0, 0));
            appendSurely(two, topic, batch(id, 0, 2));
        }
        assertThat(cluster.values(topic)).containsExactly("0.0", "0.1", "0.2", "0.3");
    }

    private static int newGroup(String group) throws Exception {
        cluster.create(group, 1);
        return coordinator(coordinator(1, 0, group), 0, group);
    }

    /** Once it has been answered, the listener has accepted it. */
    private static Line greeted(int node) throws IOException {
        Line line = line(node);
        line.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
        return line;
    }

    private static void fenceCoordinator(String group) {
        Groups groups = cluster.weft.groups();
        groups.commitOffsets(group, groups.fenceAsync(group).join() + (1L << 40), Map.of());
    }

    private static void assertHungUp(Line line, ApiMessage request, int version) {
        assertThatThrownBy(() -> line.call(request, version, ApiMessage.class)).isInstanceOf(IOException.class);
    }

    private static long committed(String group) {
        return cluster.weft.groups().describe(group).offsets().get(group + "/0").offset();
    }

    private static JoinGroupRequestData staticJoin(String group) {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(group)
                .setGroupInstanceId("one")
                .setSessionTimeoutMs(600_000)
                .setProtocolType("test");
        request.protocols().add(new JoinGroupRequestProtocol().setName("only"));
        return request;
    }

    private static JoinGroupResponseData joinAndSync(Line line, String group) throws IOException {
        JoinGroupResponseData member = line.call(staticJoin(group), 7, JoinGroupResponseData.class);
        assertThat(sync(line, group, member)).isEqualTo(Errors.NONE);
        return member;
    }

    private static Errors sync(Line line, String group, JoinGroupResponseData member) throws IOException {
        SyncGroupRequestData request = new SyncGroupRequestData()
                .setGroupId(group)
                .setGroupInstanceId("one")
                .setMemberId(member.memberId())
                .setGenerationId(member.generationId());
        return Errors.forCode(line.call(request, 5, SyncGroupResponseData.class).errorCode());
    }

    private static Errors heartbeat(Line line, String group, JoinGroupResponseData member) throws IOException {
        HeartbeatRequestData request = new HeartbeatRequestData()
                .setGroupId(group)
                .setGroupInstanceId("one")
                .setMemberId(member.memberId())
                .setGenerationId(member.generationId());
        return Errors.forCode(line.call(request, 4, HeartbeatResponseData.class).errorCode());
    }
}
