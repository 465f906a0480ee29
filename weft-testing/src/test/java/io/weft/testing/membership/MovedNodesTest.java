package io.weft.testing.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Admin;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nodes come back at other addresses, or are replaced by others. */
class MovedNodesTest {
    @Test
    void aClientThatIsIdleWhileEveryNodeIsReplacedFindsTheNewOnes() {
        SimCluster cluster = new SimCluster(1, 1).start();
        Publisher publisher = cluster.await(cluster.client("writer").publisher().openAsync());
        cluster.await(publisher.publish("topic", new byte[1]));
        cluster.world().run(ofSeconds(70));

        for (int old : List.of(1, 2, 3)) {
            int added = cluster.addNode("broker,sequencer,root");
            cluster.set(added, "seeds", cluster.machine(3).address() + ",n4:7400,n5:7400")
                    .start(added);
            cluster.awaitStatus("the new node is up", report -> node(report, added) != null);
            Admin admin = cluster.client("admin" + old).admin();
            cluster.await(admin.drain(old));
            cluster.awaitStatus(
                    "the old one is drained",
                    report -> !node(report, old).voter() && node(report, old).segments() == 0);
            cluster.stop(old);
        }

        assertThat(cluster.await(publisher.publish("topic", new byte[1]))).isEqualTo(1);
    }

    /** The node cannot reach that address, so it cannot find out for itself that the address is taken. */
    @Test
    void twoMembersNeverShareAnAddress() {
        SimCluster cluster = new SimCluster(3, 1);
        int relay = cluster.addNode("relay");
        cluster.start();
        int copied = cluster.addNode("relay");
        cluster.world().network().partition(List.of(cluster.machine(copied)), List.of(cluster.machine(relay)));
        cluster.set(copied, "advertise", cluster.machine(relay).address()).start(copied);
        cluster.world().run(ofSeconds(10));

        assertThat(cluster.status().nodes()).extracting(Status.Node::address).doesNotHaveDuplicates();
    }

    private static Status.Node node(Status.Report report, int id) {
        return report.nodes().stream().filter(node -> node.id() == id).findAny().orElse(null);
    }

    @Test
    void aNodeAtANewAddressWaitsForAsLongAsTheClusterTrustsItsOldOne() {
        SimCluster cluster = new SimCluster(2, 1);
        int relay = cluster.addNode("relay");
        cluster.start();
        Weft weft = cluster.client("admin");
        cluster.await(weft.admin().changeSettings(Map.of("failure.timeout", "20s")));
        cluster.world().run(ofSeconds(1));
        cluster.machine(relay).pause();

        int moved = cluster.addNode("relay");
        cluster.set(moved, "node.id", String.valueOf(relay)).start(moved);
        cluster.world().run(ofSeconds(100));

        SimMachine machine = cluster.machine(moved);
        assertThat(machine.isRunning()).isTrue();
        assertThat(node(cluster.await(weft.admin().status()), relay).address()).isEqualTo(machine.address());
    }
}
