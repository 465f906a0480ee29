package io.weft.testing.read;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Work that can wait, on brokers whose links it could fill. It must end, and raise the p99 of acknowledgements by half at
 * most. Times are simulated. {@code -Dweft.seeds=30} runs more seeds.
 */
class BackgroundWorkTest {
    private static final long LINK_BYTES_PER_S = 125_000_000;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("weft.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aReaderTwentySecondsBehind(long seed) {
        Scene scene = loaded(seed, 20_000);
        double usualMs = scene.takeAckP99Ms();
        App app = scene.app("late", reader -> reader.from(0));
        assertHarmless("A reader 20 s behind", scene, usualMs, () -> app.reader.position() >= scene.end());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void tenReplays(long seed) {
        Scene scene = loaded(seed, 3000);
        long end = scene.end();
        scene.run(4000);
        double usualMs = scene.takeAckP99Ms();
        List<App> apps = IntStream.range(0, 10)
                .mapToObj(i -> scene.app("replay" + i, reader -> reader.from(0)))
                .toList();
        assertHarmless("Ten replays", scene, usualMs, () -> {
            apps.forEach(app -> app.messages.clear());
            return apps.stream().allMatch(app -> app.reader.position() >= end);
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theRepairOfAWholeBroker(long seed) {
        Scene scene = loaded(seed, 15_000);
        SimCluster cluster = scene.cluster;
        cluster.machine(cluster.status().rootLeader() % 3 + 1).kill();
        scene.run(1500);
        scene.ackLatenciesNs.clear();
        scene.run(3000);
        double usualMs = scene.takeAckP99Ms();
        scene.runUntil("repair begins", () -> cluster.metric("weft.store.repaired.bytes") > 0);
        assertHarmless("Repair", scene, usualMs, () -> cluster.status().underReplicatedSegments() == 0);
    }

    /** On a starved machine every hand-over between threads takes long, and the copy of a segment has many. */
    @Test
    void manySmallSegmentsAreRepairedWithinAMinute() {
        Scene scene = new Scene(1, 0).valueBytes(4_000);
        SimCluster cluster = scene.cluster.set("failure.timeout", "5s").set("root.election.timeout", "5s");
        scene.start().publish(8_000);
        cluster.ids().forEach(id -> {
            cluster.machine(id).starve(ofMillis(1), ofMillis(40 + 3 * id));
            cluster.machine(id).disk().setSyncTime(ofMillis(2));
        });
        scene.startLoad(ofMillis(200));
        int wiped = cluster.status().rootLeader() % 3 + 1;
        cluster.machine(wiped).kill();
        cluster.machine(wiped).disk().wipe();
        cluster.start(wiped);
        long lacking = cluster.awaitStatus("copies are missing", report -> report.underReplicatedSegments() > 0)
                .underReplicatedSegments();
        assertThat(lacking).isGreaterThan(250);

        cluster.awaitHealthy();
        scene.stopLoad();
        scene.assertReadAll(scene.app("reader", reader -> reader.from(0)));
    }

    private static Scene loaded(long seed, long millis) {
        Scene scene = new Scene(seed, 0).valueBytes(1000);
        scene.cluster.set("segment.bytes", "512KiB").set("repair.delay", "5s");
        scene.start();
        scene.cluster
                .machines()
                .forEach(broker -> scene.cluster.world().network().cap(broker, LINK_BYTES_PER_S));
        scene.cluster.machines().forEach(broker -> broker.disk().setSyncTime(ofMillis(1)));
        scene.startLoad(ofMillis(2));
        scene.run(millis);
        return scene;
    }

    private static void assertHarmless(String work, Scene scene, double usualMs, BooleanSupplier done) {
        scene.ackLatenciesNs.clear();
        int tenths = 0;
        for (; !done.getAsBoolean(); tenths++) {
            assertThat(tenths).as("tenths of a second").isLessThan(600);
            scene.run(100);
        }
        double duringMs = scene.takeAckP99Ms();
        System.out.printf(
                "%s: p99 %.1f ms and then %.1f, for %.1f s (simulated)%n", work, usualMs, duringMs, tenths / 10.0);
        assertThat(duringMs).isLessThan(1.5 * usualMs);
    }
}
