package io.weft.testing.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.BatchCallback;
import io.weft.client.Internals;
import io.weft.client.Message;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A simulated cluster with f = 1, publishers that remember what they got ordered where, and readers to compare. */
public final class Scene {
    public static final Duration PATIENCE = Duration.ofSeconds(60);
    public static final int TOPICS = 100;

    public final SimCluster cluster;
    public final List<Integer> relays = new ArrayList<>();

    /** What was acknowledged, by position. */
    public final SortedMap<Long, Sent> log = new TreeMap<>();

    public final List<Long> ackLatenciesNs = new ArrayList<>();
    private final SplittableRandom random;
    private final List<Publisher> publishers = new ArrayList<>();
    private final Map<String, Weft> clients = new HashMap<>();
    private String rack = "";
    private IntFunction<String> topics;
    private int batches;
    private int valueBytes = 100;
    private int batchMessages;
    private int unanswered;
    private int loads;

    public record Sent(String topic, byte[] key, byte[] value, long sentNs) {}

    public Scene(long seed, int relayCount) {
        random = new SplittableRandom(seed);
        topics = batch -> "topic-" + random.nextInt(TOPICS);
        cluster = new SimCluster(seed, 1).set("relay.cache.bytes", "4MiB");
        for (int i = 0; i < relayCount; i++) {
            relays.add(cluster.addNode("relay"));
        }
    }

    public Scene start() {
        return start(builder -> builder);
    }

    public Scene start(UnaryOperator<PublisherBuilder> settings) {
        return start(4, settings);
    }

    public Scene start(int publisherCount, UnaryOperator<PublisherBuilder> settings) {
        cluster.start();
        Weft weft = cluster.client("publishers");
        for (int i = 0; i < publisherCount; i++) {
            publishers.add(cluster.await(settings.apply(weft.publisher()).openAsync()));
        }
        return this;
    }

    /** That of the clients which are opened from now on. */
    public Scene rack(String name) {
        rack = name;
        return this;
    }

    public Scene valueBytes(int bytes) {
        valueBytes = bytes;
        return this;
    }

    /** By default a batch has from one to ten. */
    public Scene batchMessages(int count) {
        batchMessages = count;
        return this;
    }

    /** Gives a message's topic from the number of its batch. */
    public Scene topics(IntFunction<String> ofBatch) {
        topics = ofBatch;
        return this;
    }

    /** Publishes a batch of up to ten messages every period, until {@link #stopLoad}. */
    public void startLoad(Duration period) {
        keepPublishing(period, ++loads);
    }

    public void stopLoad() {
        loads++;
        runUntil("every batch is acknowledged", () -> unanswered == 0);
    }

    /** Publishes at least so many messages, and waits for their positions. */
    public void publish(int messages) {
        int wanted = log.size() + messages;
        startLoad(Duration.ofMillis(1));
        runUntil("enough is published", () -> log.size() >= wanted);
        stopLoad();
    }

    public void run(long ms) {
        cluster.world().run(Duration.ofMillis(ms));
    }

    public void runUntil(String what, BooleanSupplier condition) {
        cluster.world().runUntil(what, PATIENCE, condition);
    }

    public long end() {
        return log.isEmpty() ? 0 : log.lastKey() + 1;
    }

    /** Opens a reader in a client with three loops, on a machine of its own. */
    public App app(String name, UnaryOperator<ReaderBuilder> settings) {
        clients.remove(name);
        return sibling(name, settings);
    }

    /** The same in the client that the machine has already, if any. */
    public App sibling(String name, UnaryOperator<ReaderBuilder> settings) {
        SimMachine machine = cluster.clientMachine(name);
        Weft weft = clients.computeIfAbsent(
                name,
                unused -> Internals.on(
                        List.<Loop>of(machine.newLoop(), machine.newLoop(), machine.newLoop()),
                        cluster.machines().stream().map(SimMachine::address).toList(),
                        rack));
        return new App(
                cluster.world(),
                machine,
                cluster.await(settings.apply(weft.reader()).openAsync()));
    }

    public void awaitEnd(App app) {
        runUntil(app + " has reached the end", () -> app.reader.position() == end());
    }

    /** Checks that a reader got exactly the wanted messages from a position on, in order and unchanged. */
    public void assertRead(App app, long from, Predicate<Sent> wanted) {
        awaitEnd(app);
        List<Long> expected = log.tailMap(from).entrySet().stream()
                .filter(entry -> wanted.test(entry.getValue()))
                .map(entry -> entry.getKey())
                .toList();
        assertThat(expected).isNotEmpty();
        assertThat(app.positions()).isEqualTo(expected);
        assertUnchanged(app);
    }

    public void assertReadAll(App app) {
        assertRead(app, 0, sent -> true);
    }

    public void assertUnchanged(App app) {
        for (Message message : app.messages) {
            Sent sent = log.get(message.position());
            assertThat(message.topic()).isEqualTo(sent.topic);
            assertThat(message.key()).isEqualTo(sent.key);
            assertThat(message.value()).isEqualTo(sent.value);
        }
    }

    /** That of the acknowledgements since the last call. */
    public double takeAckP99Ms() {
        List<Long> sorted = ackLatenciesNs.stream().sorted().toList();
        ackLatenciesNs.clear();
        return sorted.get(sorted.size() * 99 / 100) / 1e6;
    }

    /** The payload bytes that have left the brokers for readers and relays. */
    public long bytesFromBrokers() {
        return cluster.machines().subList(0, 3).stream()
                .mapToLong(broker -> broker.traffic().bytesSent(Service.FETCH)
                        + broker.traffic().bytesSent(Service.FEED))
                .sum();
    }

    private void keepPublishing(Duration period, int load) {
        if (load == loads) {
            publishBatch();
            cluster.world().after(period, () -> keepPublishing(period, load));
        }
    }

    private void publishBatch() {
        Publisher publisher = publishers.get(random.nextInt(publishers.size()));
        MessageBatch batch = publisher.newBatch();
        List<Sent> messages = new ArrayList<>();
        long sentNs = cluster.world().nowNs();
        for (int left = batchMessages > 0 ? batchMessages : 1 + random.nextInt(10); left > 0; left--) {
            byte[] value = new byte[valueBytes];
            byte[] head = new byte[valueBytes / 2];
            random.nextBytes(head);
            System.arraycopy(head, 0, value, 0, head.length);
            byte[] key = ("key-" + random.nextInt(10_000)).getBytes(UTF_8);
            Sent sent = new Sent(topics.apply(batches), key, value, sentNs);
            batch.add(sent.topic, key, value);
            messages.add(sent);
        }
        BatchCallback callback = new BatchCallback() {
            @Override
            public void onOrdered(long firstPosition, int count) {
                unanswered--;
                ackLatenciesNs.add(cluster.world().nowNs() - sentNs);
                for (int i = 0; i < count; i++) {
                    log.put(firstPosition + i, messages.get(i));
                }
            }

            @Override
            public void onFailed(PublishException cause, int count) {
                throw new AssertionError("a batch failed", cause);
            }
        };
        assertThat(publisher.tryPublish(batch, callback)).isTrue();
        unanswered++;
        batches++;
    }
}
