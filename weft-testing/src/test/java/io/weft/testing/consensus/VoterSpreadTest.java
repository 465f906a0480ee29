package io.weft.testing.consensus;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.front.Status;
import io.weft.protocol.front.Survival;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Three voters among six nodes, which stand in pairs on three machines or in three racks. */
class VoterSpreadTest {
    @Test
    void aMachinesVoteDoesNotMoveToAMachineThatHasOne() {
        SimCluster cluster = cluster("machine", "ABCABC").start();
        List.of(3, 6).forEach(cluster::stop);
        cluster.world().run(ofSeconds(10));
        assertThat(cluster.status().absentVoters()).containsExactly(3);

        cluster.start(6);
        cluster.world().run(ofSeconds(5));
        assertThat(ofVoters(cluster, Status.Node::id)).containsExactly(1, 2, 6);
    }

    @Test
    void votersThatStartOnOneMachineAreSpread() {
        SimCluster cluster = cluster("machine", "AAABBC").start();
        cluster.world().run(ofSeconds(5));

        assertThat(ofVoters(cluster, Status.Node::machine)).containsExactly("A", "B", "C");
        assertThat(Survival.of(cluster.status(), UnfitBrokers.NONE).failures()).isEqualTo(1);
    }

    @Test
    void aRackGetsItsVoteBack() {
        SimCluster cluster = cluster("rack", "ABCABC").start();
        List.of(3, 6).forEach(cluster::stop);
        cluster.world().run(ofSeconds(10));
        assertThat(ofVoters(cluster, Status.Node::rack)).doesNotContain("C");

        List.of(3, 6).forEach(cluster::start);
        cluster.world().run(ofSeconds(5));
        assertThat(ofVoters(cluster, Status.Node::rack)).containsExactlyInAnyOrder("A", "B", "C");
    }

    @Test
    void statusSaysWhenOneMachineHasAMajority() {
        SimCluster cluster = cluster("machine", "ABCABA").start();
        cluster.await(cluster.client("operator").admin().drain(3));
        cluster.world().run(ofSeconds(5));

        assertThat(ofVoters(cluster, Status.Node::machine)).doesNotContain("C");
        assertThat(Survival.of(cluster.status(), UnfitBrokers.NONE).failures()).isZero();
    }

    @Test
    void onASingleMachineASpareStillTakesOver() {
        SimCluster cluster = cluster("machine", "AAAAAA").start();
        cluster.stop(3);
        cluster.world().run(ofSeconds(5));

        assertThat(ofVoters(cluster, Status.Node::id)).containsExactly(1, 2, 4);
        assertThat(Survival.of(cluster.status(), UnfitBrokers.NONE).failures()).isEqualTo(1);
    }

    private static SimCluster cluster(String key, String places) {
        SimCluster cluster = new SimCluster(1, 1).set("voter.replace.after", "2s");
        for (int id = 1; id <= places.length(); id++) {
            if (id > 3) {
                cluster.addNode("broker,sequencer,root");
            }
            cluster.set(id, key, places.substring(id - 1, id));
        }
        return cluster;
    }

    private static <T> List<T> ofVoters(SimCluster cluster, Function<Status.Node, T> property) {
        return cluster.status().nodes().stream()
                .filter(Status.Node::voter)
                .map(property)
                .toList();
    }
}
