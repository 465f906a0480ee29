package io.weft.testing.shard;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Admin;
import io.weft.testing.cluster.SimCluster;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The identity of a publisher whose process has died must go in the end. */
class ExpiryAcrossMovesTest {
    private final SimCluster cluster = new SimCluster(1, 1).set("shards", "1").set("publisher.expiry", "10s");

    @Test
    void itExpiresAfterTheLastMove() {
        assertThat(identitiesAfter(1, 40)).isZero();
    }

    @Test
    @ExpectedToFail("journal/bugs/order-moves-keep-idle-publishers.md")
    void itExpiresThoughItsShardKeepsMoving() {
        assertThat(identitiesAfter(8, 5)).isZero();
    }

    private double identitiesAfter(int moves, int pauseS) {
        Admin admin = cluster.start().client("admin").admin();
        cluster.await(cluster.client("app").publisher().openAsync());
        cluster.clientMachine("app").kill();
        for (int i = 0; i < moves; i++) {
            cluster.await(admin.move(0, cluster.status().shards().get(0).node() % 3 + 1));
            cluster.world().run(ofSeconds(pauseS));
        }
        return cluster.metric("weft.shard.publishers");
    }
}
