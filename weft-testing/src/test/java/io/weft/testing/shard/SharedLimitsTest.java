package io.weft.testing.shard;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Groups;
import io.weft.client.Internals;
import io.weft.client.TopicAdmin;
import io.weft.core.context.ShardRequests;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Principal;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No user takes the last of what the cluster stores for all of them. */
class SharedLimitsTest {
    @ParameterizedTest
    @CsvSource({"publisher, 90", "name, 72", "producer, 63", "key, 36"})
    void oneUserLeavesPlacesToOthersUnderAnyOwner(String kind, int most) {
        ShardRig rig =
                new ShardRig(1, "shards=1", "shard.publishers=100", "shard.names=80", "shard.checkpoint.time=500ms");
        IntStream.range(0, most).forEach(i -> open(rig, kind, 7, i));
        rig.world.run(ofSeconds(3));
        rig.ownerOf(0).kill();
        rig.world.run(ofSeconds(2));

        ShardRequests.Open more = request(kind, 7, most, 0);
        assertThat(rig.refusal(more.request().bucket(), more)).isEqualTo(Failure.Code.FULL);
        assertThat(open(rig, kind, 9, most)).isInstanceOf(OpenPublisher.Opened.class);
    }

    @Test
    void namesLeaveRoomForKeys() {
        ShardRig rig = new ShardRig(1, "shards=1", "shard.names=80");
        IntStream.range(0, 72).forEach(i -> open(rig, "name", 7, i));

        assertThat(open(rig, "key", 9, 0)).isInstanceOf(OpenPublisher.Opened.class);
    }

    @Test
    void oneUserLeavesPartitionsToOthers() {
        SimCluster cluster = new SimCluster(1, 1).start();
        TopicAdmin topics = cluster.client("listener").admin().topics();
        List<TopicChange> wide = IntStream.range(0, 50)
                .<TopicChange>mapToObj(i -> new TopicChange.Create("wide." + i, 4000, List.of(), "wide"))
                .toList();

        assertThat(cluster.await(topics.change(wide, false))).as("refused").hasSize(5);
        assertThat(cluster.await(topics.change(List.of(new TopicChange.Create("orders", 3, List.of(), "shop")), false)))
                .isEmpty();
    }

    @Test
    void oneUserLeavesTheMemoryForGroupsToOthersAlsoAfterARestart() {
        SimCluster cluster = new SimCluster(1, 0).set("shards", "1").set("shard.checkpoint.time", "500ms");
        cluster.machine(1).limitMemory(MemoryUse.GROUPS, 100_000);
        Groups groups = cluster.start().client("listener").groups();
        IntPredicate greedy = i -> creates(cluster, Internals.forUser(groups, new User(7)), "job-" + i);
        long made = IntStream.range(0, 200).takeWhile(greedy).count();
        cluster.world().run(ofSeconds(3));
        cluster.machine(1).kill();
        cluster.start(1);
        cluster.awaitHealthy();

        assertThat(made).isBetween(50L, 199L);
        assertThat(greedy.test(200)).isFalse();
        assertThat(creates(cluster, Internals.forUser(groups, new User(9)), "shop"))
                .isTrue();
        IntStream.range(0, 5).forEach(i -> cluster.await(groups.deleteAsync("job-" + i)));
        assertThat(greedy.test(200)).isTrue();
    }

    @Test
    void aCreationDoesNotWaitForAllOfAnotherUsers() {
        SimCluster cluster = new SimCluster(1, 0).start();
        TopicAdmin greedy = cluster.client("gateway").admin().topics();
        TopicAdmin topics = cluster.client("listener").admin().topics();
        cluster.await(topics.use(List.of("first"), "shop"));
        var flood = IntStream.range(0, 800)
                .mapToObj(i -> greedy.use(List.of("job-" + i), "greedy"))
                .toList();

        cluster.await(flood.get(0));

        long doneBefore = cluster.await(topics.use(List.of("orders"), "shop")
                .thenApply(
                        made -> flood.stream().filter(CompletableFuture::isDone).count()));

        assertThat(doneBefore).isLessThan(100);
    }

    private record User(long id) implements Principal {
        @Override
        public boolean may(Right right, String name) {
            return right == Right.GROUP;
        }

        @Override
        public boolean mayAll(Right right) {
            return false;
        }
    }

    private static boolean creates(SimCluster cluster, Groups groups, String name) {
        return cluster.await(groups.fenceAsync(name)
                .thenCompose(fence -> groups.commitOffsetsAsync(name, fence, Map.of()))
                .handle((done, refusal) -> refusal == null));
    }

    private static OpenPublisher.Result open(ShardRig rig, String kind, long user, int number) {
        ShardRequests.Open first = request(kind, user, number, 0);
        OpenPublisher.Result result = rig.call(first.request().bucket(), first);
        return result instanceof OpenPublisher.Conflict conflict
                ? rig.call(first.request().bucket(), request(kind, user, number, conflict.current()))
                : result;
    }

    private static ShardRequests.Open request(String kind, long user, int number, long replaces) {
        String name = switch (kind) {
            case "publisher" -> "";
            case "producer" -> "kafka/" + user + "/" + number + "/t/0";
            case "key" -> OpenPublisher.HTTP_KEY + number;
            default -> "name-" + number;
        };
        boolean byNode = OpenPublisher.isReserved(name);
        OpenPublisher open = new OpenPublisher(name, number + 1, replaces, true, byNode ? 1 : 0);
        return new ShardRequests.Open(byNode ? 0 : user, open, kind.equals("key") ? user : 0, byNode, false);
    }
}
