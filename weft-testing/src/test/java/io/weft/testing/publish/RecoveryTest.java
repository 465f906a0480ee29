package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

/**
 * A cluster of many small machines near its capacity loses two brokers, a shard's owner and the root's leader, two seconds
 * apart. Clients' links are nearly full too. {@code -Dweft.brokers=968} makes it 1,001 nodes, which needs a heap of 25 GB.
 * {@code -Dweft.seed} picks another seed, and {@code -Dweft.share} another load with system writes. Times are simulated.
 */
class RecoveryTest {
    private static final int BROKERS = Integer.getInteger("weft.brokers", 48);
    private static final int SHARDS = Math.max(4, BROKERS / 37);
    private static final int CLIENTS = BROKERS / 11;
    private static final int PUBLISHERS_OF_EACH_CLIENT = 200;
    private static final int BATCHES_PER_S_FOR_EACH_BROKER = 125;
    private static final int BATCH_BYTES = 4096;
    private static final double SHARE_OF_BROKERS_LINKS = 0.76;
    private static final double SHARE_OF_CLIENTS_LINKS = 0.9;
    private static final int SECONDS = 14;
    private static final Set<Service> WITH_PAYLOADS = Set.of(Service.BROKER, Service.STORE, Service.FETCH);

    private final SimCluster cluster = new SimCluster(Long.getLong("weft.seed", 1), 2)
            .set("segment.bytes", "1MiB")
            .set("retention.bytes", "8MiB")
            .set("ring.bytes", "1MiB")
            .set("index.cache.bytes", "4MiB")
            .set("index.page.spans", "256")
            .set("root.snapshot.entries", "8192")
            .set("shard.checkpoint.time", "10s")
            .set("shards", String.valueOf(SHARDS));
    private final Map<SimMachine, Wire> wires = new HashMap<>();
    private final List<SimMachine> brokers = new ArrayList<>();
    private final List<Weft> clients = new ArrayList<>();
    private final List<Sender> senders = new ArrayList<>();
    private final List<Long> longestWaitsMs = new ArrayList<>();
    private boolean chargesSystemWrites;

    @Test
    void waitsStayShortAndNextToNothingIsSentAgain() {
        survive(broker -> SHARE_OF_BROKERS_LINKS);
    }

    /** In a large cluster a few full links hardly change the latency that a client usually sees. */
    @Test
    void soDoTheyWhenOnlyAFewBrokersAreFull() {
        survive(broker -> broker < 16 ? 1.05 : 0.4);
    }

    /** The epoch archive and checkpoints take their part of brokers' links too, wherever they happen to be written. */
    @Test
    void soDoTheyWithSystemWritesCharged() {
        chargesSystemWrites = true;
        survive(broker -> Double.parseDouble(System.getProperty("weft.share", "0.85")));
    }

    private void survive(IntToDoubleFunction shareOfLink) {
        startNodes(shareOfLink);
        startLoad();
        var status = cluster.status();

        run(2);
        brokers.get(3).kill();
        brokers.get(BROKERS / 2).kill();
        run(2);
        cluster.machine(status.shards().get(0).node()).cutPower();
        run(2);
        cluster.machine(status.rootLeader()).cutPower();
        run(SECONDS - 6);

        double resent = UnevenCluster.resentShare(clients);
        System.out.printf("longest wait in each second, ms: %s. %.3f resent (simulated)%n", longestWaitsMs, resent);
        long usualMs = Math.max(longestWaitsMs.get(0), longestWaitsMs.get(1));
        assertThat(longestWaitsMs).allMatch(wait -> wait < usualMs + 500);
        assertThat(longestWaitsMs.get(SECONDS - 1)).isLessThan(2 * usualMs);
        assertThat(resent).isLessThan(0.01);
        Sender.assertAllOrdered(cluster, senders);
    }

    private void startNodes(IntToDoubleFunction shareOfLink) {
        cluster.ids().forEach(voter -> cluster.set(voter, "roles", "root"));
        for (int i = 0; i < SHARDS + 2; i++) {
            cluster.addNode("sequencer");
        }
        for (int i = 0; i < BROKERS; i++) {
            int node = cluster.addNode("broker");
            cluster.set(node, "machine", "m" + (10_000 + node));
            brokers.add(cluster.machine(node));
            // A batch crosses brokers' links five times: it is received three times and sent twice.
            double needed = Wire.unevenSpeed(i) * BATCHES_PER_S_FOR_EACH_BROKER * 5 * BATCH_BYTES;
            wires.put(cluster.machine(node), new Wire(needed / shareOfLink.applyAsDouble(i)));
        }
        cluster.world().network().setDelay(ofMillis(1));
        cluster.start().world().run(ofSeconds(3));
    }

    private void startLoad() {
        List<String> seeds =
                cluster.machines().stream().limit(5).map(SimMachine::address).toList();
        double batchesPerS = BROKERS * BATCHES_PER_S_FOR_EACH_BROKER;
        for (int i = 0; i < CLIENTS; i++) {
            SimMachine machine = cluster.clientMachine("app" + i);
            clients.add(Internals.on(List.of(machine.newLoop()), seeds));
            wires.put(machine, new Wire(batchesPerS * BATCH_BYTES / CLIENTS / SHARE_OF_CLIENTS_LINKS));
            senders.addAll(Sender.open(cluster, clients.get(i).publisher(), PUBLISHERS_OF_EACH_CLIENT));
        }
        cluster.world().network().intercept(this::queue);
        senders.forEach(sender -> sender.sendFor(ofSeconds(SECONDS), batchesPerS / senders.size(), BATCH_BYTES));
    }

    private void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.world().run(ofSeconds(1));
            long longestNs = senders.stream()
                    .flatMap(sender -> sender.latenciesNs.stream())
                    .max(Long::compare)
                    .orElseThrow();
            longestWaitsMs.add(ofNanos(longestNs).toMillis());
            senders.forEach(sender -> sender.latenciesNs.clear());
        }
    }

    private Verdict queue(Frame frame) {
        int bytes = frame.body().readableBytes();
        Wire from = wires.get(frame.from());
        Wire to = wires.get(frame.to());
        long nowNs = cluster.world().nowNs();
        if (chargesSystemWrites && from == null && to != null && frame.service() == Service.STORE) {
            return Verdict.delay(ofNanos(to.carry(bytes, nowNs)));
        }
        if (from == null
                || to == null
                || frame.from() == frame.to()
                || bytes < BATCH_BYTES
                || !WITH_PAYLOADS.contains(frame.service())) {
            return Verdict.DELIVER;
        }
        return Verdict.delay(ofNanos(Math.max(from.carry(bytes, nowNs), to.carry(bytes, nowNs))));
    }
}
