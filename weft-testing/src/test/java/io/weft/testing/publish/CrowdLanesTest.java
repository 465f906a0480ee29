package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.FunctionCounter;
import io.weft.testing.cluster.SimCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A broker with cores to spare opens further lanes for many connections. */
class CrowdLanesTest {
    private final SimCluster cluster = new SimCluster(1, 1).set("segment.bytes", "256KiB");
    private final List<Sender> crowd = new ArrayList<>();

    @Test
    void fewConnectionsShareOneLane() {
        connect(100);

        Sender.assertAllOrdered(cluster, crowd);
        assertThat(cluster.ids())
                .allSatisfy(node -> assertThat(batchesByLane(node)).hasSize(1));
    }

    @Test
    void aCrowdIsDividedAmongLanesAndLosesNothingWithABroker() {
        connect(900);
        Sender.assertAllOrdered(cluster, crowd);
        assertThat(cluster.ids()).allSatisfy(node -> {
            List<Double> batches = batchesByLane(node);
            double all = batches.stream().mapToDouble(Double::doubleValue).sum();
            assertThat(batches).hasSize(2).allSatisfy(each -> assertThat(each).isGreaterThan(all / 3));
        });

        crowd.forEach(sender -> sender.sendFor(ofSeconds(1), 3, 100));
        cluster.world().run(ofMillis(500));
        cluster.machine(2).kill();
        cluster.world().run(ofSeconds(1));

        Sender.assertAllOrdered(cluster, crowd);
    }

    private void connect(int publishers) {
        cluster.machines().forEach(machine -> machine.setLanesForCrowds(2));
        cluster.start();
        for (int i = 0; i < publishers / 100; i++) {
            crowd.addAll(
                    Sender.open(cluster, cluster.client("app" + i).publisher().ownConnections(), 100));
        }
        crowd.forEach(sender -> sender.sendFor(ofSeconds(1), 3, 100));
        cluster.world().run(ofSeconds(1));
    }

    private List<Double> batchesByLane(int node) {
        return cluster.machine(node).host().metrics().find("weft.broker.batches").functionCounters().stream()
                .map(FunctionCounter::count)
                .toList();
    }
}
