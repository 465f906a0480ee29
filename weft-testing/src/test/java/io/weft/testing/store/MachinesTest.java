package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With f = 1 and all voters on one machine, every acknowledged message needs a copy on the other machine's broker. */
class MachinesTest {
    private static final int FAR_BROKER = 4;

    private final SimCluster cluster =
            new SimCluster(1, 1).set("machine", "near").set("segment.bytes", "8MiB");

    @Test
    void aMachineThatIsShuttingDownIsNotMadeUpForBySharingAnother() {
        cluster.set(cluster.addNode("broker,sequencer"), "machine", "far").start();
        Publisher publisher = open(cluster.client("app"));
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        keepPublishing(publisher, stopped);
        cluster.world().run(Duration.ofSeconds(5));

        cluster.stop(FAR_BROKER);
        stopped.complete(null);

        assertWaitsForTheFarBroker(publisher);
    }

    @Test
    void writersLeaveTheirSharedMachineOnceAnotherHasJoined() {
        Publisher publisher = open(cluster.start().client("app"));
        for (int i = 0; i < 20; i++) {
            cluster.await(publisher.publish("t", new byte[10]));
        }
        cluster.set(cluster.addNode("broker"), "machine", "far").start(FAR_BROKER);
        cluster.awaitHealthy();
        cluster.world().run(Duration.ofSeconds(1));

        cluster.machine(FAR_BROKER).kill();

        assertWaitsForTheFarBroker(publisher);
    }

    @Test
    void aMachineThatTheOperatorHasDrainedNoLongerCounts() {
        cluster.set(cluster.addNode("broker"), "machine", "far").start();
        Weft weft = cluster.client("app");
        cluster.await(weft.admin().drain(FAR_BROKER));
        cluster.stop(FAR_BROKER);

        assertThat(cluster.await(open(weft).publish("t", new byte[10]))).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowBrokerIsLeftUnlessItIsAloneInItsRack(boolean alone) {
        SimCluster racks = new SimCluster(1, 2);
        racks.ids()
                .forEach(node ->
                        racks.set(node, "machine", "m" + node).set(node, "rack", node == 3 && alone ? "far" : "near"));
        Publisher publisher =
                racks.await(racks.start().client("app").publisher().openAsync());
        racks.machine(3).disk().setSyncTime(Duration.ofMillis(8));
        for (int i = 0; i < 1000; i++) {
            racks.await(publisher.publish("t", new byte[10]));
        }

        assertThat(racks.metric("weft.store.moves") == 0).isEqualTo(alone);
    }

    private void assertWaitsForTheFarBroker(Publisher publisher) {
        CompletableFuture<Long> position = publisher.publish("t", new byte[10]);
        cluster.world().run(Duration.ofSeconds(5));
        assertThat(position).isNotDone();
        cluster.start(FAR_BROKER);
        assertThat(cluster.await(position)).isPositive();
    }

    private Publisher open(Weft weft) {
        return cluster.await(weft.publisher().openAsync());
    }

    private void keepPublishing(Publisher publisher, CompletableFuture<Void> until) {
        if (!until.isDone()) {
            publisher.publish("t", new byte[10]);
            cluster.world().after(Duration.ofMillis(1), () -> keepPublishing(publisher, until));
        }
    }
}
