package io.weft.testing.shard;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Weft;
import io.weft.core.root.Root;
import io.weft.core.segment.SegmentInfo;
import io.weft.protocol.front.Status;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The default placement: all shards on the root loop of the leader. Times are simulated. */
class GatheredShardsTest {
    private SimCluster cluster;
    private SimWorld world;
    private SimLoad load;

    /** A frame that the leader receives or sends on a batch's way. */
    enum Step {
        DESCRIPTORS_ARRIVE(Service.GATHERED_SHARDS, FrameType.DESCRIPTORS, false),
        IT_REPLICATES(Service.RAFT, FrameType.NOTICE, true),
        FOLLOWERS_ANSWER(Service.RAFT, FrameType.NOTICE, false),
        IT_ANSWERS(Service.GATHERED_SHARDS, FrameType.ANSWERS, true);

        private final Service service;
        private final FrameType type;
        private final boolean sent;

        Step(Service service, FrameType type, boolean sent) {
            this.service = service;
            this.type = type;
            this.sent = sent;
        }
    }

    @ParameterizedTest
    @EnumSource
    void noPositionIsReissuedOrLeftEmptyWhenTheLeaderDiesAtAnyStepAndThenItsSuccessor(Step step) {
        start(new SimCluster(step.ordinal(), 2), 400);

        for (int i = 0; i < 2; i++) {
            killLeaderAt(step);
            world.run(ofSeconds(1));
            awaitGathered();
            assertThat(load.takeLongestWait()).isLessThan(ofMillis(250));
        }

        cluster.ids().stream().filter(id -> !cluster.machine(id).isRunning()).forEach(cluster::start);
        finish();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "3, 1", "4, 2"})
    void aSilentLeaderCostsAQuarterOfASecondAtMostAndIsNotBelievedWhenItWakes(int seed, int faults) {
        start(new SimCluster(seed, faults), 400);
        SimMachine leader = leader();

        leader.pause();
        world.run(ofSeconds(2));
        assertThat(load.takeLongestWait()).isLessThan(ofMillis(250));
        leader.resume();
        awaitGathered();

        finish();
    }

    @Test
    void loadDoesNotSpreadThemToNodesThatCannotGetReady() {
        start(new SimCluster(5, 2).set("shard.gather.batches", "1000"), 100);
        world.network().intercept(frame -> frame.service() == Service.SHARD ? Verdict.DROP : Verdict.DELIVER);
        SimLoad more = new SimLoad(cluster, 48, 2_000, ofSeconds(30));

        world.run(ofSeconds(16));

        assertThat(owners(cluster.status())).isEqualTo(1);
        assertThat(more.takeLongestWait()).isLessThan(ofMillis(250));
        world.network().intercept(frame -> Verdict.DELIVER);
        cluster.awaitStatus("they are spread", report -> owners(report) == 4);
    }

    @Test
    void loadSpreadsThemAndTheyGatherWhenItHasPassed() {
        start(new SimCluster(5, 2).set("shard.gather.batches", "1000"), 2_000);

        cluster.awaitStatus("they are spread", report -> owners(report) == 4);
        world.run(ofSeconds(1));
        assertThat(load.takeLongestWait()).isLessThan(ofMillis(50));
        finish();
        world.run(ofSeconds(25));
        assertThat(owners(cluster.status())).isEqualTo(4);

        world.run(ofSeconds(8));
        assertThat(isGathered(cluster.status())).isTrue();
    }

    @Test
    void theyAreSpreadBeforeTheyOutgrowTheLeadersMemory() {
        cluster = new SimCluster(6, 2);
        IntStream.range(0, 7).forEach(i -> cluster.addNode("sequencer"));
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.GROUPS, 1 << 20));
        Weft weft = cluster.start().client("admin");
        awaitGathered();

        IntStream.range(0, 1_900)
                .mapToObj(i -> weft.groups().resetAsync("g" + i, 0))
                .toList()
                .forEach(cluster::await);

        cluster.awaitStatus("they are spread", report -> owners(report) == 4);
    }

    @Test
    void aShardThatTheOperatorMovesStaysAwayAndMoreShardsAreSpread() {
        start(new SimCluster(7, 2), 400);
        int other = cluster.status().rootLeader() % 5 + 1;
        Weft weft = cluster.client("admin");

        cluster.await(weft.admin().move(2, other));
        world.run(ofSeconds(5));
        Status.Report moved = cluster.status();
        assertThat(moved.shards()).allMatch(shard -> shard.node() == (shard.id() == 2 ? other : moved.rootLeader()));

        cluster.await(weft.admin().reshard(5));
        cluster.awaitStatus("they are spread", report -> owners(report) == 5);
        cluster.await(weft.admin().reshard(2));
        cluster.awaitStatus("two are gathered", report -> report.shards().size() == 2 && isGathered(report));

        assertThat(load.takeLongestWait()).isLessThan(ofMillis(50));
        finish();
    }

    /** Some followers sync on the loop that echoes the leader's beats. The leader's disk returns first or last. */
    @ParameterizedTest
    @CsvSource({"1, 1000", "2, 1000", "1, 4200", "2, 4200"})
    void disksThatAllHangCostNoElectionAndNoIncarnation(int faults, int leadersMs) {
        start(new SimCluster(8, faults), 400);
        Status.Report before = cluster.status();

        cluster.ids()
                .forEach(id -> cluster.machine(id)
                        .disk()
                        .stall(ofMillis(id == before.rootLeader() ? leadersMs : 1_000 + 600 * id)));
        world.run(ofSeconds(8));

        Status.Report after = cluster.status();
        assertThat(after.nodes()).isEqualTo(before.nodes());
        assertThat(after.shards()).isEqualTo(before.shards());
        finish();
    }

    @Test
    void aRootThatCannotCommitDoesNotBlameThemForASegmentThatStaysClosing() {
        List<Root> roots = new ArrayList<>();
        SimCluster watched = new SimCluster(9, 2);
        watched.onEachRoot(roots::add);
        start(watched, 400);
        Status.Report before = cluster.status();

        cluster.machine(6).kill();
        world.runUntil(
                "a segment is closing",
                ofSeconds(5),
                () -> roots.stream()
                        .flatMap(root -> root.state().view().unclosedSegments().values().stream())
                        .anyMatch(SegmentInfo::closing));
        cluster.machines().forEach(machine -> machine.disk().stall(ofMillis(4_200)));
        world.run(ofSeconds(6));

        assertThat(cluster.status().shards()).isEqualTo(before.shards());
        cluster.start(6);
        finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aRestartOfAllNodesHasThemGatheredForGoodWithinFiveSeconds(int seed) {
        cluster = new SimCluster(seed, 1).start();
        awaitGathered();

        cluster.machines().forEach(SimMachine::kill);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(5));
        Status.Report settled = cluster.status();
        cluster.world().run(ofSeconds(32));

        assertThat(isGathered(settled)).isTrue();
        assertThat(cluster.status().shards()).isEqualTo(settled.shards());
    }

    private void start(SimCluster shaped, int batchesPerS) {
        cluster = shaped;
        cluster.addNode("broker");
        world = cluster.start().world();
        awaitGathered();
        load = new SimLoad(cluster, 48, batchesPerS, ofSeconds(30));
        world.run(ofSeconds(1));
        load.takeLongestWait();
    }

    private void killLeaderAt(Step step) {
        world.run(ofSeconds(1));
        SimMachine leader = leader();
        List<Step> met = new ArrayList<>();
        world.network().intercept(frame -> {
            boolean fits = frame.service() == step.service
                    && frame.type() == step.type
                    && (step.sent ? frame.from() : frame.to()) == leader;
            if (fits && met.isEmpty() && world.random().nextInt(4) == 0) {
                met.add(step);
                world.after(
                        Duration.ofNanos(world.random().nextInt(200_000)),
                        world.random().nextBoolean() ? leader::kill : leader::cutPower);
            }
            return Verdict.DELIVER;
        });
        world.runUntil("the leader dies as " + step, ofSeconds(5), () -> !leader.isRunning());
    }

    private SimMachine leader() {
        return cluster.machine(cluster.status().rootLeader());
    }

    private void awaitGathered() {
        cluster.awaitStatus("the shards are gathered", GatheredShardsTest::isGathered);
    }

    private static boolean isGathered(Status.Report report) {
        return report.ready() && report.shards().stream().allMatch(shard -> shard.node() == report.rootLeader());
    }

    private static long owners(Status.Report report) {
        return report.shards().stream().map(Status.Shard::node).distinct().count();
    }

    private void finish() {
        cluster.awaitHealthy();
        assertThat(load.finish().acknowledged()).isEqualTo(cluster.status().end());
    }
}
