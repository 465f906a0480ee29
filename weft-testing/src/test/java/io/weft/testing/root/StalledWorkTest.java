package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One node's fault holds publishing up, although the node answers the voters' probes. Its roles must move. */
class StalledWorkTest {
    private static final int PACKET_BYTES = 1400;

    private final SimCluster cluster = new SimCluster(1, 1);
    private final SimWorld world = cluster.world();
    private List<Publisher> publishers;

    @Test
    @ExpectedToFail("journal/bugs/order-leader-cut-from-brokers-keeps-lead.md")
    void theLeaderIsCutOffFromTheBrokers() {
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        List<SimMachine> brokers = add(3, "broker");
        start();
        world.network().partition(List.of(leader()), brokers);

        assertPublishingGoesOn(1);
    }

    @Test
    @ExpectedToFail("journal/bugs/order-sequencer-cut-from-brokers-keeps-shards.md")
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
    @ExpectedToFail("journal/bugs/order-leader-losing-large-packets-keeps-lead.md")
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
    @ExpectedToFail("journal/bugs/order-healed-node-blocks-next-handover.md")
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
