package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;

import io.weft.client.Weft;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Twelve like brokers whose links set the cluster's capacity, five voters that host the shards, and four clients. */
final class LoadedCluster {
    static final int BATCH_BYTES = 4096;
    static final double LINK_BYTES_PER_S = 25e6;

    private static final int BROKERS = 12;
    private static final int CLIENTS = 4;
    /** A batch crosses brokers' links three times on the way in, and twice on the way out. */
    static final double CAPACITY_PER_S = BROKERS * LINK_BYTES_PER_S / (5 * (BATCH_BYTES + 100));

    final SimCluster cluster;
    final List<SimMachine> brokers = new ArrayList<>();
    final List<Weft> clients = new ArrayList<>();
    final Map<SimMachine, Wire> wires = new HashMap<>();

    LoadedCluster(long seed) {
        cluster = new SimCluster(seed, 2)
                .set("segment.bytes", "1MiB")
                .set("retention.bytes", "64MiB")
                .set("index.cache.bytes", "1MiB");
        cluster.ids().forEach(voter -> cluster.set(voter, "roles", "root,sequencer"));
        for (int i = 0; i < BROKERS; i++) {
            int node = cluster.addNode("broker");
            cluster.set(node, "machine", "m" + (100 + node));
            brokers.add(cluster.machine(node));
            wires.put(cluster.machine(node), new Wire(LINK_BYTES_PER_S));
        }
        cluster.world().network().setDelay(ofNanos(250_000));
        cluster.machines().forEach(machine -> machine.disk().setSyncTime(ofMillis(1)));
        cluster.start().world().network().intercept(this::queue);
        cluster.world().run(Duration.ofSeconds(3));
        for (int i = 0; i < CLIENTS; i++) {
            clients.add(cluster.client("app" + i));
        }
    }

    /** One seed, or as many as {@code -Dweft.seeds} says. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.seeds", 1));
    }

    /** Opens so many publishers in each client. */
    List<Sender> open(int each, long bufferBytes) {
        return clients.stream()
                .flatMap(client -> Sender.open(cluster, client.publisher().bufferBytes(bufferBytes), each).stream())
                .toList();
    }

    void offer(List<Sender> senders, double shareOfCapacity, Duration duration) {
        senders.forEach(
                sender -> sender.sendFor(duration, shareOfCapacity * CAPACITY_PER_S / senders.size(), BATCH_BYTES));
    }

    /** Forgets the latencies so far, and runs on. */
    void measure(List<Sender> senders, int seconds) {
        senders.forEach(sender -> sender.latenciesNs.clear());
        cluster.world().run(ofSeconds(seconds));
    }

    SimMachine anyBroker() {
        return brokers.get(cluster.world().random().nextInt(BROKERS));
    }

    /** The one that publishers send the most over some further time. */
    SimMachine busiestBroker(Duration time) {
        Map<SimMachine, Long> before = new HashMap<>();
        brokers.forEach(broker -> before.put(broker, broker.traffic().bytesReceived(Service.BROKER)));
        cluster.world().run(time);
        return Collections.max(
                brokers,
                Comparator.comparing(broker -> broker.traffic().bytesReceived(Service.BROKER) - before.get(broker)));
    }

    private Verdict queue(Frame frame) {
        if (frame.from() == frame.to()) {
            return Verdict.DELIVER;
        }
        long waitNs = 0;
        int bytes = frame.body().readableBytes();
        if (bytes >= BATCH_BYTES) {
            long nowNs = cluster.world().nowNs();
            for (SimMachine machine : List.of(frame.from(), frame.to())) {
                waitNs = Math.max(
                        waitNs, wires.containsKey(machine) ? wires.get(machine).carry(bytes, nowNs) : 0);
            }
        }
        return Verdict.delay(ofNanos(waitNs));
    }
}
