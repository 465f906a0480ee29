package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.root.Stage.Victim;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Fault row 26, for the root's leader and a shard's owner. Unless a test says so, the voters are no brokers. Times are simulated. */
class SlowNodeTest {
    private static final String FOUND = "weft.root.slow.nodes";

    private SimCluster cluster;
    private SimWorld world;
    private SimLoad load;

    enum Slowness {
        DISK,
        DELAY,
        LOSS,
        CAPPED_LINK,
        PROCESSOR
    }

    static Stream<Arguments> cases() {
        return Arrays.stream(Slowness.values())
                .flatMap(slowness -> Arrays.stream(Victim.values())
                        .flatMap(victim -> IntStream.range(0, Integer.getInteger("weft.seeds", 1))
                                .mapToObj(round -> Arguments.of(
                                        slowness, victim, round + slowness.ordinal() + victim.ordinal()))));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void theTailIsBackWithinASecond(Slowness slowness, Victim victim, int seed) {
        assertTailReturns(slowness, start(victim, seed, 1_000), victim + ", seed " + seed);
    }

    private void assertTailReturns(Slowness slowness, SimMachine slow, String name) {
        load.takeWaitP99();
        world.run(ofSeconds(2));
        Duration usual = load.takeWaitP99();

        slow(slowness, slow);
        world.run(ofSeconds(1));
        load.takeWaitP99();
        world.run(ofSeconds(3));

        Duration during = load.takeWaitP99();
        System.out.printf(
                "p99 in simulated ms, %s of %s: %.1f, usually %.1f%n",
                slowness, name, during.toNanos() / 1e6, usual.toNanos() / 1e6);
        assertThat(during).isLessThan(usual.multipliedBy(3).dividedBy(2));
        heal();
        load.finish();
    }

    /** Publishers and writers must leave the node too. */
    @ParameterizedTest
    @EnumSource
    void soItIsIfTheLeaderIsABrokerToo(Slowness slowness) {
        cluster = Stage.shape(Victim.LEADER_WITH_ALL_SHARDS, 2 * slowness.ordinal());
        assertTailReturns(slowness, run(Victim.LEADER_WITH_ALL_SHARDS, 1_000), "a leader that is a broker");
    }

    @ParameterizedTest
    @EnumSource(names = "CAPPED_LINK", mode = EnumSource.Mode.EXCLUDE)
    void nothingMovesWhenEveryNodeIsAsSlow(Slowness slowness) {
        start(Victim.LEADER_WITH_ALL_SHARDS, 2, 100);

        cluster.machines().forEach(machine -> slow(slowness, machine));
        world.run(ofSeconds(10));

        assertThat(cluster.metric(FOUND)).isZero();
    }

    /** Whoever leads has the most to send, and so is the slowest. */
    @Test
    void theLeadDoesNotCircleWhenEveryLinkIsCapped() {
        start(Victim.LEADER_WITH_ALL_SHARDS, 2, 100);

        cluster.machines().forEach(machine -> slow(Slowness.CAPPED_LINK, machine));
        world.run(ofSeconds(20));

        assertThat(cluster.metric(FOUND)).isLessThanOrEqualTo(cluster.faults());
    }

    @Test
    void aNodeGetsShardsAgainOnlyWhenItHasRecoveredAndLaterEachTime() {
        SimMachine slow = start(Victim.OWNER, 2, 50);
        slow(Slowness.DELAY, slow);
        world.run(ofSeconds(2));
        List<Status.Shard> relieved = cluster.status().shards();
        assertThat(owns(slow)).isFalse();
        world.run(ofSeconds(15));
        assertThat(cluster.status().shards()).isEqualTo(relieved);

        heal();
        world.run(ofSeconds(12));
        assertThat(owns(slow)).isTrue();

        slow(Slowness.DELAY, slow);
        world.run(ofSeconds(2));
        heal();
        world.run(ofSeconds(15));
        assertThat(owns(slow)).isFalse();
        world.run(ofSeconds(10));
        assertThat(owns(slow)).isTrue();
    }

    @Test
    void theLeadDoesNotGoToAnotherSlowVoterNorBack() {
        SimMachine first = start(Victim.LEADER_WITH_ALL_SHARDS, 2, 100);
        slow(Slowness.DELAY, first);
        world.run(ofSeconds(2));
        SimMachine second = cluster.machine(cluster.status().rootLeader());
        slow(Slowness.PROCESSOR, second);
        world.run(ofSeconds(2));
        int third = cluster.status().rootLeader();
        assertThat(List.of(first, second, cluster.machine(third))).doesNotHaveDuplicates();

        heal();
        world.run(ofSeconds(25));

        assertThat(cluster.status().rootLeader()).isEqualTo(third);
        assertThat(cluster.metric(FOUND)).isEqualTo(2);
    }

    /** Returns the victim. */
    private SimMachine start(Victim victim, int seed, int batchesPerS) {
        cluster = Stage.shape(victim, seed);
        cluster.ids().forEach(id -> cluster.set(id, "roles", "sequencer,root"));
        IntStream.rangeClosed(0, cluster.faults()).forEach(i -> cluster.addNode("broker"));
        return run(victim, batchesPerS);
    }

    private SimMachine run(Victim victim, int batchesPerS) {
        Stage stage = Stage.run(cluster, victim, batchesPerS);
        world = stage.world();
        load = stage.load();
        return cluster.machine(stage.victim());
    }

    private void slow(Slowness slowness, SimMachine machine) {
        switch (slowness) {
            case DISK -> machine.disk().setSyncTime(ofMillis(50));
            case DELAY -> world.network().slow(machine, ofMillis(15));
            case LOSS -> world.network().lose(machine, 2);
            case CAPPED_LINK -> world.network().cap(machine, 200_000);
            case PROCESSOR -> machine.starve(ofMillis(5), ofMillis(25));
        }
    }

    private void heal() {
        world.network().heal();
        cluster.machines().forEach(machine -> machine.starve(ofMillis(1), ofMillis(1)));
    }

    private boolean owns(SimMachine machine) {
        return cluster.status().shards().stream().anyMatch(shard -> cluster.machine(shard.node()) == machine);
    }
}
