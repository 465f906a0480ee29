package io.weft.testing.root;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that advertises the address of a node that runs, as when its file is a copy of that node's. */
class AdvertisedAddressTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aSecondProcessWithANodesIdAndAddressStops(int id) {
        SimCluster cluster = new SimCluster(1, 1).start();
        List<Status.Node> before = cluster.awaitHealthy().nodes();
        int twin = cluster.addNode("broker,sequencer,root");
        cluster.set(twin, "node.id", String.valueOf(id))
                .set(twin, "advertise", cluster.machine(id).address());
        cluster.machine(twin).expectHalt();
        cluster.start(twin);
        var host = Objects.requireNonNull(cluster.machine(twin).host());
        cluster.world().run(Duration.ofSeconds(5));

        assertThat(host.haltReason()).contains("another process, which runs as node " + id);
        assertThat(cluster.status().nodes())
                .map(Status.Node::incarnation)
                .isEqualTo(before.stream().map(Status.Node::incarnation).toList());
    }
}
