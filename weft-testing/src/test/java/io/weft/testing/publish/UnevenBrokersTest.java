package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * An {@link UnevenCluster} under a load that its slowest broker could not take an even share of. Times are simulated.
 * {@code -Dweft.share} changes the load.
 */
class UnevenBrokersTest {
    private static final double SHARE = Double.parseDouble(System.getProperty("weft.share", "0.7"));

    @Test
    void loadFollowsSpeedAndAShardsFailoverStartsNoStormOfResends() {
        UnevenCluster uneven = new UnevenCluster(3, SHARE, ofSeconds(7));
        SimCluster cluster = uneven.cluster;
        cluster.world().run(ofSeconds(2));
        Duration steady = uneven.p99Over(ofSeconds(2));

        cluster.machine(uneven.shardOwner()).cutPower();
        cluster.world().run(ofSeconds(3));
        Sender.assertAllOrdered(cluster, uneven.senders);
        Duration failover = ofNanos(Sender.takeP99Ns(uneven.senders));

        System.out.printf(
                "p99 %d ms, with a failover %d ms, %.3f resent (simulated)%n",
                steady.toMillis(), failover.toMillis(), uneven.resentShare());
        assertThat(steady).isLessThan(ofMillis(150));
        assertThat(failover).isLessThan(ofMillis(500));
        assertThat(uneven.resentShare()).isLessThan(0.01);
    }

    @Test
    void repairLeavesRoomForPublishers() {
        UnevenCluster uneven = new UnevenCluster(3, SHARE, ofSeconds(6));
        loseTwoBrokers(uneven.cluster);
        uneven.cluster.world().run(ofSeconds(1));

        assertThat(uneven.p99Over(ofSeconds(2))).isLessThan(ofMillis(250));
        assertThat(uneven.cluster.metric("weft.store.repaired.bytes")).isGreaterThan(4e6);
        Sender.assertAllOrdered(uneven.cluster, uneven.senders);
    }

    /** Around the lost brokers there is more load than their neighbours can take. */
    @Test
    void moreThanTheBrokersCanTakeQueuesAndIsNotSentAgain() {
        UnevenCluster uneven = new UnevenCluster(3, 0.8, ofSeconds(8));
        SimCluster cluster = uneven.cluster;
        int owner = uneven.shardOwner();
        int leader = cluster.status().rootLeader();
        loseTwoBrokers(cluster);
        cluster.world().run(ofSeconds(1));
        cluster.machine(owner).cutPower();
        cluster.world().run(ofSeconds(1));
        cluster.machine(leader).cutPower();
        cluster.world().run(ofSeconds(3));
        Sender.assertAllOrdered(cluster, uneven.senders);

        System.out.printf(
                "%.3f resent, %.0f moves (simulated)%n", uneven.resentShare(), cluster.metric("weft.store.moves"));
        assertThat(uneven.resentShare()).isLessThan(0.03);
        assertThat(cluster.metric("weft.store.moves")).isLessThan(20);
    }

    private static void loseTwoBrokers(SimCluster cluster) {
        cluster.world().run(ofSeconds(3));
        cluster.machine(10).kill();
        cluster.machine(21).cutPower();
    }
}
