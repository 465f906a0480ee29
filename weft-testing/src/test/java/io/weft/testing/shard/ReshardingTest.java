package io.weft.testing.shard;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Admin;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Planned changes under checked load. Times are simulated. {@code -Dweft.seeds=N} runs each with more seeds. */
class ReshardingTest {
    private static final Duration PLANNED_STALL = ofMillis(250);

    private SimCluster cluster;
    private SimWorld world;
    private SimLoad load;
    private Admin admin;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("weft.seeds", 2));
    }

    /** Odd seeds have f = 1 and even ones f = 2. */
    private void start(int seed) {
        cluster = new SimCluster(seed, 2 - seed % 2).set("shards", "2").start();
        world = cluster.world();
        load = new SimLoad(cluster, 48, 400, ofSeconds(30));
        admin = cluster.client("operator").admin();
        world.run(ofSeconds(3));
        load.takeLongestWait();
    }

    private void finish() {
        assertThat(load.finish().acknowledged()).isEqualTo(cluster.status().end());
    }

    private void assertNoLongStall() {
        Duration stall = load.takeLongestWait();
        System.out.println("Longest wait, planned change: " + stall.toMillis() + " ms (simulated)");
        finish();
        assertThat(stall).isLessThan(PLANNED_STALL);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void fromTwoShardsToSixteenAndBackWithNoLongStall(int seed) {
        start(seed);

        for (int shards : List.of(16, 2, 5, 3)) {
            cluster.await(admin.reshard(shards));
            cluster.awaitStatus("it has resharded", report -> report.shards().size() == shards);
            world.run(ofSeconds(2));
        }

        assertNoLongStall();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void fromTwoShardsToSixteenAndBackWhileNodesFail(int seed) {
        start(seed);

        for (int shards : List.of(16, 2, 16, 2)) {
            cluster.await(admin.reshard(shards));
            int victim = world.random().nextBoolean()
                    ? cluster.status().rootLeader()
                    : 1 + world.random().nextInt(cluster.ids().size());
            world.run(Duration.ofNanos(world.random().nextLong(40_000_000)));
            cluster.machine(victim).cutPower();
            cluster.awaitStatus(
                    "it has resharded",
                    report -> report.ready() && report.shards().size() == shards);
            world.run(ofMillis(world.random().nextInt(1000)));
            cluster.start(victim);
            cluster.awaitHealthy();
            world.run(ofSeconds(1));
        }

        finish();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRollingRestartStallsNoPublisherForLong(int seed) {
        start(seed);

        for (int node : cluster.ids()) {
            cluster.stop(node);
            world.run(ofMillis(500));
            cluster.start(node);
            cluster.awaitHealthy();
            world.run(ofSeconds(3));
        }

        assertNoLongStall();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyNodeIsReplacedInTurn(int seed) {
        start(seed);

        for (int old : cluster.ids()) {
            int added = cluster.addNode("broker,sequencer,root");
            cluster.start(added);
            cluster.awaitStatus(
                    "the new node is up", report -> node(report, added).isPresent());
            cluster.await(admin.drain(old));
            cluster.awaitStatus(
                    "the old node is drained",
                    report -> node(report, old)
                            .filter(node -> node.segments() == 0 && !node.voter())
                            .isPresent());
            cluster.stop(old);
            cluster.await(admin.remove(old));
        }

        assertThat(cluster.status().nodes())
                .hasSize(2 * cluster.faults() + 1)
                .allMatch(node -> node.up() && node.voter());
        assertNoLongStall();
    }

    private static Optional<Status.Node> node(Status.Report report, int id) {
        return report.nodes().stream().filter(node -> node.id() == id).findAny();
    }
}
