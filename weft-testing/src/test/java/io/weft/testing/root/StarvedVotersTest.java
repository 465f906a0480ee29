package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Voters that are late for want of processors, and the long election timeout that an operator then sets. */
class StarvedVotersTest {
    /** No other voter would lead any better. */
    @Test
    void theLeadSettlesWhenAllAreEquallyStarved() {
        SimCluster cluster = new SimCluster(1, 2).start();
        cluster.ids().forEach(id -> cluster.machine(id).starve(ofMillis(400 + 37 * id), ofMillis(800 + 37 * id)));
        cluster.world().run(ofSeconds(30));

        assertThat(newLeadersInAMinute(cluster)).isLessThanOrEqualTo(3);
    }

    /** These stalls are long enough for voters to fall behind the leader's log, and to start again from its image. */
    @Test
    void alsoWhenEachRunsForSecondsBetweenItsStalls() {
        SimCluster cluster = new SimCluster(1, 2).start();
        cluster.ids().forEach(id -> cluster.machine(id).starve(ofMillis(1000 + 130 * id), ofMillis(1600 + 130 * id)));
        cluster.world().run(ofSeconds(30));

        assertThat(newLeadersInAMinute(cluster)).isLessThanOrEqualTo(3);
    }

    @Test
    void aFrozenLeaderIsReplacedAsSoonAsEverOnceThatHasEnded() {
        SimCluster cluster = new SimCluster(1, 1).start();
        cluster.ids().forEach(id -> cluster.machine(id).starve(ofMillis(400 + 37 * id), ofMillis(800 + 37 * id)));
        cluster.world().run(ofSeconds(30));
        cluster.ids().forEach(id -> cluster.machine(id).starve(ofSeconds(1), ofSeconds(1)));
        cluster.world().run(ofSeconds(20));

        int leader = cluster.status().rootLeader();
        cluster.machine(leader).pause();
        cluster.world().run(ofMillis(300));
        assertThat(cluster.metric("weft.root.leader"))
                .as("the frozen one, and the next")
                .isEqualTo(2);
    }

    private static int newLeadersInAMinute(SimCluster cluster) {
        Set<Integer> leading = new HashSet<>();
        int changes = 0;
        for (int turn = 0; turn < 6_000; turn++) {
            for (int id : cluster.ids()) {
                var metrics = Objects.requireNonNull(cluster.machine(id).host()).metrics();
                if (metrics.get("weft.root.leader").gauge().value() == 0) {
                    leading.remove(id);
                } else if (leading.add(id) && turn > 0) {
                    changes++;
                }
            }
            cluster.world().run(ofMillis(10));
        }
        return changes;
    }

    @Test
    void aRestartedVoterIsSeatedSoonHoweverLongTheElectionTimeoutIs() {
        SimCluster cluster =
                new SimCluster(1, 1).set("root.election.timeout", "30s").start();
        int voter = cluster.status().rootLeader() % 3 + 1;
        cluster.machine(voter).kill();
        cluster.world().run(ofSeconds(20));

        long startedNs = cluster.world().nowNs();
        cluster.start(voter);
        cluster.awaitHealthy();
        assertThat(cluster.world().nowNs() - startedNs).isLessThan(ofSeconds(10).toNanos());
    }
}
