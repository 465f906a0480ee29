package io.weft.testing.root;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node keeps the connections that it has, but gets no new ones. */
class NewConnectionsTest {
    private static final String FOUND = "weft.root.slow.nodes";

    private final SimCluster cluster = new SimCluster(1, 1).set("shards", "4").set("shard.gather.batches", "0");

    enum Way {
        IN,
        OUT,
        BOTH
    }

    @ParameterizedTest
    @EnumSource
    void theLeaderHandsOver(Way way) {
        int leader = start().rootLeader();

        dropDials(leader, way);
        cluster.world().run(ofSeconds(15));

        Status.Report after = cluster.status();
        assertThat(after.rootLeader()).isNotIn(0, leader);
        assertThat(owners(after)).doesNotContain(leader);
        cluster.world().run(ofSeconds(40));
        assertThat(cluster.status().rootLeader()).isEqualTo(after.rootLeader());
        assertThat(owners(cluster.status())).doesNotContain(leader);
    }

    @ParameterizedTest
    @EnumSource
    void anOwnerThatDoesNotVoteLosesItsShardsUntilItHeals(Way way) {
        cluster.addNode("broker,sequencer");
        Status.Report before = start();
        assertThat(owners(before)).contains(4);

        dropDials(4, way);
        cluster.world().run(ofSeconds(15));

        assertThat(owners(cluster.status())).doesNotContain(4);
        assertThat(cluster.status().rootLeader()).isEqualTo(before.rootLeader());
        cluster.world().network().heal();
        cluster.world().run(ofSeconds(30));
        assertThat(owners(cluster.status())).contains(4);
    }

    @Test
    void nothingMovesWhenEveryNodeIsAffected() {
        Status.Report before = start();

        cluster.ids().forEach(node -> dropDials(node, Way.BOTH));
        cluster.world().run(ofSeconds(40));
        cluster.world().network().heal();
        cluster.world().run(ofSeconds(10));

        assertThat(cluster.metric(FOUND)).isZero();
        assertThat(cluster.status().rootLeader()).isEqualTo(before.rootLeader());
    }

    @Test
    void nothingMovesForFaultsOfTwoSeconds() {
        int leader = start().rootLeader();

        for (int round = 0; round < 10; round++) {
            dropDials(leader, Way.BOTH);
            cluster.world().run(ofSeconds(2));
            cluster.world().network().heal();
            cluster.world().run(ofSeconds(3));
        }

        assertThat(cluster.metric(FOUND)).isZero();
    }

    private Status.Report start() {
        cluster.start().world().run(ofSeconds(15));
        return cluster.status();
    }

    private static List<Integer> owners(Status.Report report) {
        return report.shards().stream().map(Status.Shard::node).toList();
    }

    private void dropDials(int node, Way way) {
        SimMachine faulty = cluster.machine(node);
        for (SimMachine other : cluster.machines()) {
            if (way != Way.OUT) {
                cluster.world().network().dropDials(other, faulty);
            }
            if (way != Way.IN) {
                cluster.world().network().dropDials(faulty, other);
            }
        }
    }
}
