package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import io.weft.testing.root.Stage.Victim;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
}
