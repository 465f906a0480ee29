package io.weft.testing.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.BatchCallback;
import io.weft.client.Internals;
import io.weft.client.Message;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * A large cluster in 20 racks, whose load grows with its brokers. Each takes 625 {@link StandIns} a second from 400 publishers, which
 * draw a topic for each batch. It has three reading programs for each broker. A fifth of those share a topic with three others, through relays.
 */
final class Metropolis {
    static final int BATCHES_PER_S_FOR_A_BROKER = 625;
    static final int RACKS = 20;
    private static final int SHARING = 4;
    private static final int PUBLISHERS_FOR_A_BROKER = Integer.getInteger("weft.publishers", 400);
    private static final Duration POLL_PAUSE = ofMillis(10);

    final SimCluster cluster;
    final SimWorld world;
    final StandIns links;
    final Map<String, List<SimMachine>> roles = new LinkedHashMap<>();
    final Histogram acksNs = new Histogram(2);
    final Histogram deliveriesNs = new Histogram(2);
    private final int brokers;
    private final List<Source> sources = new ArrayList<>();
    private final List<Sink> sinks = new ArrayList<>();
    private final List<String> topics;
    private final long[] sent;
    private double share;

    Metropolis(long seed, int brokers) {
        this.brokers = brokers;
        cluster = new SimCluster(seed, 2)
                .set("shards", String.valueOf(Math.max(2, brokers / 125)))
                .set("shard.gather.batches", "0")
                .set("shard.checkpoint.time", "10s")
                .set("segment.bytes", "128MiB")
                // This leaves a broker's segments 256 KiB, for about as many stand-ins as a real one has batches.
                .set("retention.bytes", "12MiB")
                .set("ring.bytes", "256KiB")
                .set("index.cache.bytes", "16MiB")
                .set("index.page.spans", "256")
                .set("root.snapshot.entries", "8192")
                .set("repair.delay", "5s");
        world = cluster.world();
        links = new StandIns(world);
        cluster.ids().forEach(voter -> cluster.set(voter, "roles", "root"));
        roles.put("root", cluster.machines());
        add("sequencer", 3 + Math.max(2, brokers / 125));
        add("broker", brokers);
        add("relay", Math.max(2, brokers / 10));
        cluster.ids()
                .forEach(id -> cluster.set(id, "machine", "m" + (10_000 + id)).set(id, "rack", "r" + id % RACKS));
        for (SimMachine machine : cluster.machines()) {
            machine.disk().setSyncTime(ofMillis(2));
            machine.limitMemory(MemoryUse.TAIL_CACHE, 1 << 20);
        }
        topics = IntStream.range(0, 3 * brokers - sharedTopics() * (SHARING - 1))
                .mapToObj(topic -> "topic-" + topic)
                .toList();
        sent = new long[topics.size()];
        world.network().setDelay(ofNanos(500_000));
    }

    private void add(String role, int count) {
        roles.put(
                role,
                Stream.generate(() -> cluster.machine(cluster.addNode(role)))
                        .limit(count)
                        .toList());
    }

    private int sharedTopics() {
        return 3 * brokers / 5 / SHARING;
    }

    /** Starts all nodes at once, and returns when all are up. */
    void start() {
        world.network().intercept(links);
        cluster.start();
    }

    void connect() {
        List<CompletableFuture<?>> opening = new ArrayList<>();
        for (int client = 0; client < brokers * 2 / 5; client++) {
            Weft weft = client("publisher", client);
            for (int i = 0; i < PUBLISHERS_FOR_A_BROKER * 5 / 2; i++) {
                opening.add(weft.publisher().openAsync().thenAccept(publisher -> sources.add(new Source(publisher))));
            }
        }
        for (int client = 0; client < 3 * brokers; client++) {
            int topic = client < topics.size() ? client : client % sharedTopics();
            opening.add(client("reader", client)
                    .reader()
                    .topics(topics.get(topic))
                    .openAsync()
                    .thenAccept(reader -> sinks.add(new Sink(reader, topic))));
        }
        opening.forEach(cluster::await);
        sinks.forEach(sink -> world.after(ofNanos(world.random().nextLong(POLL_PAUSE.toNanos())), sink::poll));
        publishSoon();
    }

    private Weft client(String role, int number) {
        roles.computeIfAbsent(role, unused -> new ArrayList<>()).add(cluster.clientMachine(role + number));
        // Programs that have run for a while have left their first seed, for any server.
        String seed = roles.get("broker").get(world.random().nextInt(brokers)).address();
        return Internals.on(List.of(cluster.clientMachine(role + number).newLoop()), List.of(seed));
    }

    /** Forgets all figures so far, and runs on with a share of the full load. */
    void run(double shareOfLoad, Duration time) {
        share = shareOfLoad;
        links.forget();
        acksNs.reset();
        deliveriesNs.reset();
        world.run(time);
    }

    /** Ends the load, and checks that each reader has had all of its topic's batches. */
    void finish() {
        share = 0;
        for (int tries = 0; tries < 50 && sinks.stream().anyMatch(sink -> sink.read < sent[sink.topic]); tries++) {
            world.run(ofMillis(100));
        }
        world.run(ofMillis(100));
        assertThat(sources).allMatch(source -> source.sentNs.isEmpty());
        assertThat(sinks).allMatch(sink -> sink.read == sent[sink.topic]);
    }

    private void publishSoon() {
        double gapNs = 1e9 / BATCHES_PER_S_FOR_A_BROKER / brokers;
        world.after(ofNanos((long) (world.random().nextExponential() * gapNs)), () -> {
            if (world.random().nextDouble() < share) {
                sources.get(world.random().nextInt(sources.size()))
                        .send(world.random().nextInt(topics.size()));
            }
            publishSoon();
        });
    }

    private final class Source implements BatchCallback {
        private final Publisher publisher;
        private final MessageBatch batch;
        private final LongArrayFIFOQueue sentNs = new LongArrayFIFOQueue();

        Source(Publisher publisher) {
            this.publisher = publisher;
            this.batch = publisher.newBatch();
        }

        void send(int topic) {
            assertThat(publisher.tryPublish(batch.add(topics.get(topic), null, StandIns.value(world.nowNs())), this))
                    .isTrue();
            sentNs.enqueue(world.nowNs());
            sent[topic]++;
        }

        @Override
        public void onOrdered(long firstPosition, int messages) {
            for (int i = 0; i < messages; i++) {
                acksNs.recordValue(world.nowNs() - sentNs.dequeueLong());
            }
        }

        @Override
        public void onFailed(PublishException failure, int messages) {
            throw new AssertionError(failure);
        }
    }

    private final class Sink {
        private final Reader reader;
        private final int topic;
        private long read;
        private long position = -1;

        Sink(Reader reader, int topic) {
            this.reader = reader;
            this.topic = topic;
        }

        void poll() {
            for (var some = reader.poll(Duration.ZERO); !some.isEmpty(); some = reader.poll(Duration.ZERO)) {
                some.forEach(this::take);
            }
            world.after(POLL_PAUSE, this::poll);
        }

        private void take(Message message) {
            if (message.position() <= position || !message.topic().equals(topics.get(topic))) {
                throw new AssertionError(
                        "the reader of " + topics.get(topic) + " got " + message + " after " + position);
            }
            position = message.position();
            read++;
            deliveriesNs.recordValue(world.nowNs() - StandIns.sentNs(message.value()));
        }
    }
}
