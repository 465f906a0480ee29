package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.front.AskPin;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One node's fault holds publishing up, although the node answers the voters' probes. Its roles must move. */
class StalledWorkTest {
    private static final int PACKET_BYTES = 1400;
    private static final String FOUND = "weft.root.slow.nodes";

    private final SimCluster cluster = new SimCluster(1, 1);
    private final SimWorld world = cluster.world();
    private List<Publisher> publishers;

    @Test
    void theLeaderIsCutOffFromTheBrokers() {
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        List<SimMachine> brokers = add(3, "broker");
        start();
        world.network().partition(List.of(leader()), brokers);

        assertPublishingGoesOn(1);
    }

    @Test
    void aSequencerIsCutOffFromTheBrokers() {
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root"));
        SimMachine sequencer = add(2, "sequencer").get(0);
        List<SimMachine> brokers = add(3, "broker");
        start();
        cluster.awaitStatus(
                "it owns a shard",
                report -> report.shards().stream().anyMatch(shard -> cluster.machine(shard.node()) == sequencer));
        world.network().partition(List.of(sequencer), brokers);

        assertPublishingGoesOn(1);
    }

    @Test
    void theLeaderGetsNoFullSizedPacket() {
        start();
        SimMachine leader = leader();
        world.network()
                .intercept(frame -> frame.to() == leader
                                && frame.from() != leader
                                && frame.body().readableBytes() > PACKET_BYTES
                        ? Verdict.delay(Duration.ofHours(1))
                        : Verdict.DELIVER);

        assertPublishingGoesOn(100);
    }

    @Test
    void oneLeaderAfterAnotherIsSlow() {
        start();
        for (int round = 0; round < 3; round++) {
            SimMachine slow = leader();
            slow.starve(ofMillis(5), ofMillis(45));
            publish(300);
            slow.starve(ofMillis(1), ofMillis(1));

            assertThat(leader()).as("the leader after round " + round).isNotEqualTo(slow);
            publish(200);
        }
    }

    /** Its beats are late too, so the voters could take the hand-overs for elections in vain. */
    @Test
    void oneLeaderAfterAnotherIsVerySlow() {
        start();
        for (int round = 0; round < 6; round++) {
            SimMachine slow = leader();
            slow.starve(ofMillis(5), ofMillis(80));
            publish(120);
            slow.starve(ofMillis(1), ofMillis(1));

            assertThat(leader()).as("the leader after round " + round).isNotEqualTo(slow);
            publish(150);
        }
    }

    /** It moves at once, and then after 10 s. The next try is due 20 s later. */
    @Test
    void theLeadMovesEverMoreSeldomIfLeadingMakesANodeSlow() {
        start();
        long endNs = world.nowNs() + ofSeconds(25).toNanos();
        while (world.nowNs() < endNs) {
            SimMachine leader = leader();
            cluster.machines().forEach(machine -> machine.starve(ofMillis(5), ofMillis(machine == leader ? 45 : 5)));
            publish(10);
        }

        assertThat(cluster.metric(FOUND)).isEqualTo(2);
    }

    @Test
    void anIdleLeaderHandsOverBeforeItCondemnsTheBrokers() {
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        List<SimMachine> brokers = add(3, "broker");
        start();
        List<Status.Node> before = cluster.status().nodes().subList(3, 6);
        world.network().partition(List.of(leader()), brokers);
        world.run(ofSeconds(10));

        assertThat(cluster.status().nodes()).containsAll(before);
    }

    @Test
    void aBrokerThatIsNeededStartsWhileItIsCutOffFromTheLeader() {
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        SimMachine broker = add(2, "broker").get(0);
        start();
        broker.kill();
        world.network().partition(List.of(leader()), List.of(broker));
        cluster.start(4);

        assertPublishingGoesOn(1);
    }

    @Test
    void aLeaderWithBrokenLinksTakesThePlaceOfANodeThatIsOnlySlow() {
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root,broker"));
        List<SimMachine> sequencers = add(3, "sequencer");
        start();
        world.network().slow(sequencers.get(0), ofMillis(15));
        publish(300);
        assertThat(cluster.metric(FOUND)).isOne();
        world.network().partition(List.of(leader()), sequencers);

        assertPublishingGoesOn(1);
    }

    @Test
    void aStallThatIsNoLinksFaultDrawsFewEchoes() {
        cluster.set("shard.gather.batches", "0");
        start();
        long[] bytes = {0};
        world.network().intercept(frame -> {
            int size = frame.body().readableBytes();
            bytes[0] += frame.from() == cluster.machine(1) && frame.service() == Service.PEER && size > PACKET_BYTES
                    ? size
                    : 0;
            return frame.type() == FrameType.ANSWERS ? Verdict.DROP : Verdict.DELIVER;
        });
        publish(20);
        world.run(ofSeconds(20));

        assertThat(bytes[0] / 20).as("bytes a second").isBetween(1L, 25_000L);
        assertThat(cluster.metric(FOUND)).isZero();
    }

    @Test
    void aBrokenBrokerDeposesNobody() {
        SimMachine broken = add(1, "broker").get(0);
        start();
        List<Status.Shard> before = cluster.status().shards();
        world.network().partition(List.of(broken), cluster.machines());

        assertPublishingGoesOn(100);
        assertThat(cluster.metric(FOUND)).isZero();
        assertThat(cluster.status().shards()).isEqualTo(before);
    }

    @Test
    void aSequencerGetsShardsAgainOnlyOnceTheBrokersReachIt() {
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root"));
        SimMachine sequencer = add(2, "sequencer").get(0);
        List<SimMachine> brokers = add(3, "broker");
        start();
        world.run(ofSeconds(3));
        loseLargePackets(brokers, sequencer);
        publishInBursts();
        List<Status.Shard> relieved = cluster.status().shards();
        assertThat(relieved).noneMatch(shard -> shard.node() == 4);
        cluster.await(cluster.client("admin").admin().move(0, 4));
        world.run(ofSeconds(30));
        assertThat(cluster.ask(1, new AskPin(0))).isEqualTo(new AskPin.Pin(4, true));
        assertThat(cluster.status().shards()).isEqualTo(relieved);

        world.network().intercept(frame -> Verdict.DELIVER);

        cluster.awaitStatus(
                "it owns a shard", report -> report.shards().stream().anyMatch(shard -> shard.node() == 4));
    }

    @Test
    void theStatusIsNotReadyWhileNoBrokerReachesTheOnlySequencer() {
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root"));
        SimMachine sequencer = add(1, "sequencer").get(0);
        List<SimMachine> brokers = add(2, "broker");
        start();
        loseLargePackets(brokers, sequencer);
        publishInBursts();

        assertThat(cluster.status().ready()).isFalse();
        assertThat(cluster.status().waitingFor()).contains("node 4, which no broker can reach");
        world.network().intercept(frame -> Verdict.DELIVER);
        assertPublishingGoesOn(1);
        assertThat(cluster.status().ready()).isTrue();
    }

    private void loseLargePackets(List<SimMachine> from, SimMachine to) {
        world.network()
                .intercept(frame -> frame.to() == to
                                && from.contains(frame.from())
                                && frame.body().readableBytes() > PACKET_BYTES
                        ? Verdict.delay(Duration.ofHours(1))
                        : Verdict.DELIVER);
    }

    /** So many batches at once that their descriptors fill a packet. */
    private void publishInBursts() {
        Weft weft = cluster.client("crowd");
        List<Publisher> crowd = Stream.generate(
                        () -> cluster.await(weft.publisher().openAsync()))
                .limit(400)
                .toList();
        for (int round = 0; round < 5; round++) {
            crowd.forEach(publisher -> publisher.publish("t", new byte[10]));
            world.run(ofSeconds(1));
        }
    }

    private List<SimMachine> add(int nodes, String role) {
        return Stream.generate(() -> cluster.machine(cluster.addNode(role)))
                .limit(nodes)
                .toList();
    }

    private void start() {
        Weft weft = cluster.start().client("app");
        publishers = Stream.generate(() -> cluster.await(weft.publisher().openAsync()))
                .limit(16)
                .toList();
        assertPublishingGoesOn(1);
    }

    private SimMachine leader() {
        return cluster.machine(cluster.status().rootLeader());
    }

    /** Each publisher sends a message every 10 ms. */
    private List<CompletableFuture<Long>> publish(int rounds) {
        Stream.Builder<CompletableFuture<Long>> sent = Stream.builder();
        for (int round = 0; round < rounds; round++) {
            publishers.forEach(publisher -> sent.add(publisher.publish("t", new byte[2000])));
            world.run(ofMillis(10));
        }
        return sent.build().toList();
    }

    private void assertPublishingGoesOn(int rounds) {
        List<CompletableFuture<Long>> sent = publish(rounds);
        world.run(ofSeconds(20));
        assertThat(sent.stream()
                        .filter(position -> !position.isDone() || position.isCompletedExceptionally())
                        .count())
                .as("messages that were not acknowledged")
                .isZero();
    }
}
