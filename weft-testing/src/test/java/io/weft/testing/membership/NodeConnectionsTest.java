package io.weft.testing.membership;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Each connection between nodes takes a file descriptor at both ends, and a node has only so many. */
class NodeConnectionsTest {
    /** The bounds are fixed, since a ratio between the two would fail when the small cluster gets by with fewer. */
    @Test
    void aNodeHasFewConnectionsWhileItsClusterForms() {
        assertThat(mostConnections(40)).isLessThan(190);
        assertThat(mostConnections(160)).isLessThan(380);
    }

    /** A node joins on one connection, and all its other loops share a second. */
    @Test
    void theLeaderHasAtMostTwoForEachNode() {
        assertThat(mostConnections(320)).isLessThan(2 * 320 + 100);
    }

    @Test
    void aClusterFormsWithMoreNodesThanItsLeaderHasDescriptors() {
        assertThat(mostConnections(400, 384)).isLessThan(384);
    }

    /** The voters are crowded as when a large cluster looks for its leader, and the new leader begins to ping them. */
    @Test
    void aNodeThatTurnsOthersAwayIsNotTakenForDead() {
        SimCluster cluster = new SimCluster(1, 2).start();
        Status.Report before = cluster.awaitHealthy();
        Loop crowd = cluster.clientMachine("crowd").newLoop();
        for (SimMachine voter : cluster.machines()) {
            voter.limitFileDescriptors(200);
            for (int i = 0; i < 100; i++) {
                crowd.execute(() -> keepConnected(crowd, voter));
            }
        }
        cluster.world().run(ofMillis(100));

        cluster.machine(before.rootLeader()).kill();
        cluster.world().run(ofMillis(10_000));

        assertThat(cluster.status().nodes())
                .filteredOn(Status.Node::up)
                .containsExactlyElementsOf(before.nodes().stream()
                        .filter(node -> node.id() != before.rootLeader())
                        .toList());
    }

    private static void keepConnected(Loop loop, SimMachine to) {
        Routes routes =
                new Routes().onClose((closed, cause) -> loop.schedule(20_000_000, () -> keepConnected(loop, to)));
        Session.connect(loop, new Endpoint(to.address(), Service.PEER), routes);
    }

    private static int mostConnections(int nodes) {
        return mostConnections(nodes, Long.MAX_VALUE);
    }

    private static int mostConnections(int nodes, long descriptors) {
        SimCluster cluster = new SimCluster(1, 2);
        while (cluster.ids().size() < nodes) {
            cluster.addNode("broker");
        }
        cluster.machines().forEach(machine -> machine.limitFileDescriptors(descriptors));
        int[] most = {0};
        watch(cluster, most);
        cluster.start().world().run(ofMillis(1_000));
        int whileForming = most[0];
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        assertThat(cluster.await(publisher.publish("t", new byte[1]))).isZero();
        return whileForming;
    }

    private static void watch(SimCluster cluster, int[] most) {
        for (SimMachine machine : cluster.machines()) {
            int open = Arrays.stream(Service.values())
                    .mapToInt(machine.traffic()::connections)
                    .sum();
            most[0] = Math.max(most[0], open);
        }
        cluster.world().after(ofMillis(10), () -> watch(cluster, most));
    }
}
