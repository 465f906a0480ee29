package io.weft.testing.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.admin.AccessMessages.KeyId;
import io.weft.protocol.front.Describe;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node keeps the connections that it has, but gets no new ones. */
class NewConnectionsTest {
    private static final String FOUND = "weft.root.slow.nodes";
    private static final String DEATHS = "weft.root.deaths";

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

    /** Node 4 has healed, but after three findings it would hold the list's only place for 40 s. */
    @Test
    void theLeaderHandsOverThoughAnotherNodeIsStillListed() {
        cluster.addNode("broker,sequencer");
        int leader = start().rootLeader();
        for (int findings = 1; findings <= 3; findings++) {
            cluster.awaitStatus("it has shards", report -> owners(report).contains(4));
            cluster.world().run(ofSeconds(3));
            dropDials(4, Way.IN);
            cluster.world().run(ofSeconds(15));
            cluster.world().network().heal();
        }
        assertThat(cluster.metric(FOUND)).isEqualTo(3);

        dropDials(leader, Way.IN);
        cluster.world().run(ofSeconds(15));

        assertThat(cluster.status().rootLeader()).isNotIn(0, leader);
    }

    @ParameterizedTest
    @EnumSource
    void allNodesOfTheLeadersMachineLoseTheirWork(Way way) {
        List.of(4, 5, 6).forEach(node -> cluster.addNode("broker,sequencer"));
        cluster.ids().forEach(node -> cluster.set(node, "machine", "m" + node % 3));
        cluster.set("shards", "6");
        Status.Report before = start();
        List<Integer> faulty = List.of(before.rootLeader(), before.rootLeader() + 3);
        assertThat(owners(before)).containsAll(faulty);

        dropDialsAround(faulty, way);
        cluster.world().run(ofSeconds(15));

        Status.Report after = cluster.status();
        assertThat(after.rootLeader()).isNotIn(faulty);
        assertThat(owners(after)).doesNotContainAnyElementsOf(faulty);
        cluster.world().run(ofSeconds(40));
        assertThat(cluster.status().rootLeader()).isEqualTo(after.rootLeader());
        assertThat(owners(cluster.status())).doesNotContainAnyElementsOf(faulty);
    }

    /** With two machines, all dials of the other one fail too. */
    @ParameterizedTest
    @ValueSource(strings = {"shared", "own"})
    void theLeaderHandsOverThoughTheOthersShareAMachine(String leadersMachine) {
        cluster.ids().forEach(node -> cluster.set(node, "machine", "shared"));
        int leader = start().rootLeader();
        cluster.set(leader, "machine", leadersMachine);
        cluster.stop(leader);
        cluster.start(leader);
        cluster.awaitHealthy();
        elect(leader);

        dropDials(leader, Way.IN);
        cluster.world().run(ofSeconds(15));

        assertThat(cluster.status().rootLeader()).isNotEqualTo(leader);
    }

    private void elect(int node) {
        for (int round = 0; cluster.status().rootLeader() != node; round++) {
            assertThat(round).isLessThan(30);
            hiccup(cluster, cluster.status().rootLeader());
        }
        cluster.world().run(ofSeconds(2));
    }

    private static void hiccup(SimCluster cluster, int node) {
        cluster.machine(node).pause();
        cluster.world().run(ofSeconds(1));
        cluster.machine(node).resume();
        cluster.world().run(ofSeconds(2));
        cluster.awaitHealthy();
    }

    @Test
    void aNodeThatCannotDialAndIsElectedHandsOverAndFellsNobody() {
        int elected = 0;
        for (int seed = 1; elected < 2; seed++) {
            assertThat(seed).as("seeds until it has won two elections").isLessThan(100);
            SimCluster five = new SimCluster(seed, 2).start();
            // It keeps its connections to the other voters from when it led.
            int faulty = five.awaitHealthy().rootLeader();
            hiccup(five, faulty);
            int killed = five.status().rootLeader();
            List<Integer> sound = five.ids().stream()
                    .filter(node -> node != faulty && node != killed)
                    .toList();

            five.machines().forEach(other -> five.world().network().dropDials(five.machine(faulty), other));
            five.machine(killed).kill();
            double deaths = five.metric(DEATHS);
            five.world()
                    .runUntil(
                            "an election",
                            ofSeconds(5),
                            () -> five.ids().stream().anyMatch(node -> node != killed && leads(five, node)));
            if (!leads(five, faulty)) {
                continue;
            }
            elected++;
            five.world().run(ofSeconds(15));

            assertThat(five.status().rootLeader()).as("seed %d", seed).isIn(sound);
            assertThat(five.metric(DEATHS) - deaths).as("seed %d", seed).isOne();
            assertThat(five.status().ready()).as("seed %d", seed).isTrue();
        }
    }

    private static boolean leads(SimCluster cluster, int node) {
        SimHost host = cluster.machine(node).host();
        return host != null
                && host.metrics().find("weft.root.leader").gauges().stream().anyMatch(gauge -> gauge.value() == 1);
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

    @ParameterizedTest
    @EnumSource
    void aVotersListenerIsNotOfferedUntilItHeals(Way way) {
        cluster.set("kafka.port", "9092");
        assertPassedOver(start().rootLeader(), way);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void norIsANodeThatOnlyListens(int faults) {
        SimCluster other = new SimCluster(1, faults).set("kafka.port", "9092");
        other.addNode("kafka");
        int node = other.ids().size();
        other.start().world().run(ofSeconds(15));
        other.machines().forEach(from -> other.world().network().dropDials(from, other.machine(node)));

        other.world().run(ofSeconds(25));

        assertThat(listeners(other, 1)).hasSize(node - 1).doesNotContain(node);
    }

    @Test
    void norOneWhoseCertificateHasEnded() {
        cluster.set("kafka.port", "9092");
        start();
        long endMs = cluster.machine(cluster.status().rootLeader()).newLoop().wallMs() + 20_000;
        cluster.node(2).useKey(new KeyId(2, 2), endMs, revoked -> {});
        cluster.world().run(ofSeconds(10));
        assertThat(cluster.status().warnings()).extracting(Status.Warning::kind).containsExactly("certificate");
        assertThat(listeners(cluster, 1)).hasSize(3);

        cluster.world().run(ofSeconds(15));

        assertThat(listeners(cluster, 1)).containsExactly(1, 3);
    }

    private void assertPassedOver(int node, Way way) {
        assertThat(listeners(cluster, node)).hasSize(3);
        dropDials(node, way);
        cluster.world().run(ofSeconds(15));
        for (int second = 0; second < 60; second++) {
            cluster.world().run(ofSeconds(1));
            assertThat(listeners(cluster, node % 3 + 1)).hasSize(2).doesNotContain(node);
        }
        Status.Report report = cluster.status();
        assertThat(report.warnings())
                .as("it is named, unless it has been declared dead")
                .extracting(warning -> warning.node() + " " + warning.kind())
                .isEqualTo(report.nodes().get(node - 1).up() ? List.of(node + " connections") : List.of());

        cluster.world().network().heal();
        cluster.world().run(ofSeconds(30));

        assertThat(listeners(cluster, node)).hasSize(3);
        assertThat(cluster.status().warnings()).isEmpty();
    }

    private static List<Integer> listeners(SimCluster cluster, int asked) {
        Loop loop = cluster.machine(asked).newLoop();
        CompletableFuture<Describe.Topology> topology = new CompletableFuture<>();
        Endpoint front = new Endpoint(cluster.machine(asked).address(), Service.FRONT);
        loop.execute(() -> OneCall.send(loop, front, new Describe(), Times.CALL_NS, topology::complete, failure -> {}));
        return cluster.await(topology).servers().stream()
                .filter(server -> !server.kafkaAddress().isEmpty())
                .map(Describe.Server::id)
                .toList();
    }

    private Status.Report start() {
        cluster.start().world().run(ofSeconds(15));
        return cluster.status();
    }

    private static List<Integer> owners(Status.Report report) {
        return report.shards().stream().map(Status.Shard::node).toList();
    }

    private void dropDials(int node, Way way) {
        dropDials(node, cluster.ids(), way);
    }

    private void dropDialsAround(List<Integer> nodes, Way way) {
        List<Integer> outside =
                cluster.ids().stream().filter(node -> !nodes.contains(node)).toList();
        nodes.forEach(node -> dropDials(node, outside, way));
    }

    private void dropDials(int node, List<Integer> peers, Way way) {
        SimMachine faulty = cluster.machine(node);
        for (int peer : peers) {
            SimMachine other = cluster.machine(peer);
            if (way != Way.OUT) {
                cluster.world().network().dropDials(other, faulty);
            }
            if (way != Way.IN) {
                cluster.world().network().dropDials(faulty, other);
            }
        }
    }
}
