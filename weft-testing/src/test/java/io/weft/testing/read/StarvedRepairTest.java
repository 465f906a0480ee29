package io.weft.testing.read;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import org.junit.jupiter.api.Test;

/** On a starved machine every hand-over between threads takes long, and the copy of a segment has many. */
class StarvedRepairTest {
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
}
