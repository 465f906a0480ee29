package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.Listeners;
import io.weft.kafka.group.GroupAdmin;
import io.weft.kafka.group.KafkaCoordinator;
import io.weft.kafka.group.Offsets;
import io.weft.kafka.offset.PartitionExtents;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A Kafka group is what the cluster has stored of it. Its coordinator, which runs in the simulator here, only has a copy. */
class StoredKafkaGroupsTest {
    private static final JoinGroupResponseData NO_MEMBER = new JoinGroupResponseData();

    private final SimCluster cluster = new SimCluster(1, 1).set(1, "kafka.port", "9092");
    private Weft client;
    private Loop loop;
    private KafkaCoordinator coordinator;
    private GroupAdmin admin;
    private Offsets offsets;

    @BeforeEach
    void start() {
        cluster.machine(1).limitMemory(MemoryUse.KAFKA_GROUPS, 1 << 20);
        client = cluster.start().client("operator");
        cluster.await(client.admin().topics().create("t", 1000, Map.of()));
        startCoordinator();
    }

    @Test
    void aGroupThatWeftsAdminDeletedIsDead() {
        joinAndLeave("g");

        cluster.await(client.groups().deleteAsync("g"));

        assertThat(describe("g").groupState()).isEqualTo("Dead");
    }

    @Test
    void anEmptyGroupKeepsItsKindUnderTheNextCoordinator() {
        joinAndLeave("g");

        startCoordinator();

        assertThat(await(() -> admin.list(Caller.SELF, new ListGroupsRequestData()))
                        .groups())
                .singleElement()
                .matches(group -> group.protocolType().equals("consumer"));
        assertThat(describe("g").protocolType()).isEqualTo("consumer");
    }

    @Test
    void groupsWithoutMembersMakeRoom() {
        JoinGroupResponseData member = join("live", 1, i -> new byte[0]);

        for (int job = 0; job < 10; job++) {
            assertThat(commit("job-" + job, NO_MEMBER, "t", 1000)).isEqualTo(Errors.NONE);
        }

        joinAndLeave("new");
        assertThat(commit("live", member, "t", 1)).isEqualTo(Errors.NONE);
    }

    @Test
    void aRefusedCommitTakesNoRoom() {
        String wide = "w".repeat(249);
        cluster.await(client.admin().topics().create(wide, 4096, Map.of()));
        JoinGroupResponseData member = join("wide", 1, i -> new byte[0]);
        assertThat(commit("wide", member, wide, 4096)).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);

        assertThat(commit("other", NO_MEMBER, "t", 1)).isEqualTo(Errors.NONE);
    }

    @Test
    void offsetsCanBeDeletedAfterTheirTopic() {
        assertThat(commit("g", NO_MEMBER, "t", 1)).isEqualTo(Errors.NONE);
        cluster.await(client.admin().topics().delete("t"));
        cluster.world().run(ofSeconds(1));
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId("g");
        request.topics()
                .add(new OffsetDeleteRequestTopic()
                        .setName("t")
                        .setPartitions(List.of(
                                new OffsetDeleteRequestPartition(),
                                new OffsetDeleteRequestPartition().setPartitionIndex(1))));

        assertThat(await(() -> offsets.delete(Caller.SELF, request))
                        .topics()
                        .find("t")
                        .partitions())
                .extracting(partition -> Errors.forCode(partition.errorCode()))
                .containsExactly(Errors.NONE, Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(cluster.await(client.groups().describeAsync("g")).offsets()).doesNotContainKey("t/0");
    }

    @Test
    void membersWithALargeSubscriptionCarryOnUnderTheNextCoordinator() {
        assertOutlivesItsCoordinator(member -> subscription(0), "Stable");
    }

    @Test
    void membersWhoseSubscriptionsCannotBeStoredCommitAndJoinAgain() {
        assertOutlivesItsCoordinator(StoredKafkaGroupsTest::subscription, "PreparingRebalance");
    }

    private void assertOutlivesItsCoordinator(IntFunction<byte[]> subscriptions, String state) {
        JoinGroupResponseData leader = join("g", 12, subscriptions);

        startCoordinator();

        assertThat(describe("g").groupState()).isEqualTo(state);
        assertThat(commit("g", leader, "t", 1)).isEqualTo(Errors.NONE);
        assertThat(describe("g").members()).hasSize(12);
    }

    private static byte[] subscription(int seed) {
        byte[] bytes = new byte[40_000];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    /** It knows nothing of an earlier one, which it fences. */
    private void startCoordinator() {
        SimHost host = Objects.requireNonNull(cluster.machine(1).host());
        loop = host.newLoop("kafka");
        Weft weft = Internals.on(List.of(loop), List.of(cluster.machine(1).address()));
        TopicTable topics = new TopicTable(loop, weft, 1);
        PartitionExtents extents = new PartitionExtents(loop, weft.log(), topics, () -> LeaderEpochs.NONE);
        Listeners listeners = new Listeners(loop, weft, 1);
        coordinator = new KafkaCoordinator(
                loop,
                weft,
                weft.groups(),
                listeners,
                host.historyGate(),
                host.memory().share(MemoryUse.KAFKA_GROUPS));
        admin = new GroupAdmin(weft.groups(), coordinator);
        offsets = new Offsets(weft.groups(), coordinator, topics, extents, () -> LeaderEpochs.NONE);
        cluster.world().run(ofSeconds(1));
    }

    /** Returns the leader's answer, once the group is stable. */
    private JoinGroupResponseData join(String group, int members, IntFunction<byte[]> subscriptions) {
        List<CompletableFuture<JoinGroupResponseData>> joins = new ArrayList<>();
        for (int member = 0; member < members; member++) {
            JoinGroupRequestData request = new JoinGroupRequestData()
                    .setGroupId(group)
                    .setSessionTimeoutMs(60_000)
                    .setProtocolType("consumer");
            request.protocols()
                    .add(new JoinGroupRequestProtocol().setName("range").setMetadata(subscriptions.apply(member)));
            joins.add(Futures.on(loop, () -> coordinator.join(Caller.SELF, request)));
        }
        JoinGroupResponseData leader = joins.stream()
                .map(cluster::await)
                .filter(joined -> joined.memberId().equals(joined.leader()))
                .findAny()
                .orElseThrow();
        SyncGroupRequestData sync = new SyncGroupRequestData()
                .setGroupId(group)
                .setMemberId(leader.memberId())
                .setGenerationId(leader.generationId());
        assertThat(await(() -> coordinator.sync(Caller.SELF, sync)).errorCode()).isZero();
        return leader;
    }

    private void joinAndLeave(String group) {
        JoinGroupResponseData member = join(group, 1, i -> new byte[0]);
        assertThat(commit(group, member, "t", 1)).isEqualTo(Errors.NONE);
        await(() -> coordinator.leave(
                Caller.SELF, new LeaveGroupRequestData().setGroupId(group).setMemberId(member.memberId())));
    }

    private Errors commit(String group, JoinGroupResponseData member, String topic, int partitions) {
        OffsetCommitRequestData request =
                OnThreeListeners.commitOf(topic, member, 0).setGroupId(group);
        request.topics()
                .get(0)
                .setPartitions(IntStream.range(0, partitions)
                        .mapToObj(index -> new OffsetCommitRequestPartition().setPartitionIndex(index))
                        .toList());
        Errors error = OnThreeListeners.error(await(() -> offsets.commit(Caller.SELF, request)));
        cluster.world().run(ofSeconds(1));
        return error;
    }

    private DescribedGroup describe(String group) {
        return await(() -> admin.describe(Caller.SELF, new DescribeGroupsRequestData().setGroups(List.of(group))))
                .groups()
                .get(0);
    }

    private <T> T await(Supplier<CompletableFuture<? extends T>> call) {
        return cluster.await(Futures.on(loop, call));
    }
}
