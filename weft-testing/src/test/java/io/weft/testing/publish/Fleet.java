package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.weft.client.PublisherBuilder;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Brokers whose links differ as those of rented machines did, from 129 to 502 MB/s each way, with a round trip of 2 ms. Voters and sequencers
 * have machines of their own, and each client reads one topic. Links and batches of 64 KiB are scaled down alike, so that times stay as they are.
 */
final class Fleet {
    private static final int SCALE = Integer.getInteger("weft.scale", 4);
    private static final int BATCH_BYTES = (64 << 10) / SCALE;
    private static final double SLOWEST_BYTES_PER_S = 129e6 / SCALE;
    private static final double FASTEST_BYTES_PER_S = 502e6 / SCALE;
    /** The part of the way's millisecond that varies. With it, a light load has the latencies that it had on those machines. */
    private static final Duration VARYING_DELAY = Duration.ofNanos(300_000);

    private static final int CLIENTS = 12;
    private static final int PUBLISHERS_FOR_A_BROKER = 192;

    final SimCluster cluster;
    final SimWorld world;
    /** Their ids, from the slowest to the fastest. */
    final List<Integer> brokers = new ArrayList<>();

    final List<Sender> senders = new ArrayList<>();
    final List<Weft> clients = new ArrayList<>();
    int trimmedReaders;
    UnaryOperator<PublisherBuilder> publishers = builder -> builder;
    /** What each client that connects says its rack is. */
    IntFunction<String> rackOfClient = client -> "";

    /** Whether readers have clients of their own, which learn nothing from publishers. */
    boolean readersApart;

    UnaryOperator<ReaderBuilder> readers = builder -> builder;

    private boolean evenLinks;
    private final LongArrayList deliveriesNs = new LongArrayList();

    /** What happened in some time. {@code carried} is a share of the links. */
    record Period(double carried, long ackP50Ms, long ackP99Ms, long ackMaxMs, long deliveryP99Ms, long deliveryMaxMs) {
        @Override
        public String toString() {
            return "%.2f of the links, ack %d / %d / %d ms, delivery %d / %d ms (simulated)"
                    .formatted(carried, ackP50Ms, ackP99Ms, ackMaxMs, deliveryP99Ms, deliveryMaxMs);
        }
    }

    /** Node {@code n} is in zone {@code n % zones}. */
    Fleet(long seed, int brokerCount, int zones) {
        this(seed, brokerCount, zones, cluster -> {});
    }

    Fleet(long seed, int brokerCount, int zones, String retentionKey, String retention) {
        this(seed, brokerCount, zones, retentionKey, retention, cluster -> {});
    }

    /** {@code change} may add nodes, and change settings. */
    Fleet(long seed, int brokerCount, int zones, Consumer<SimCluster> change) {
        this(seed, brokerCount, zones, "retention.time", "2s", change);
    }

    private Fleet(
            long seed, int brokerCount, int zones, String retentionKey, String retention, Consumer<SimCluster> change) {
        cluster = new SimCluster(seed, 2)
                .set("segment.bytes", String.valueOf((40 << 20) / SCALE))
                .set(retentionKey, retention)
                .set("ring.bytes", String.valueOf((16 << 20) / SCALE))
                .set("index.cache.bytes", "16MiB")
                .set("index.page.spans", "256")
                .set("root.snapshot.entries", "8192")
                .set("shard.checkpoint.time", "10s")
                .set("shard.gather.batches", "0")
                .set("push.readers", "0");
        world = cluster.world();
        cluster.ids().forEach(voter -> cluster.set(voter, "roles", "root"));
        IntStream.range(0, 6).forEach(i -> cluster.addNode("sequencer"));
        IntStream.range(0, brokerCount).forEach(i -> brokers.add(cluster.addNode("broker")));
        change.accept(cluster);
        cluster.ids()
                .forEach(id -> cluster.set(id, "machine", "m" + (1000 + id)).set(id, "rack", "z" + id % zones));
        Collections.shuffle(brokers, new Random(seed));
        world.network().setDelay(VARYING_DELAY);
        cluster.start();
        heal();
        // Writers avoid a broker for a while that was not yet listening when they first called.
        world.run(ofSeconds(11));
    }

    /** Ends the faults of the network, and leaves the links as they were made. */
    void heal() {
        world.network().heal();
        Duration half = ofMillis(1).minus(VARYING_DELAY).dividedBy(2);
        cluster.machines().forEach(machine -> world.network().slow(machine, half));
        IntStream.range(0, CLIENTS).forEach(i -> world.network().slow(cluster.clientMachine("app" + i), half));
        for (int rank = 0; rank < brokers.size(); rank++) {
            world.network().cap(broker(rank), (long) bytesPerS(rank));
        }
    }

    /** With a copy in each zone, the slowest zone sets the limit. This gives all brokers the mean speed. */
    void evenOutLinks() {
        evenLinks = true;
        heal();
    }

    /** The share of all links that can be used if each zone has a copy of everything. */
    double slowestZonesShare(int zones) {
        double[] byZone = new double[zones];
        for (int rank = 0; rank < brokers.size(); rank++) {
            byZone[brokers.get(rank) % zones] += bytesPerS(rank);
        }
        return Arrays.stream(byZone).min().orElseThrow() / BATCH_BYTES / batchesPerS();
    }

    SimMachine broker(int rank) {
        return cluster.machine(brokers.get(rank));
    }

    /** Each publisher keeps at most so many batches in flight, and its others wait their turn. */
    void connect(boolean ownConnections, int inFlight) {
        for (int i = 0; i < CLIENTS; i++) {
            Weft client = cluster.client("app" + i, rackOfClient.apply(i));
            clients.add(client);
            var builder = publishers.apply(client.publisher()).ownConnections(ownConnections);
            for (Sender sender : Sender.open(cluster, builder, PUBLISHERS_FOR_A_BROKER * brokers.size() / CLIENTS)) {
                sender.topic = "t" + senders.size() % CLIENTS;
                sender.mostInFlight = inFlight;
                senders.add(sender);
            }
            var reader = (readersApart ? cluster.client("app" + i, rackOfClient.apply(i)) : client).reader();
            poll(cluster.await(readers.apply(reader).topics("t" + i).openAsync()));
        }
        offer(0.1, ofSeconds(1));
        run(ofSeconds(1));
    }

    /** Offers a share of what the links could carry if each broker's load followed its speed. */
    void offer(double share, Duration time) {
        senders.forEach(sender -> sender.sendFor(time, share * batchesPerS() / senders.size(), BATCH_BYTES));
    }

    Period run(Duration time) {
        world.run(time);
        long[] acksNs = senders.stream()
                .flatMap(sender -> sender.latenciesNs.stream())
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        long[] readsNs = deliveriesNs.longStream().sorted().toArray();
        senders.forEach(sender -> sender.latenciesNs.clear());
        deliveriesNs.clear();
        return new Period(
                acksNs.length * 1e9 / time.toNanos() / batchesPerS(),
                percentileMs(acksNs, 50),
                percentileMs(acksNs, 99),
                percentileMs(acksNs, 100),
                percentileMs(readsNs, 99),
                percentileMs(readsNs, 100));
    }

    private static long percentileMs(long[] sortedNs, int percent) {
        return sortedNs.length == 0 ? 0 : sortedNs[(sortedNs.length - 1) * percent / 100] / 1_000_000;
    }

    private double bytesPerS(int rank) {
        return evenLinks
                ? (SLOWEST_BYTES_PER_S + FASTEST_BYTES_PER_S) / 2
                : SLOWEST_BYTES_PER_S + (FASTEST_BYTES_PER_S - SLOWEST_BYTES_PER_S) * rank / (brokers.size() - 1);
    }

    /** Brokers receive a batch three times. They send it twice, and once more to its reader. */
    private double batchesPerS() {
        return brokers.size() * (SLOWEST_BYTES_PER_S + FASTEST_BYTES_PER_S) / 2 / 3 / BATCH_BYTES;
    }

    private void poll(Reader reader) {
        try {
            for (var messages = reader.poll(Duration.ZERO);
                    !messages.isEmpty();
                    messages = reader.poll(Duration.ZERO)) {
                messages.forEach(message -> deliveriesNs.add(
                        world.nowNs() - ByteBuffer.wrap(message.value()).getLong()));
            }
        } catch (TrimmedException e) {
            trimmedReaders++;
            reader.seek(e.start());
        }
        world.after(ofMillis(1), () -> poll(reader));
    }
}
