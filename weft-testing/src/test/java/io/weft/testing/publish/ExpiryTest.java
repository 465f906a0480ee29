package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.LostException;
import io.weft.client.OutcomeUnknownException;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Expiry ends no publisher that could carry on, and lets none carry on that could then store a message twice. */
class ExpiryTest {
    @Test
    void aBatchThatWaitsOutACutGoesUnderANewIdentity() {
        SimCluster cluster = new SimCluster(1, 1).set("publisher.expiry", "5s").start();
        Sender sender = usedSender(cluster);
        cluster.clientMachine("app").host().resetConnections();
        cluster.world().run(ofMillis(5));
        cluster.world().network().partition(List.of(cluster.clientMachine("app")), cluster.machines());
        cluster.world().run(ofSeconds(1));

        sender.send();
        cluster.world().run(ofSeconds(20));
        cluster.world().network().heal();

        Sender.assertAllOrdered(cluster, List.of(sender));
    }

    @Test
    void soDoBatchesThatWereSentIntoACutAndNeverArrived() {
        SimCluster cluster = new SimCluster(1, 1).set("publisher.expiry", "5s").start();
        Sender sender = usedSender(cluster);
        cluster.world().network().partition(List.of(cluster.clientMachine("app")), cluster.machines());
        cluster.clientMachine("app").host().resetConnections();
        cluster.world().run(ofSeconds(1));

        for (int i = 0; i < 5; i++) {
            sender.send();
        }
        cluster.world().run(ofSeconds(20));
        cluster.world().network().heal();

        Sender.assertAllOrdered(cluster, List.of(sender));
    }

    @Test
    void aLoweredExpiryIsNotNoticed() {
        SimCluster cluster = new SimCluster(2, 1).start();
        Sender sender = usedSender(cluster);
        long firstId = sender.publisher.id();
        lowerExpiry(cluster);
        cluster.world().run(ofSeconds(60));

        for (int i = 0; i < 20; i++) {
            sender.send();
        }

        Sender.assertAllOrdered(cluster, List.of(sender));
        assertThat(sender.publisher.id()).isNotEqualTo(firstId);
    }

    @Test
    void aBatchThatWasOrderedBeforeItsIdentityExpiredIsNotStoredAgain() {
        SimCluster cluster = new SimCluster(3, 1).start();
        Sender sender = usedSender(cluster);
        lowerExpiry(cluster);
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.OUTCOMES ? Verdict.DROP : Verdict.DELIVER);

        sender.send();
        cluster.world().run(ofSeconds(25));
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        cluster.await(sender.publisher.flushAsync());

        assertThat(sender.failures).hasExactlyElementsOfTypes(OutcomeUnknownException.class);
        assertThat(cluster.status().end()).isEqualTo(2);
    }

    @Test
    void aRenewedIdentityTakesTheOldOnesPlace() {
        SimCluster cluster = withRoomFor(10).set("publisher.expiry", "30s").start();
        List<Sender> senders = Sender.open(cluster, cluster.client("app").publisher(), 10);
        senders.forEach(Sender::send);
        cluster.world().run(ofSeconds(16));

        senders.forEach(Sender::send);

        Sender.assertAllOrdered(cluster, senders);
    }

    @Test
    void aPublisherThatHasStoppedAtALossLeavesItsPlace() {
        SimCluster cluster = withRoomFor(1).set("batch.max.bytes", "20000").start();
        for (int i = 0; i < 2; i++) {
            Sender sender =
                    Sender.open(cluster, cluster.client("app").publisher().stopAtLoss());
            sender.send(30_000);
            cluster.await(sender.publisher.closeAsync());

            assertThat(sender.failures).hasExactlyElementsOfTypes(LostException.class);
        }
    }

    private static SimCluster withRoomFor(int publishers) {
        return new SimCluster(4, 1).set("shards", "1").set("shard.publishers", "" + publishers);
    }

    private static Sender usedSender(SimCluster cluster) {
        Sender sender = Sender.open(cluster, cluster.client("app").publisher());
        sender.send();
        Sender.assertAllOrdered(cluster, List.of(sender));
        return sender;
    }

    private static void lowerExpiry(SimCluster cluster) {
        cluster.await(cluster.client("admin").admin().changeSettings(Map.of("publisher.expiry", "3s")));
    }
}
