package io.weft.testing.shard;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Admin;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import org.junit.jupiter.api.Test;

/** The identity of a publisher whose process has died must go in the end, and no other. */
class ExpiryAcrossMovesTest {
    private final SimCluster cluster = new SimCluster(1, 1).set("shards", "1").set("publisher.expiry", "10s");

    @Test
    void itExpiresAfterTheLastMove() {
        assertThat(identitiesAfter(1, 40)).isZero();
    }

    @Test
    void itExpiresThoughItsShardKeepsMoving() {
        assertThat(identitiesAfter(8, 5)).isZero();
    }

    @Test
    void aTemporaryNameLastsItsTimeAndNoLonger() {
        Admin admin = cluster.set("name.expiry", "30s").start().client("admin").admin();
        Weft app = cluster.client("app");
        cluster.await(app.publisher().name("lasting").openAsync());
        cluster.await(app.publisher().name("passing").term(1).openAsync());

        move(admin, 5, 5);
        assertThat(identities()).isEqualTo(2);
        move(admin, 9, 5);
        assertThat(identities()).isEqualTo(1);
    }

    @Test
    void silenceCountsThroughRestartsOfAllNodes() {
        cluster.set("name.expiry", "30s").start();
        cluster.await(cluster.client("app").publisher().name("passing").term(1).openAsync());
        for (int i = 0; i < 5; i++) {
            cluster.machines().forEach(SimMachine::kill);
            cluster.ids().forEach(cluster::start);
            cluster.awaitHealthy();
            cluster.world().run(ofSeconds(15));
        }

        assertThat(identities()).isZero();
    }

    /** Each owner that hears from it hands over at once, before it could take a mark back. */
    @Test
    void anOutcomeVoidsTheSilenceBeforeIt() {
        Admin admin = cluster.set("name.expiry", "30s").start().client("admin").admin();
        Publisher seldom = cluster.await(
                cluster.client("app").publisher().name("seldom").term(1).openAsync());
        for (long position = 0; position < 5; position++) {
            move(admin, 4, 5);
            assertThat(cluster.await(seldom.publish("t", new byte[1]))).isEqualTo(position);
        }
    }

    private double identitiesAfter(int moves, int pauseS) {
        Admin admin = cluster.start().client("admin").admin();
        cluster.await(cluster.client("app").publisher().openAsync());
        cluster.clientMachine("app").kill();
        move(admin, moves, pauseS);
        return identities();
    }

    private void move(Admin admin, int moves, int pauseS) {
        for (int i = 0; i < moves; i++) {
            cluster.await(admin.move(0, cluster.status().shards().get(0).node() % 3 + 1));
            cluster.world().run(ofSeconds(pauseS));
        }
    }

    private double identities() {
        return cluster.metric("weft.shard.publishers");
    }
}
