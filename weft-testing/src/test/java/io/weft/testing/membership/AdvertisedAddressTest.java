package io.weft.testing.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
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

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aNodeWhoseNameStillLeadsToAnotherNodeJoinsOnceItNoLongerDoes(int id) {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.addNode("broker");
        cluster.set(id, "advertise", "moved:7400").world().name("moved:7400", cluster.machine(id));
        cluster.start().stop(id);

        cluster.world().name("moved:7400", cluster.machine(1));
        cluster.start(id);
        cluster.world().run(Duration.ofSeconds(30));
        assertThat(cluster.status().nodes().get(id - 1).up()).isFalse();
        cluster.world().name("moved:7400", cluster.machine(id));

        assertThat(cluster.awaitHealthy().nodes()).allMatch(Status.Node::up);
    }

    /** The restart ends the connections that still led to the right node. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRunningVotersNameThatLeadsToAnotherVoterStopsNobody(int restarted) {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.set(3, "advertise", "moved:7400").world().name("moved:7400", cluster.machine(3));
        cluster.start().awaitHealthy();

        cluster.world().name("moved:7400", cluster.machine(1));
        cluster.machine(restarted).kill();
        cluster.start(restarted);
        cluster.world().run(Duration.ofSeconds(30));
        cluster.world().name("moved:7400", cluster.machine(3));

        assertThat(cluster.awaitHealthy().nodes()).allMatch(Status.Node::up);
    }

    @Test
    void aNodeThatAdvertisesTheIpAddressOfAnotherNodeStops() {
        SimCluster cluster = new SimCluster(1, 1).start();
        cluster.world().name("192.0.2.1:7400", cluster.machine(1));
        int copied = cluster.addNode("broker");
        cluster.set(copied, "advertise", "192.0.2.1:7400").machine(copied).expectHalt();
        cluster.start(copied);
        var host = Objects.requireNonNull(cluster.machine(copied).host());
        cluster.world().run(Duration.ofSeconds(1));

        assertThat(host.haltReason()).contains("another process, which runs as node 1");
    }

    @Test
    void aColdStartGoesOnOnceAVotersNameNoLongerLeadsToAnotherVoter() {
        SimCluster cluster = new SimCluster(1, 1).set("seeds", "n1:7400,n2:7400,moved:7400");
        cluster.set(3, "advertise", "moved:7400").world().name("moved:7400", cluster.machine(3));
        cluster.start().machines().forEach(SimMachine::kill);

        cluster.world().name("moved:7400", cluster.machine(1));
        cluster.ids().forEach(cluster::start);
        cluster.world().run(Duration.ofSeconds(10));
        cluster.world().name("moved:7400", cluster.machine(3));

        assertThat(cluster.awaitHealthy().nodes()).allMatch(Status.Node::up);
    }
}
