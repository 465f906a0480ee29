package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;

import io.weft.client.PublishStats;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Brokers whose links differ by a factor of two, as rented machines do, and clients that load them. */
final class UnevenCluster {
    private static final int BROKERS = 24;
    private static final int CLIENTS = 6;
    private static final int PUBLISHERS_OF_EACH_CLIENT = 100;
    private static final int BATCH_BYTES = 4096;
    /** What the mean broker can send and receive together. */
    private static final double MEAN_BYTES_PER_S = 12e6;

    final SimCluster cluster;
    final List<Sender> senders = new ArrayList<>();

    private final Map<SimMachine, Wire> wires = new HashMap<>();
    private final List<Weft> clients = new ArrayList<>();

    /** Offers a share of what the links could carry if each broker's load followed its speed. */
    UnevenCluster(long seed, double share, Duration duration) {
        cluster = new SimCluster(seed, 2)
                .set("segment.bytes", "4MiB")
                .set("retention.bytes", "64MiB")
                .set("index.cache.bytes", "1MiB")
                .set("shard.gather.batches", "0")
                .set("ring.bytes", "1MiB");
        cluster.ids().forEach(voter -> cluster.set(voter, "roles", "root,sequencer"));
        for (int i = 0; i < BROKERS; i++) {
            int node = cluster.addNode("broker");
            cluster.set(node, "machine", "m" + (100 + node));
            wires.put(cluster.machine(node), new Wire(Wire.unevenSpeed(i) * MEAN_BYTES_PER_S));
        }
        cluster.world().network().setDelay(ofMillis(1));
        cluster.start().world().network().intercept(this::queue);
        for (int i = 0; i < CLIENTS; i++) {
            clients.add(cluster.client("app" + i));
            senders.addAll(Sender.open(cluster, clients.get(i).publisher(), PUBLISHERS_OF_EACH_CLIENT));
        }
        // A batch crosses brokers' links five times: it is received three times and sent twice.
        double batchesPerS = share * BROKERS * MEAN_BYTES_PER_S / (5 * BATCH_BYTES);
        senders.forEach(sender -> sender.sendFor(duration, batchesPerS / senders.size(), BATCH_BYTES));
    }

    /** A node that owns a shard and does not lead the root. */
    int shardOwner() {
        Status.Report status = cluster.status();
        return status.shards().stream()
                .map(Status.Shard::node)
                .filter(node -> node != status.rootLeader())
                .findFirst()
                .orElseThrow();
    }

    /** The 99th percentile of the latencies over some further time. */
    Duration p99Over(Duration time) {
        senders.forEach(sender -> sender.latenciesNs.clear());
        cluster.world().run(time);
        return ofNanos(Sender.takeP99Ns(senders));
    }

    double resentShare() {
        return resentShare(clients);
    }

    static double resentShare(List<Weft> clients) {
        List<PublishStats> stats = clients.stream().map(Weft::publishStats).toList();
        return stats.stream().mapToDouble(PublishStats::resends).sum()
                / stats.stream().mapToDouble(PublishStats::batches).sum();
    }

    /** Small frames pass the queues, as they would on connections of their own. */
    private Verdict queue(Frame frame) {
        int bytes = frame.body().readableBytes();
        long waitNs = 0;
        if (frame.from() != frame.to() && bytes >= BATCH_BYTES) {
            for (SimMachine machine : List.of(frame.from(), frame.to())) {
                Wire wire = wires.get(machine);
                waitNs = Math.max(
                        waitNs,
                        wire == null ? 0 : wire.carry(bytes, cluster.world().nowNs()));
            }
        }
        return Verdict.delay(ofNanos(waitNs));
    }
}
