package io.weft.testing.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.Lag;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.front.Status;
import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimWorld;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cluster with little memory for the archive, so that files are many, and a plain list of all that was acknowledged. */
public final class KeptLog {
    public static final Map<String, String> FOR_EVER = Map.of("retention.time", "unlimited");

    public final SimCluster cluster;
    public final SimWorld world;
    public Weft weft;

    final SortedMap<Long, Sent> acknowledged = new TreeMap<>();
    private Publisher publisher;
    private int unanswered;
    private int clients;

    /** A tombstone's value is empty here. */
    public record Sent(long position, String topic, String key, String value) {}

    public KeptLog(SimCluster unstarted) {
        this.cluster = unstarted;
        this.world = cluster.world();
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.ARCHIVE_WRITES, 2 << 20));
        cluster.start();
        reconnect();
    }

    public static SimCluster clusterOf(long seed, boolean hasObjectStore) {
        return new SimCluster(seed, 1).set("archive.url", hasObjectStore ? "s3://bucket/log" : "");
    }

    /** A key that falls into a partition. */
    public static String keyOf(int partition, int partitions) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "key-" + number)
                .filter(key -> Routing.ofKey(key.getBytes(StandardCharsets.UTF_8)) % partitions == partition)
                .findFirst()
                .orElseThrow();
    }

    /** For a new history. */
    public void reconnect() {
        weft = cluster.client("app-" + clients++);
        publisher = cluster.await(weft.publisher().openAsync());
    }

    public void create(String topic, Map<String, String> settings) {
        cluster.await(weft.admin().topics().create(topic, 3, settings));
        assertThat(cluster.await(weft.admin().topics().describe(topic)).settings())
                .containsOnlyKeys(settings.keySet());
    }

    public void set(String topic, Map<String, String> settings) {
        cluster.await(weft.admin().topics().set(topic, settings));
    }

    /** Sends a message with a random value of about this size, or with 0 a tombstone. */
    public void send(String topic, String key, int bytes) {
        send(topic, key, bytes, (name, value) -> publisher.publish(topic, name, value));
    }

    public void send(String topic, int routing, String key, int bytes) {
        send(topic, key, bytes, (name, value) -> publisher.publish(topic, routing, 0, name, List.of(), value));
    }

    private void send(
            String topic,
            String key,
            int bytes,
            BiFunction<byte[], byte @Nullable [], CompletableFuture<Long>> publish) {
        byte[] noise = new byte[bytes * 3 / 4];
        world.random().nextBytes(noise);
        String value = Base64.getEncoder().encodeToString(noise);
        unanswered++;
        publish.apply(key.getBytes(StandardCharsets.UTF_8), bytes == 0 ? null : value.getBytes(StandardCharsets.UTF_8))
                .thenAccept(position -> {
                    acknowledged.put(position, new Sent(position, topic, key, value));
                    unanswered--;
                });
    }

    /** Sends one message for each of so many keys, and waits for them. */
    public void publish(String topic, int keys) {
        for (int key = 0; key < keys; key++) {
            send(topic, "key-" + key, 400);
            if (key % 20 == 19) {
                flush();
            }
        }
        flush();
    }

    void flush() {
        world.runUntil("all is acknowledged", Duration.ofSeconds(120), () -> unanswered == 0);
    }

    public long trimAll() {
        long end = cluster.status().end();
        weft.admin().trim(end);
        cluster.awaitStatus("the log is trimmed", report -> report.start() == end);
        return end;
    }

    public List<Sent> sent(String... topics) {
        return acknowledged.values().stream()
                .filter(sent -> topics.length == 0 || List.of(topics).contains(sent.topic))
                .toList();
    }

    public List<Sent> read(String... topics) {
        return read(topics.length == 0 ? weft.reader() : weft.reader().topics(topics));
    }

    public List<Sent> read(ReaderBuilder builder) {
        return read(cluster.await(builder.untilEnd().openAsync()));
    }

    List<Sent> read(Reader reader) {
        List<Sent> got = new ArrayList<>();
        try {
            for (int polls = 0; !reader.isFinished(); polls++) {
                assertThat(polls)
                        .as("the reader is stuck at " + reader.position())
                        .isLessThan(20_000);
                world.run(Duration.ofMillis(5));
                reader.poll(Duration.ZERO)
                        .forEach(message -> got.add(new Sent(
                                message.position(), message.topic(), text(message.key()), text(message.value()))));
            }
            return got;
        } finally {
            reader.closeAsync();
        }
    }

    public Lag lag(String group) {
        GroupInfo info = cluster.await(weft.groups().describeAsync(group));
        return cluster.await(weft.groups().lagsAsync(List.of(info), false)).get(group);
    }

    /** Each key's last message, by position. */
    static List<Sent> compacted(List<Sent> messages) {
        Map<String, Sent> last = new HashMap<>();
        messages.forEach(message -> last.put(message.key, message));
        return last.values().stream()
                .sorted(Comparator.comparingLong(Sent::position))
                .toList();
    }

    public static List<Sent> live(List<Sent> messages) {
        return compacted(messages).stream()
                .filter(message -> !message.value.isEmpty())
                .toList();
    }

    Status.Archive archive() {
        return requireNonNull(cluster.status().archive());
    }

    public Status.Archive awaitArchive(String what, Predicate<Status.Archive> condition) {
        return requireNonNull(
                cluster.awaitStatus(what, report -> report.archive() != null && condition.test(report.archive()))
                        .archive());
    }

    private static String text(byte @Nullable [] bytes) {
        return bytes == null ? "" : new String(bytes, StandardCharsets.UTF_8);
    }
}
