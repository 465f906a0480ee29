package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Two of five nodes fail, each in its own way, and stay failed. The other three must carry on. Times are simulated. */
class TwoFaultsTest {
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

    @ParameterizedTest
    @MethodSource({"pairs", "deafLeaders"})
    void noPublisherWaitsForTheFaultsToEnd(Fault first, Fault second, int seed) {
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
