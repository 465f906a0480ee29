package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.root.Stage.Victim;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Bounds the longest wait for an acknowledgement, over 30 seeds or {@code -Dweft.seeds=N}. Times are simulated. {@link
 * FailoverTest} checks the answers under the same faults.
 */
class StallTest {
    private static final int SEEDS = Integer.getInteger("weft.seeds", 30);

    enum Stop {
        KILL(SimMachine::kill),
        PAUSE(SimMachine::pause);

        private final Consumer<SimMachine> fault;

        Stop(Consumer<SimMachine> fault) {
            this.fault = fault;
        }
    }

    /** Each leaves a majority of the voters connected to each other. Clients reach every node. */
    enum Split {
        MINORITY,
        MINORITY_THAT_CANNOT_SEND,
        MINORITY_THAT_CANNOT_HEAR,
        ONE_NODE_REACHES_ONE_OTHER,
        ONE_NODE_MISSES_HALF,
        ONE_LINK,
        RANDOM_LINKS_OF_A_MINORITY
    }

    @ParameterizedTest
    @EnumSource
    void aNodeThatStopsCostsAQuarterOfASecondAtMost(Stop stop) {
        assertStalls(
                stop,
                ofMillis(250),
                ofMillis(800),
                stage -> stop.fault.accept(stage.cluster().machine(stage.victim())));
    }

    @ParameterizedTest
    @EnumSource
    void aPartitionThatLeavesAMajorityCostsASecondAtMost(Split split) {
        assertStalls(split, ofSeconds(1), ofSeconds(3), stage -> partition(split, stage));
    }

    /** The leader's zone has 2 voters, 2 sequencers and 4 brokers of 22 nodes. Clients cannot reach it either. */
    @Test
    void soDoesTheLossOfAZone() {
        Map<Integer, Long> stallsMs = new TreeMap<>();
        for (int seed = Integer.getInteger("weft.seed", 1); seed <= (SEEDS + 2) / 3; seed++) {
            SimCluster cluster =
                    new SimCluster(seed, 2).set("shard.inline.bytes", "64").set("index.cache.bytes", "1MiB");
            cluster.ids().forEach(id -> cluster.set(id, "roles", "root"));
            IntStream.range(0, 17).forEach(i -> cluster.addNode(i < 12 ? "broker" : "sequencer"));
            cluster.ids().forEach(id -> cluster.set(id, "rack", "zone" + id % 3));
            cluster.world().network().setDelay(ofMillis(1));
            Stage stage = Stage.run(cluster, Victim.LEADER_WITH_A_SHARD, 300);
            stage.world().run(ofSeconds(1));
            stage.load().takeLongestWait();
            List<SimMachine> zone = cluster.ids().stream()
                    .filter(id -> id % 3 == stage.victim() % 3)
                    .map(cluster::machine)
                    .toList();
            List<SimMachine> rest = new ArrayList<>(cluster.machines());
            rest.removeAll(zone);
            rest.addAll(stage.load().machines());

            stage.world().network().partition(zone, rest);
            stage.world().run(ofSeconds(3));

            stallsMs.put(seed, stage.load().takeLongestWait().toMillis());
        }
        assertWithin("a zone", ofSeconds(1), stallsMs);
    }

    /**
     * Two of five nodes fail, each in its own way, and stay failed. The other three must carry on. Times are
     * simulated.
     */
    @ParameterizedTest
    @MethodSource({"pairs", "deafLeaders"})
    void noPublisherWaitsForTwoFaultsToEnd(Fault first, Fault second, int seed) {
        SimCluster cluster = new SimCluster(seed, 2).start();
        SimWorld world = cluster.world();
        SimLoad load = new SimLoad(cluster, 24, 200, ofSeconds(30));
        world.run(ofSeconds(2));
        List<SimMachine> healthy = new ArrayList<>(cluster.machines());
        int leader = cluster.status().rootLeader() - 1;
        SimMachine one = healthy.remove(seed % 2 == 0 ? leader : world.random().nextInt(5));
        SimMachine other = healthy.remove(world.random().nextInt(4));
        load.takeLongestWait();

        stage(first, one, cluster, load);
        world.run(ofMillis(world.random().nextInt(600)));
        stage(second, other, cluster, load);
        world.run(ofSeconds(6));
        world.network().heal();
        cluster.machines().forEach(SimMachine::resume);
        cluster.ids().stream().filter(id -> !cluster.machine(id).isRunning()).forEach(cluster::start);
        cluster.awaitHealthy();
        world.run(ofSeconds(2));

        Duration wait = load.takeLongestWait();
        System.out.println("Longest wait, " + first + " and " + second + ", seed " + seed + ": " + wait.toMillis()
                + " ms (simulated)");

        load.finish();
        assertThat(wait).isLessThan(ofSeconds(2));
    }

    private static void assertStalls(Object name, Duration bound, Duration watched, Consumer<Stage> fault) {
        Map<Integer, Long> stallsMs = new TreeMap<>();
        for (int seed :
                IntStream.rangeClosed(Integer.getInteger("weft.seed", 1), SEEDS).toArray()) {
            Victim victim = Victim.values()[seed % Victim.values().length];
            SimCluster cluster = Stage.shape(victim, seed);
            cluster.addNode("broker");
            Stage stage = Stage.run(cluster, victim, 300);
            fault.accept(stage);
            stage.world().run(watched);
            stallsMs.put(seed, stage.load().takeLongestWait().toMillis());
        }
        assertWithin(name, bound, stallsMs);
    }

    private static void assertWithin(Object name, Duration bound, Map<Integer, Long> stallsMs) {
        System.out.println("Longest waits in simulated ms, " + name + ": " + stallsMs);
        stallsMs.values().removeIf(stallMs -> stallMs <= bound.toMillis());
        assertThat(stallsMs).as("stalls in ms, by seed").isEmpty();
    }

    private static void partition(Split split, Stage stage) {
        SimNetwork network = stage.world().network();
        Random random = new Random(stage.world().random().nextLong());
        List<SimMachine> rest = new ArrayList<>(stage.cluster().machines());
        List<SimMachine> victim = List.of(rest.remove(stage.victim() - 1));
        Collections.shuffle(rest.subList(0, rest.size() - 1), random);
        int faults = stage.cluster().faults();
        List<SimMachine> minority = new ArrayList<>(victim);
        minority.addAll(rest.subList(0, faults - 1));
        List<SimMachine> majority = rest.subList(faults - 1, rest.size());
        switch (split) {
            case MINORITY -> network.partition(minority, majority);
            case MINORITY_THAT_CANNOT_SEND -> minority.forEach(from -> majority.forEach(to -> network.cut(from, to)));
            case MINORITY_THAT_CANNOT_HEAR -> majority.forEach(from -> minority.forEach(to -> network.cut(from, to)));
            case ONE_NODE_REACHES_ONE_OTHER -> network.partition(victim, rest.subList(1, rest.size()));
            case ONE_NODE_MISSES_HALF -> network.partition(victim, rest.subList(faults, rest.size()));
            case ONE_LINK -> network.partition(victim, List.of(rest.get(random.nextInt(rest.size()))));
            case RANDOM_LINKS_OF_A_MINORITY -> {
                for (SimMachine one : minority) {
                    majority.stream().filter(other -> random.nextInt(3) == 0).forEach(to -> network.cut(one, to));
                    majority.stream().filter(other -> random.nextInt(3) == 0).forEach(from -> network.cut(from, one));
                }
            }
        }
    }

    enum Fault {
        KILL,
        PAUSE,
        PARTITION,
        MUTE,
        DEAF,
        HIDDEN_FROM_CLIENTS
    }

    static Stream<Arguments> pairs() {
        return Arrays.stream(Fault.values())
                .flatMap(first -> Arrays.stream(Fault.values())
                        .flatMap(second -> IntStream.range(0, Integer.getInteger("weft.seeds", 1))
                                .mapToObj(round -> Arguments.of(
                                        first, second, 37 * round + 6 * first.ordinal() + second.ordinal()))));
    }

    /** After the stall every healthy broker seems slow, and the deaf ones, which have answered nothing, do not. */
    static Stream<Arguments> deafLeaders() {
        return Stream.of(Arguments.of(Fault.DEAF, Fault.DEAF, 28), Arguments.of(Fault.DEAF, Fault.PAUSE, 62));
    }

    private static void stage(Fault fault, SimMachine victim, SimCluster cluster, SimLoad load) {
        SimNetwork network = cluster.world().network();
        List<SimMachine> others = new ArrayList<>(cluster.machines());
        others.remove(victim);
        switch (fault) {
            case KILL -> victim.kill();
            case PAUSE -> victim.pause();
            case PARTITION -> network.partition(List.of(victim), others);
            case MUTE -> others.forEach(other -> network.cut(victim, other));
            case DEAF -> others.forEach(other -> network.cut(other, victim));
            case HIDDEN_FROM_CLIENTS -> network.partition(List.of(victim), load.machines());
        }
    }
}
