package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.BatchCallback;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import io.weft.testing.sim.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What grows with the cluster stays off the leader's link. {@code -Dweft.nodes=400} runs a larger one. */
class LeaderLinkTest {
    private static final int NODES = Integer.getInteger("weft.nodes", 80);
    private static final int BATCHES_IN_MS = NODES / 40;

    private final SimCluster cluster =
            new SimCluster(1, 2).set("segment.bytes", "4MiB").set("index.cache.bytes", "4MiB");
    private final SimWorld world = cluster.world();
    private final List<Publisher> publishers = new ArrayList<>();
    private final List<Reader> readers = new ArrayList<>();

    @Test
    void theLeaderFeedsOnlyTheVoters() {
        cluster.ids().forEach(voter -> cluster.set(voter, "roles", "root"));
        while (cluster.ids().size() < NODES) {
            cluster.addNode(cluster.ids().size() < NODES - 2 ? "broker" : "sequencer");
        }
        world.network().setDelay(ofMillis(1));
        cluster.start();
        for (int i = 0; i < 30; i++) {
            readers.add(cluster.await(
                    cluster.client("reader" + i).reader().topics("topic-" + i).openAsync()));
        }
        var writers = cluster.client("writers");
        for (int i = 0; i < NODES; i++) {
            publishers.add(cluster.await(writers.publisher().openAsync()));
        }
        publishFor(ofSeconds(2));
        SimMachine leader = cluster.machine(cluster.status().rootLeader());
        world.network().cap(leader, BATCHES_IN_MS * 2_000_000L);
        Traffic traffic = leader.traffic();
        long before = traffic.bytesSent(Service.EPOCHS);
        long raftBefore = traffic.bytesSent(Service.RAFT);

        List<Long> waitsNs = publishFor(ofSeconds(2));

        long epochs = traffic.bytesSent(Service.EPOCHS) - before;
        long log = traffic.bytesSent(Service.RAFT) - raftBefore;
        Duration p99 = ofNanos(waitsNs.get(waitsNs.size() * 99 / 100));
        System.out.println("The leader sent " + epochs + " bytes of epochs and " + log + " of its log. Ack p50 "
                + ofNanos(waitsNs.get(waitsNs.size() / 2)) + ", p99 " + p99);
        assertThat(epochs).isLessThan(log * 3 / 2);
        assertThat(readers).allMatch(reader -> reader.position() > 0);
    }

    @Test
    void manySmallSlicesAreStored() {
        cluster.set("shards", "32").start();
        Publisher publisher = cluster.await(cluster.client("writer").publisher().openAsync());
        Traffic leader = cluster.machine(cluster.status().rootLeader()).traffic();
        orderSingles(publisher, 60_000);
        long before = leader.bytesSent(Service.RAFT);

        orderSingles(publisher, 30_000);

        // Inline, each would take four voters 18 bytes.
        assertThat(leader.bytesSent(Service.RAFT) - before).isLessThan(30_000 * 36);
    }

    private void orderSingles(Publisher publisher, int count) {
        int[] ordered = {0};
        BatchCallback callback = new BatchCallback() {
            @Override
            public void onOrdered(long firstPosition, int messages) {
                ordered[0]++;
            }

            @Override
            public void onFailed(PublishException failure, int messages) {}
        };
        for (int i = 0; i < count; i++) {
            publisher.publish(publisher.newBatch().add("topic", null, new byte[1]), callback);
            world.run(ofNanos(20_000));
        }
        world.runUntil("all are ordered", ofMillis(100), () -> ordered[0] == count);
    }

    @Test
    void clientsThatKeepAskingLeaveTheirFirstSeed() {
        cluster.start();
        List<Weft> clients = IntStream.range(0, 20)
                .mapToObj(i -> cluster.client("client" + i))
                .toList();
        clients.forEach(client -> cluster.await(client.publisher().openAsync()));
        for (int second = 0; second < 8; second++) {
            clients.forEach(client -> cluster.await(client.groups().listAsync()));
            world.run(ofSeconds(1));
        }
        assertThat(cluster.machine(1).traffic().connections(Service.FRONT)).isLessThan(10);
    }

    private List<Long> publishFor(Duration time) {
        List<Long> waitsNs = new ArrayList<>();
        for (long ms = 0; ms < time.toMillis(); ms++) {
            long sentNs = world.nowNs();
            for (int i = 0; i < BATCHES_IN_MS; i++) {
                publishers
                        .get(world.random().nextInt(NODES))
                        .publish("topic-" + world.random().nextInt(300), new byte[1])
                        .thenRun(() -> waitsNs.add(world.nowNs() - sentNs));
            }
            readers.forEach(reader -> reader.poll(Duration.ZERO));
            world.run(ofMillis(1));
        }
        return waitsNs.stream().sorted().toList();
    }
}
