package io.weft.testing.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Voters that are late for want of processors, and the long election timeout that an operator then sets. */
class StarvedVotersTest {
    /** No other voter would lead any better. */
    @Test
    void theLeadSettlesWhenAllAreEquallyStarved() {
        SimCluster cluster = new SimCluster(1, 2).start();
        cluster.ids().forEach(id -> cluster.machine(id).starve(ofMillis(400 + 37 * id), ofMillis(800 + 37 * id)));
        cluster.world().run(ofSeconds(30));

        assertThat(newLeadersInAMinute(cluster)).isLessThanOrEqualTo(3);
    }

    /** So a process collects its garbage that gets a tenth of a core. Its successor would need longer still to take over. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingMovesForAStallOfSecondsWhileAllKeepRunningLate(boolean isLeader) {
        SimCluster cluster = new SimCluster(1, 2).set("shard.gather.batches", "0");
        SimLoad load = new SimLoad(cluster.start(), 12, 20, ofSeconds(30));
        cluster.world().run(ofSeconds(3));
        Status.Report before = cluster.status();
        cluster.ids().forEach(id -> cluster.machine(id).starve(ofMillis(40), ofMillis(190 + 3 * id)));
        cluster.world().run(ofSeconds(15));

        SimMachine stalled = cluster.machine(before.shards().stream()
                .map(Status.Shard::node)
                .filter(node -> !isLeader && node != before.rootLeader())
                .findFirst()
                .orElse(before.rootLeader()));
        stalled.pause();
        cluster.world().run(ofSeconds(3));
        stalled.resume();
        cluster.machines().forEach(machine -> machine.starve(ofSeconds(1), ofSeconds(1)));
        cluster.world().run(ofSeconds(1));

        Status.Report after = cluster.status();
        assertThat(after.rootLeader()).isEqualTo(before.rootLeader());
        assertThat(after.shards()).isEqualTo(before.shards());
        assertThat(cluster.metric("weft.root.deaths")).isZero();
        assertThat(load.finish()).matches(verdict -> verdict.lost() + verdict.unknown() == 0);
    }

    /** The segments of a broker that has ended close only once every shard has confirmed. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void norDoesAShardStartAgainThatHoldsUpAClosingSegmentForSoLong(int seed) {
        SimCluster cluster = new SimCluster(seed, 2).set("shard.gather.batches", "0");
        int broker = cluster.addNode("broker");
        cluster.start().world().run(ofSeconds(3));
        Status.Report before = cluster.status();
        cluster.ids().forEach(id -> cluster.machine(id).starve(ofMillis(40), ofMillis(190 + 3 * id)));
        cluster.world().run(ofSeconds(15));

        SimMachine owner = cluster.machine(before.shards().stream()
                .map(Status.Shard::node)
                .filter(node -> node != before.rootLeader())
                .findFirst()
                .orElseThrow());
        owner.pause();
        cluster.machine(broker).kill();
        cluster.world().run(ofMillis(3_500));
        owner.resume();
        voters(cluster).forEach(id -> cluster.machine(id).starve(ofSeconds(1), ofSeconds(1)));
        cluster.world().run(ofSeconds(1));

        assertThat(cluster.status().shards()).isEqualTo(before.shards());
    }

    /** These stalls are long enough for voters to fall behind the leader's log, and to start again from its image. */
    @Test
    void alsoWhenEachRunsForSecondsBetweenItsStalls() {
        SimCluster cluster = new SimCluster(1, 2).start();
        cluster.ids().forEach(id -> cluster.machine(id).starve(ofMillis(1000 + 130 * id), ofMillis(1600 + 130 * id)));
        cluster.world().run(ofSeconds(30));

        assertThat(newLeadersInAMinute(cluster)).isLessThanOrEqualTo(3);
    }

    /** A fair scheduler runs idle followers at once, and holds up the thread that has work. So no voter sees stalls of its own until it leads. */
    @ParameterizedTest
    @ValueSource(ints = {400, 900, 2_500})
    void rolesStopMovingWhenWhoeverLeadsIsStarved(int longestStallMs) {
        SimCluster cluster = new SimCluster(longestStallMs, 2);
        cluster.ids().forEach(voter -> cluster.set(voter, "roles", "root,sequencer"));
        IntStream.range(0, 3).forEach(i -> cluster.addNode("broker"));
        SimLoad load = new SimLoad(cluster.start(), 12, 20, ofSeconds(30));
        keepStarvingTheLeader(cluster);
        keepStallingTheLeader(cluster, longestStallMs);
        cluster.world().run(ofSeconds(30));
        double takeovers = cluster.metric("weft.shard.takeover");

        assertThat(newLeadersInAMinute(cluster)).isLessThanOrEqualTo(1);
        assertThat(cluster.metric("weft.shard.takeover") - takeovers).isLessThanOrEqualTo(8);
        assertThat(load.takeLongestWait()).isLessThan(ofSeconds(10));
    }

    @Test
    void nodesThatRunForAThirtiethOfEachSecondAcknowledgeEverything() {
        acknowledgeEverything(ofMillis(30), ofSeconds(1));
    }

    @Test
    @ExpectedToFail("cluster/leaders-churn-when-starved")
    void soDoNodesThatAllStallForSecondsAtATime() {
        acknowledgeEverything(ofMillis(200), ofSeconds(2));
    }

    /** Its first turn loads hundreds of classes. */
    @Test
    void aNewLeaderThatIsSlowToBeginKeepsTheLead() {
        SimCluster cluster = new SimCluster(1, 2).start();
        cluster.world().run(ofSeconds(10));
        int first = cluster.status().rootLeader();
        cluster.machine(first).pause();
        Supplier<Optional<Integer>> next = () -> voters(cluster).stream()
                .filter(id -> id != first && leads(cluster, id))
                .findAny();
        cluster.world().runUntil("another leads", ofSeconds(1), () -> next.get().isPresent());
        int second = next.get().orElseThrow();

        cluster.machine(second).pause();
        cluster.world().run(ofMillis(210));
        cluster.machine(second).resume();
        cluster.world().run(ofSeconds(1));

        assertThat(next.get()).contains(second);
    }

    /** Each is punctual until it has its first work to do, which takes it longer than the timeout. */
    @ParameterizedTest
    @ValueSource(ints = {400, 1_200, 2_500})
    void theLeadSettlesWhenEveryNewLeaderStallsOnce(int stallMs) {
        SimCluster cluster = new SimCluster(stallMs, 2).start();
        cluster.world().run(ofSeconds(20));
        stallNewLeaders(cluster, ofMillis(stallMs), new HashSet<>());
        cluster.world().run(ofSeconds(8));
        assertThat(newLeadersInAMinute(cluster)).isZero();
    }

    private static void stallNewLeaders(SimCluster cluster, Duration stall, Set<Integer> leading) {
        SimWorld world = cluster.world();
        for (int id : voters(cluster)) {
            if (!leads(cluster, id)) {
                leading.remove(id);
            } else if (leading.add(id)) {
                world.after(ofMillis(200), cluster.machine(id)::pause);
                world.after(stall.plusMillis(200), cluster.machine(id)::resume);
            }
        }
        world.after(ofMillis(5), () -> stallNewLeaders(cluster, stall, leading));
    }

    @Test
    void leadersThatWerePunctualUntilTheyFrozeAreEachReplacedAtOnce() {
        SimCluster cluster = new SimCluster(1, 2).start();
        for (int freeze = 0; freeze < 8; freeze++) {
            cluster.world().run(ofSeconds(2));
            SimMachine leader = cluster.machine(cluster.status().rootLeader());
            leader.pause();
            cluster.world().after(ofSeconds(1), leader::resume);
            cluster.world().run(ofMillis(400));
            assertThat(cluster.metric("weft.root.leader")).isEqualTo(2);
            cluster.world().run(ofMillis(600));
        }
    }

    private static void acknowledgeEverything(Duration running, Duration period) {
        SimCluster cluster = new SimCluster(1, 2);
        IntStream.range(0, 3).forEach(i -> cluster.addNode("broker"));
        SimLoad load = new SimLoad(cluster.start(), 12, 20, ofSeconds(30));
        cluster.world().run(ofSeconds(1));
        for (int id : cluster.ids()) {
            cluster.machine(id)
                    .starve(running, period.multipliedBy(1000 + 37 * id).dividedBy(1000));
        }
        cluster.world().run(ofSeconds(90));
        cluster.machines().forEach(machine -> machine.starve(period, period));

        assertThat(load.finish()).matches(verdict -> verdict.lost() + verdict.unknown() == 0);
    }

    private static void keepStarvingTheLeader(SimCluster cluster) {
        voters(cluster)
                .forEach(id -> cluster.machine(id).starve(ofMillis(leads(cluster, id) ? 320 : 400), ofMillis(400)));
        cluster.world().after(ofMillis(50), () -> keepStarvingTheLeader(cluster));
    }

    private static void keepStallingTheLeader(SimCluster cluster, int longestMs) {
        SimWorld world = cluster.world();
        Duration stall = ofMillis(world.random().nextInt(longestMs / 4, longestMs));
        for (int id : voters(cluster)) {
            if (leads(cluster, id)) {
                cluster.machine(id).pause();
                world.after(stall, cluster.machine(id)::resume);
            }
        }
        world.after(
                stall.plusMillis(world.random().nextInt(500, 4_000)), () -> keepStallingTheLeader(cluster, longestMs));
    }

    private static List<Integer> voters(SimCluster cluster) {
        return cluster.ids().subList(0, 2 * cluster.faults() + 1);
    }

    private static boolean leads(SimCluster cluster, int id) {
        var metrics = Objects.requireNonNull(cluster.machine(id).host()).metrics();
        return metrics.get("weft.root.leader").gauge().value() != 0;
    }

    @Test
    void aFrozenLeaderIsReplacedAsSoonAsEverOnceThatHasEnded() {
        SimCluster cluster = new SimCluster(1, 1).start();
        cluster.ids().forEach(id -> cluster.machine(id).starve(ofMillis(400 + 37 * id), ofMillis(800 + 37 * id)));
        cluster.world().run(ofSeconds(30));
        cluster.ids().forEach(id -> cluster.machine(id).starve(ofSeconds(1), ofSeconds(1)));
        cluster.world().run(ofSeconds(20));

        int leader = cluster.status().rootLeader();
        cluster.machine(leader).pause();
        cluster.world().run(ofMillis(300));
        assertThat(cluster.metric("weft.root.leader"))
                .as("the frozen one, and the next")
                .isEqualTo(2);
    }

    private static int newLeadersInAMinute(SimCluster cluster) {
        Set<Integer> leading = new HashSet<>();
        int changes = 0;
        for (int turn = 0; turn < 6_000; turn++) {
            for (int id : voters(cluster)) {
                if (!leads(cluster, id)) {
                    leading.remove(id);
                } else if (leading.add(id) && turn > 0) {
                    changes++;
                }
            }
            cluster.world().run(ofMillis(10));
        }
        return changes;
    }

    @Test
    void aRestartedVoterIsSeatedSoonHoweverLongTheElectionTimeoutIs() {
        SimCluster cluster =
                new SimCluster(1, 1).set("root.election.timeout", "30s").start();
        int voter = cluster.status().rootLeader() % 3 + 1;
        cluster.machine(voter).kill();
        cluster.world().run(ofSeconds(20));

        long startedNs = cluster.world().nowNs();
        cluster.start(voter);
        cluster.awaitHealthy();
        assertThat(cluster.world().nowNs() - startedNs).isLessThan(ofSeconds(10).toNanos());
    }
}
