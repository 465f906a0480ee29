package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** All times here are simulated. {@code -Dweft.seeds=N} runs each case with more seeds. */
class FailureDetectionTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("weft.seeds", 10));
    }

    private static ControlCluster five(long seed) {
        return ControlCluster.started(seed, 5, 5, Map.of("shards", "5"));
    }

    private static int follower(ControlCluster cluster) {
        return cluster.leader() % 5 + 1;
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aPausedOwnerIsReplacedAndRejoinsUnderANewIncarnation(long seed) {
        ControlCluster cluster = five(seed);
        int node = follower(cluster);
        long before = cluster.member(node).incarnation();
        List<Long> others = cluster.incarnations(id -> id != node);

        cluster.machine(node).pause();
        assertThat(cluster.longestStall(ofMillis(190))).isBetween(ofMillis(70), ofMillis(150));
        assertThat(cluster.member(node).up()).isTrue();
        assertThat(cluster.longestStall(ofMillis(110))).isLessThan(ofMillis(100));
        assertThat(cluster.member(node).up()).isFalse();
        assertThat(cluster.longestStall(ofMillis(1700))).isLessThan(ofMillis(100));
        cluster.machine(node).resume();
        cluster.awaitAllUp();

        assertThat(cluster.member(node).incarnation()).isGreaterThan(before);
        assertThat(cluster.longestStall(ofSeconds(4))).isLessThan(ofMillis(100));
        assertThat(cluster.view().shards()).extracting(ShardInfo::node).containsExactlyInAnyOrder(1, 2, 3, 4, 5);
        assertThat(cluster.incarnations(id -> id != node)).isEqualTo(others);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aKilledOwnerIsReplacedWithoutWaitingForTheTimeout(long seed) {
        ControlCluster cluster = five(seed);

        cluster.machine(follower(cluster)).kill();

        assertThat(cluster.longestStall(ofSeconds(1))).isLessThan(ofMillis(100));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSilentLeaderThatOwnsAShardIsReplacedWithinASecond(long seed) {
        ControlCluster cluster = five(seed);
        int leader = cluster.leader();
        List<Long> others = cluster.incarnations(id -> id != leader);

        cluster.machine(leader).pause();
        assertThat(cluster.longestStall(ofSeconds(2))).isLessThan(ofSeconds(1));
        cluster.machine(leader).resume();
        cluster.awaitAllUp();

        assertThat(cluster.longestStall(ofSeconds(3))).isLessThan(ofMillis(100));
        assertThat(cluster.incarnations(id -> id != leader)).isEqualTo(others);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void allOfALostZoneIsDeclaredDeadInAboutOneTimeout(long seed) {
        ControlCluster cluster =
                new ControlCluster(seed, 23, 5, Map.of()).inRacks(3).startAll();
        List<Integer> lost =
                cluster.ids().stream().filter(id -> id % 3 == seed % 3).toList();

        lost.forEach(id -> cluster.machine(id).cutPower());
        cluster.world.run(ofMillis(400));

        assertThat(cluster.view().members().values())
                .filteredOn(member -> !member.up())
                .extracting(Member::id)
                .isEqualTo(lost);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void twoNodesThatAreCutOffOneWayDoNotFellTheOthers(long seed) {
        ControlCluster cluster = five(seed);
        int first = follower(cluster);
        Predicate<Integer> minority = id -> id == first || id == first % 5 + 1;
        List<Long> others = cluster.incarnations(minority.negate());

        for (SimMachine lonely : cluster.machines(minority)) {
            for (SimMachine other : cluster.machines(minority.negate())) {
                cluster.world.network().cut(seed % 2 == 0 ? lonely : other, seed % 2 == 0 ? other : lonely);
            }
        }
        assertThat(cluster.longestStall(ofSeconds(3))).isLessThan(ofMillis(300));
        assertThat(cluster.incarnations(minority)).containsOnly(-1L);
        cluster.world.network().heal();
        cluster.awaitAllUp();
        cluster.world.run(ofSeconds(2));

        assertThat(cluster.incarnations(minority.negate())).isEqualTo(others);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anOwnerThatOnlyTheLeaderCannotReachLosesItsShard(long seed) {
        ControlCluster cluster = five(seed);
        int node = follower(cluster);

        cluster.world.network().partition(List.of(cluster.machine(cluster.leader())), List.of(cluster.machine(node)));

        assertThat(cluster.longestStall(ofSeconds(4))).isLessThan(ofMillis(1200));
        assertThat(cluster.view().shards()).noneMatch(shard -> shard.node() == node);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nobodyIsCondemnedForAnOutageOfTheWholeNetwork(long seed) {
        ControlCluster cluster = five(seed);
        List<Long> before = cluster.incarnations(id -> true);

        cluster.world.network().partition(cluster.machines(id -> true), cluster.machines(id -> true));
        cluster.world.run(ofMillis(150 + seed * seed * 130 % 3300));
        cluster.world.network().heal();
        cluster.world.run(ofSeconds(3));

        assertThat(cluster.incarnations(id -> true)).isEqualTo(before);
        assertThat(cluster.longestStall(ofSeconds(1))).isLessThan(ofMillis(100));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBusyMachineDoesNotFlap(long seed) {
        ControlCluster cluster = five(seed);
        List<Long> before = cluster.incarnations(id -> true);

        for (int round = 0; round < 40; round++) {
            boolean everyone = round % 4 == 0;
            int one = 1 + cluster.world.random().nextInt(5);
            List<SimMachine> stalled = cluster.machines(id -> everyone || id == one);
            stalled.forEach(SimMachine::pause);
            cluster.world.run(ofMillis(cluster.world.random().nextInt(everyone ? 2000 : 190)));
            stalled.forEach(SimMachine::resume);
            cluster.world.run(ofMillis(20 + cluster.world.random().nextInt(200)));
        }

        assertThat(cluster.incarnations(id -> true)).isEqualTo(before);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afterAPowerCutOnlyTheNodesThatStayAwayAreDeclaredDead(long seed) {
        ControlCluster cluster = ControlCluster.started(seed, 30, 3, Map.of());
        cluster.machines(id -> true).forEach(SimMachine::cutPower);

        IntStream.rangeClosed(1, 8).forEach(cluster::start);
        cluster.await(
                "the absent are dead",
                ofSeconds(10),
                () -> Set.copyOf(cluster.incarnations(id -> id > 8)).equals(Set.of(-1L)));

        assertThat(cluster.incarnations(id -> id <= 8)).allMatch(incarnation -> incarnation > 30 && incarnation <= 38);
        assertThat(cluster.longestStall(ofSeconds(3))).isLessThan(ofMillis(100));
    }
}
