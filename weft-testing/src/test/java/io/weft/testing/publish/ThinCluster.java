package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;

import io.weft.client.PublisherBuilder;
import io.weft.client.Weft;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Nodes whose thin, uneven links set the capacity, and crowds of publishers that each have connections of their own. */
final class ThinCluster {
    static final int BATCH_BYTES = 16 << 10;

    private static final double MEAN_LINK_BYTES_PER_S = 8e6;
    private static final int PUBLISHERS_OF_A_CLIENT = 10;

    final SimCluster cluster;
    final SimWorld world;
    final List<SimMachine> clientMachines = new ArrayList<>();
    final List<Sender> senders = new ArrayList<>();

    private final List<Weft> clients = new ArrayList<>();

    ThinCluster(long seed, int faults, int moreBrokers) {
        cluster = new SimCluster(seed, faults)
                .set("segment.bytes", "8MiB")
                .set("retention.bytes", "64MiB")
                .set("index.page.spans", "1024")
                .set("index.cache.bytes", "1MiB");
        for (int i = 0; i < moreBrokers; i++) {
            cluster.addNode("broker");
        }
        world = cluster.world();
        world.network().setDelay(ofNanos(250_000));
        for (int id : cluster.ids()) {
            cluster.machine(id).disk().setSyncTime(ofMillis(1));
            world.network().shape(cluster.machine(id), (long) (Wire.unevenSpeed(id) * MEAN_LINK_BYTES_PER_S));
        }
        cluster.start();
    }

    List<Sender> open(int publishers) {
        return open(publishers, machine -> {}, builder -> builder);
    }

    /** So many clients with so many publishers each, behind one link that is the limit. */
    List<Sender> openBehind(long bytesPerS, int count, int publishers, boolean ownConnections) {
        SimMachine machine = cluster.clientMachine("far");
        clientMachines.add(machine);
        List<Sender> opened = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Weft client = cluster.client("far");
            clients.add(client);
            opened.addAll(Sender.open(cluster, client.publisher().ownConnections(ownConnections), publishers));
        }
        world.run(ofSeconds(1));
        world.network().shape(machine, bytesPerS);
        senders.addAll(opened);
        return opened;
    }

    List<Sender> open(int publishers, Consumer<SimMachine> setUp, UnaryOperator<PublisherBuilder> options) {
        List<Sender> opened = new ArrayList<>();
        while (opened.size() < publishers) {
            String name = "app" + clients.size();
            clientMachines.add(cluster.clientMachine(name));
            setUp.accept(cluster.clientMachine(name));
            Weft client = cluster.client(name);
            clients.add(client);
            int count = Math.min(PUBLISHERS_OF_A_CLIENT, publishers - opened.size());
            opened.addAll(Sender.open(cluster, options.apply(client.publisher().ownConnections()), count));
        }
        senders.addAll(opened);
        return opened;
    }

    /** What a few publishers that always have a batch waiting get through, in bytes a second. */
    double measurePeak() {
        Weft client = cluster.client("peak");
        List<Sender> few = Sender.open(
                cluster,
                client.publisher().bufferBytes(256 << 10),
                8 * cluster.ids().size());
        offer(few, 2 * MEAN_LINK_BYTES_PER_S * cluster.ids().size() / (cluster.faults() + 1), ofSeconds(6));
        world.run(ofSeconds(2));
        double peak = carried(few, ofSeconds(4));
        few.forEach(sender -> cluster.await(sender.publisher.flushAsync()));
        senders.addAll(few);
        // A poor run must not lower the bar.
        double links = cluster.ids().stream().mapToDouble(Wire::unevenSpeed).sum() * MEAN_LINK_BYTES_PER_S;
        return Math.max(peak, 0.85 * links / (cluster.faults() + 1));
    }

    void offer(List<Sender> some, double bytesPerS, Duration duration) {
        some.forEach(sender -> sender.sendFor(duration, bytesPerS / BATCH_BYTES / some.size(), BATCH_BYTES));
    }

    /** The bytes a second that are acknowledged over some further time. */
    double carried(List<Sender> some, Duration time) {
        long before = acknowledged(some);
        world.run(time);
        return (acknowledged(some) - before) * BATCH_BYTES * 1e9 / time.toNanos();
    }

    static long acknowledged(List<Sender> some) {
        return some.stream().mapToLong(sender -> sender.positions.size()).sum();
    }

    static long outstanding(List<Sender> some) {
        return some.stream().mapToLong(Sender::outstanding).sum();
    }

    long resends() {
        return clients.stream()
                .mapToLong(client -> client.publishStats().resends())
                .sum();
    }

    long uploadedBytes() {
        return clientMachines.stream()
                .mapToLong(machine -> machine.traffic().bytesSent(Service.BROKER))
                .sum();
    }
}
