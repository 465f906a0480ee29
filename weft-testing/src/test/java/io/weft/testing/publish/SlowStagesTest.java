package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom the status names as slow, and whom it does not. */
class SlowStagesTest {
    @ParameterizedTest(name = "f = {0}")
    @ValueSource(ints = {1, 2})
    void twoSlowDisksAreNamedUntilTheyAreQuickAgain(int faults) {
        SimCluster cluster = loaded(faults);
        setSyncTime(cluster, List.of(2, 3), 50);
        cluster.world().run(ofSeconds(20));
        assertNamedFor(20, cluster, "2 disk", "2 root-log", "3 disk", "3 root-log");
        assertThat(cluster.status().slowStages())
                .allMatch(slow -> slow.delayMs() > 20 && slow.detail().contains(slow.delayMs() + " ms, against"));

        setSyncTime(cluster, List.of(2, 3), 1);
        cluster.world().run(ofSeconds(15));
        assertNamedFor(3, cluster);
    }

    @Test
    void aSlowDiskIsNamedThoughNothingIsWrittenToIt() {
        SimCluster cluster = new SimCluster(1, 1);
        int broker = cluster.addNode("broker");
        setSyncTime(cluster.start(), List.of(broker), 50);
        cluster.world().run(ofSeconds(20));
        assertNamedFor(20, cluster, "4 disk");
    }

    @Test
    void verySlowDisksAreNamedThoughAllAreAlike() {
        SimCluster cluster = loaded(1);
        setSyncTime(cluster, cluster.ids(), 200);
        cluster.world().run(ofSeconds(20));
        assertNamedFor(3, cluster, "1 disk", "1 root-log", "2 disk", "2 root-log", "3 disk", "3 root-log");
    }

    @Test
    void aSlowLinkIsBlamedOnItsOwnNode() {
        SimCluster cluster = loaded(2);
        cluster.world().network().slow(cluster.machine(4), ofMillis(25));
        cluster.world().run(ofSeconds(20));
        assertNamedFor(10, cluster, "4 network");
    }

    @Test
    void soIsALackOfProcessorTime() {
        SimCluster cluster = loaded(2);
        cluster.machine(4).starve(ofMillis(10), ofMillis(100));
        cluster.world().run(ofSeconds(20));
        assertThat(cluster.status().slowStages())
                .allMatch(slow -> slow.node() == 4)
                .anyMatch(slow -> slow.stage().equals("network"));
    }

    @Test
    void aDistantNodeIsNotSlow() {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.world().network().slow(cluster.machine(3), ofMillis(25));
        assertNamedFor(30, cluster.start());
    }

    @Test
    void norIsOneThatStallsNowAndThen() {
        SimCluster cluster = loaded(1);
        for (int round = 0; round < 4; round++) {
            cluster.machine(2).disk().stall(ofSeconds(1));
            assertNamedFor(12, cluster);
        }
    }

    @Test
    void norAreDisksThatAreAllEquallyBusy() {
        SimCluster cluster = loaded(2);
        setSyncTime(cluster, cluster.ids(), 25);
        assertNamedFor(20, cluster);
        setSyncTime(cluster, cluster.ids(), 1);
        assertNamedFor(15, cluster);
    }

    @Test
    void nobodyIsNamedWhenIdleOrBeyondThePeak() {
        ThinCluster thin = new ThinCluster(1, 1, 3);
        assertNamedFor(20, thin.cluster);
        double peak = thin.measurePeak();
        thin.offer(thin.open(500), 1.2 * peak, ofSeconds(20));
        assertNamedFor(35, thin.cluster);
    }

    private static SimCluster loaded(int faults) {
        SimCluster cluster = new SimCluster(1, faults).start();
        SimLoad load = new SimLoad(cluster);
        cluster.world().run(ofSeconds(2));
        assertThat(load.acknowledged()).isPositive();
        return cluster;
    }

    private static void setSyncTime(SimCluster cluster, List<Integer> nodes, int millis) {
        nodes.forEach(node -> cluster.machine(node).disk().setSyncTime(ofMillis(millis)));
    }

    private static void assertNamedFor(int seconds, SimCluster cluster, String... stages) {
        for (int second = 0; second < seconds; second++) {
            cluster.world().run(ofSeconds(1));
            assertThat(cluster.status().slowStages())
                    .as("after %d s", second)
                    .map(slow -> slow.node() + " " + slow.stage())
                    .containsExactlyInAnyOrder(stages);
        }
    }
}
