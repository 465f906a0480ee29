package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.protocol.admin.AdminMessages.Consented;
import io.weft.protocol.admin.AdminMessages.Drain;
import io.weft.protocol.admin.AdminMessages.MoveShard;
import io.weft.protocol.admin.AdminMessages.RecoverAt;
import io.weft.protocol.admin.AdminMessages.Remove;
import io.weft.protocol.admin.AdminMessages.Reshard;
import io.weft.protocol.admin.AdminMessages.StartWithout;
import io.weft.protocol.front.Describe;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Guarded;
import io.weft.protocol.wire.Request;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class OperationsTest {
    private static List<Integer> voters(Status.Report report) {
        return report.nodes().stream()
                .filter(Status.Node::voter)
                .map(Status.Node::id)
                .toList();
    }

    @Test
    void statusSaysWhatAClusterWithoutALeaderWaitsFor() {
        ControlCluster cluster = ControlCluster.started(1, 3, 3, Map.of());
        assertThat(cluster.status(2).ready()).isTrue();
        cluster.machines(id -> true).forEach(SimMachine::cutPower);

        cluster.start(1);
        cluster.start(2);
        cluster.world.run(ofSeconds(2));

        Status.Report report = cluster.status(1);
        assertThat(report.ready()).isFalse();
        assertThat(report.rootLeader()).isZero();
        assertThat(report.waitingFor()).contains("node 1 waits for root voters [3]", "node3:7400 does not answer");
        assertThat(cluster.ask(1, new Describe())).isInstanceOf(Failure.class);

        assertThat(recover(cluster, 1).made()).isTrue();
        cluster.await("it is ready", ofSeconds(10), () -> cluster.status(1).ready());
    }

    private static Consented recover(ControlCluster cluster, int node) {
        Consented asked = (Consented) cluster.ask(node, new RecoverAt(Guarded.NO_REVISION));
        return (Consented) cluster.ask(node, new RecoverAt(asked.revision()));
    }

    @Test
    void statusNamesAVoterUntilItVotesAgain() {
        ControlCluster cluster = ControlCluster.started(1, 3, 3, Map.of());
        int node = cluster.leader() % 3 + 1;
        assertThat(cluster.status(node).absentVoters()).isEmpty();
        cluster.machine(node).kill();
        cluster.world
                .network()
                .intercept(frame -> frame.service() == Service.RAFT && frame.from() == cluster.machine(node)
                        ? SimNetwork.Verdict.DROP
                        : SimNetwork.Verdict.DELIVER);

        cluster.start(node);
        cluster.awaitAllUp();
        assertThat(cluster.status(node).absentVoters()).containsExactly(node);

        cluster.world.network().intercept(frame -> SimNetwork.Verdict.DELIVER);
        cluster.await(
                "it votes",
                ofSeconds(5),
                () -> cluster.status(node).absentVoters().isEmpty());
    }

    @Test
    void aNodeStopsWhenARecoveryHasLostChangesThatItSaw() {
        ControlCluster cluster = ControlCluster.started(1, 6, 3, Map.of());
        cluster.machine(1).kill();
        cluster.world.run(ofSeconds(1));
        cluster.ask(6, new Reshard(8));
        cluster.await(
                "it has resharded",
                ofSeconds(5),
                () -> cluster.viewAt(6).shards().size() == 8);
        for (int node = 2; node <= 5; node++) {
            cluster.machine(node).kill();
            cluster.machine(node).disk().wipe();
        }
        List.of(1, 2, 3).forEach(cluster::start);
        cluster.world.run(ofSeconds(2));
        assertThat(cluster.status(6).rootLeader()).isZero();

        assertThatThrownBy(() -> {
                    recover(cluster, 6);
                    cluster.world.run(ofSeconds(5));
                })
                .hasMessageContaining("the root has lost changes that this node has seen");
    }

    @Test
    void aRollingRestartStallsNoBucketForLong() {
        ControlCluster cluster = ControlCluster.started(1, 5, 5, Map.of("shards", "8"));
        cluster.grants.startWatch(cluster.world.nowNs());

        for (int node : cluster.ids()) {
            AtomicBoolean left = new AtomicBoolean();
            cluster.agent(node).depart(() -> left.set(true));
            cluster.world.runUntil("the node has left", ofSeconds(1), left::get);
            cluster.machine(node).cutPower();
            cluster.world.run(ofMillis(500));
            cluster.start(node);
            cluster.awaitAllUp();
            cluster.world.run(ofSeconds(3));
        }

        assertThat(cluster.grants.longestStall(cluster.world.nowNs())).isLessThan(ofMillis(250));
    }

    @Test
    void aSpareTakesThePlaceOfAVoterThatStaysDead() {
        ControlCluster cluster = ControlCluster.started(1, 4, 3, Map.of("voter.replace.after", "2s"));

        cluster.machine(2).cutPower();
        cluster.await(
                "the spare votes",
                ofSeconds(10),
                () -> voters(cluster.status(1)).equals(List.of(1, 3, 4)));
        cluster.machine(1).cutPower();
        cluster.world.run(ofSeconds(3));

        assertThat(cluster.longestStall(ofSeconds(1))).isLessThan(ofMillis(100));
    }

    @Test
    void theLeaderCanBeDrainedAndThenRemoved() {
        ControlCluster cluster = ControlCluster.started(1, 4, 3, Map.of());
        int leader = cluster.leader();
        assertThat(((Failure) cluster.ask(4, new Remove(leader))).message()).contains("is a root voter");

        assertThat(cluster.ask(4, new Drain(leader, true))).isInstanceOf(Done.class);
        cluster.await(
                "it no longer votes",
                ofSeconds(10),
                () -> !voters(cluster.status(4)).contains(leader));
        assertThat(cluster.view().shards()).noneMatch(shard -> shard.node() == leader);
        assertThat(((Describe.Topology) cluster.ask(4, new Describe())).servers())
                .hasSize(3);
        assertThat(((Failure) cluster.ask(4, new Remove(leader))).message()).contains("stop it first");
        cluster.machine(leader).kill();
        cluster.world.run(ofSeconds(1));

        assertThat(cluster.ask(4, new Remove(leader))).isInstanceOf(Done.class);
        assertThat(cluster.status(4).nodes()).hasSize(3).allMatch(node -> node.up() && node.voter());
    }

    @Test
    void aClientWithoutTheAdminRightCanOnlyLook() {
        ControlCluster cluster = ControlCluster.started(1, 3, 3, Map.of());
        cluster.world.machine("client:0").actAs(new Principal() {
            @Override
            public long id() {
                return 7;
            }

            @Override
            public boolean may(Right right, String name) {
                return right != Right.ADMIN;
            }

            @Override
            public boolean mayAll(Right right) {
                return right != Right.ADMIN;
            }
        });

        for (Request<?> request : List.of(
                new Drain(1, true),
                new Remove(1),
                new Reshard(2),
                new MoveShard(0, 1),
                new StartWithout(Guarded.NO_REVISION, List.of(3)),
                new RecoverAt(Guarded.NO_REVISION))) {
            assertThat(((Failure) cluster.ask(1, request)).code()).isEqualTo(Failure.Code.DENIED);
        }
        assertThat(cluster.status(1).shards()).hasSize(4);
    }
}
