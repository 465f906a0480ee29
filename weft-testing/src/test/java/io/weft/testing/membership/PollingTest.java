package io.weft.testing.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import io.weft.testing.sim.Traffic;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every node is asked how it is, all the time. {@code -Dweft.nodes=725} runs a large cluster. */
class PollingTest {
    private static final int NODES = Integer.getInteger("weft.nodes", 60);

    private static SimCluster started(int nodes) {
        SimCluster cluster = new SimCluster(1, 2);
        while (cluster.ids().size() < nodes) {
            cluster.addNode("broker");
        }
        return cluster.start();
    }

    private static boolean isReady(SimCluster cluster, int node) {
        return cluster.await(cluster.node(node).health()).isReady();
    }

    private static long framesAtRoot(SimCluster cluster, List<Integer> probed) {
        Traffic leader = cluster.machine(cluster.status().rootLeader()).traffic();
        long before = leader.frames(Service.ROOT);
        for (int turn = 0; turn < 10; turn++) {
            var answers =
                    probed.stream().map(node -> cluster.node(node).health()).toList();
            answers.forEach(
                    answer -> assertThat(cluster.await(answer).isReady()).isTrue());
            cluster.world().run(ofMillis(200));
        }
        return leader.frames(Service.ROOT) - before;
    }

    @Test
    void probingEveryNodeCostsTheRootNoMoreThanProbingOne() {
        SimCluster cluster = started(NODES);
        cluster.world().run(ofSeconds(1));
        long forOne = framesAtRoot(cluster, List.of(NODES));
        assertThat(framesAtRoot(cluster, cluster.ids())).isLessThanOrEqualTo(forOne + 20);
    }

    @Test
    void aFloodOfStatusRequestsLeavesTheLeaderItsLinkAndEveryNodeReady() {
        SimCluster cluster = started(NODES);
        int leader = cluster.status().rootLeader();
        Loop asker = cluster.clientMachine("asker").newLoop();
        cluster.machines()
                .forEach(node -> asker.execute(() ->
                        keepAsking(Session.connect(asker, new Endpoint(node.address(), Service.FRONT), new Routes()))));
        cluster.world().network().setDelay(ofMillis(1));
        cluster.world().run(ofMillis(500));

        Traffic traffic = cluster.machine(leader).traffic();
        long before = traffic.bytesSent(Service.ROOT);
        cluster.world().run(ofSeconds(1));

        assertThat(traffic.bytesSent(Service.ROOT) - before).isLessThan(5_000_000);
        assertThat(isReady(cluster, NODES)).isTrue();
        assertThat(cluster.status().rootLeader()).isEqualTo(leader);
    }

    private static void keepAsking(Session node) {
        node.call(new Status(), ofSeconds(5).toNanos(), report -> keepAsking(node), failure -> {});
    }

    @Test
    void aProbeWaitsOutAnElectionAndFailsWithoutAMajority() {
        SimCluster cluster = started(20);
        cluster.machine(cluster.status().rootLeader()).cutPower();
        cluster.world().run(ofMillis(110));
        assertThat(isReady(cluster, 20)).isTrue();

        List.of(1, 2, 3).forEach(voter -> cluster.machine(voter).cutPower());
        cluster.world().run(ofMillis(110));
        assertThat(isReady(cluster, 20)).isFalse();
    }

    @Test
    void aRestartedVoterIsNotReadyUntilItVotes() {
        SimCluster cluster = started(6);
        int voter = cluster.status().rootLeader() % 5 + 1;
        assertThat(isReady(cluster, voter)).isTrue();
        cluster.machine(voter).kill();
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.RAFT && frame.from() == cluster.machine(voter)
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        cluster.start(voter);
        for (int turn = 0; turn < 100; turn++) {
            cluster.world().run(ofMillis(5));
            assertThat(isReady(cluster, voter)).isFalse();
        }

        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        cluster.awaitHealthy();
        cluster.world().run(ofMillis(110));
        assertThat(isReady(cluster, voter)).isTrue();
    }
}
