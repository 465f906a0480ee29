package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Brokers of a {@link Fleet} in three zones, a voter, and the leader with all shards are stopped and started in turn. Times are simulated. */
class RollingRestartUnderLoadTest {
    @Test
    void nobodyStallsFor100Ms() {
        Fleet fleet = new Fleet(Long.getLong("weft.seed", 1), 9, 3, cluster -> {
            for (int voter = 1; voter <= 5; voter++) {
                cluster.set(voter, "roles", "root,sequencer").set("shard.gather.batches", "100000");
            }
        });
        fleet.rackOfClient = client -> "z" + client % 3;
        fleet.readersApart = true;
        fleet.connect(false, Integer.MAX_VALUE);
        List<Integer> order = new ArrayList<>(fleet.brokers.subList(5, 9));
        int leader = fleet.cluster.status().rootLeader();
        order.add(leader % 5 + 1);
        order.add(leader);
        fleet.offer(0.1, ofSeconds(4 * order.size()));
        fleet.run(ofSeconds(1));
        long slowestMs = 0;
        for (int node : order) {
            fleet.cluster.stop(node);
            Fleet.Period away = fleet.run(ofMillis(1000));
            fleet.cluster.start(node);
            Fleet.Period back = fleet.run(ofSeconds(2));
            System.out.println("node " + node + ": " + away + "; back: " + back);
            slowestMs = Math.max(slowestMs, Math.max(away.deliveryMaxMs(), back.deliveryMaxMs()));
        }
        assertThat(slowestMs).isBetween(1L, 100L);
    }
}
