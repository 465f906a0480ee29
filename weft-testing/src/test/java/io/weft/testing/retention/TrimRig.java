package io.weft.testing.retention;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three voters and three brokers with f = 1, and a plain record of what was published, to compare the index with. */
final class TrimRig {
    static final List<Integer> VOTERS = List.of(1, 2, 3);
    static final List<Integer> BROKERS = List.of(4, 5, 6);

    /** The last partition of each never gets a message, and {@code quiet} gets one in a hundred. */
    private final Map<String, Integer> partitions = new TreeMap<>(Map.of("busy", 5, "quiet", 3, "wide", 512));

    final SimCluster cluster;
    private final SplittableRandom random;
    private final List<Sent> log = new ArrayList<>();
    private Weft weft;
    private Publisher publisher;
    private int clients;

    private record Sent(CompletableFuture<Long> position, String topic, int partition) {}

    TrimRig(long seed) {
        random = new SplittableRandom(seed);
        cluster = new SimCluster(seed, 1).set("segment.bytes", "64KiB").set("disk.reserved.bytes", "4MiB");
        VOTERS.forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        BROKERS.forEach(id -> cluster.addNode("broker"));
    }

    TrimRig start() {
        cluster.start();
        reconnect();
        partitions.forEach((topic, count) -> cluster.await(weft.admin().topics().create(topic, count, Map.of())));
        return this;
    }

    /** A recovery ends the clients of the old history. */
    void reconnect() {
        weft = cluster.client("client" + clients++);
        publisher =
                cluster.await(weft.publisher().deliveryTimeout(ofSeconds(120)).openAsync());
    }

    Weft weft() {
        return weft;
    }

    void send(int messages, int bytes) {
        for (int i = 0; i < messages; i++) {
            send(random.nextInt(100) == 0 ? "quiet" : random.nextInt(4) == 0 ? "wide" : "busy", bytes);
        }
    }

    /** Creates nine topics of the greatest width, and sends to them at random. */
    void sendToWidest(int messages) {
        for (int i = 0; i < 9; i++) {
            partitions.put("widest-" + i, 4096);
            cluster.await(weft.admin().topics().create("widest-" + i, 4096, Map.of()));
        }
        random.ints(messages, 0, 9).boxed().toList().forEach(i -> send("widest-" + i, 10));
    }

    private void send(String topic, int bytes) {
        int partition = random.nextInt(partitions.get(topic) - 1);
        log.add(new Sent(publisher.publish(topic, partition, 0, null, List.of(), new byte[bytes]), topic, partition));
    }

    void publish(int messages, int bytes) {
        send(messages, bytes);
        cluster.await(publisher.flushAsync());
    }

    long trim(long position) {
        return cluster.await(weft.admin().trim(position));
    }

    void set(String key, String value) {
        cluster.await(weft.admin().changeSettings(Map.of(key, value)));
    }

    void run(long ms) {
        cluster.world().run(Duration.ofMillis(ms));
    }

    void awaitStart(long position) {
        cluster.awaitStatus("the log begins at " + position, report -> report.start() == position);
    }

    /** Also takes the space that brokers give up when they run short. */
    void fillDisks(long freeBytes) {
        cluster.awaitStatus("the disks are full", report -> {
            BROKERS.stream()
                    .map(id -> cluster.machine(id).disk())
                    .forEach(disk -> disk.setCapacity(disk.usedBytes() + freeBytes));
            return !report.ready();
        });
    }

    void loseBrokersDisks() {
        for (int id : BROKERS) {
            cluster.machine(id).kill();
            cluster.machine(id).disk().wipe();
        }
        BROKERS.forEach(cluster::start);
        cluster.awaitStatus("the loss is known", report -> report.waitingFor().contains("weft admin recover"));
    }

    void recover() {
        run(10_000);
        cluster.await(cluster.await(weft.admin().planRecovery(work -> {})).accept());
        cluster.awaitHealthy();
        reconnect();
    }

    /** Every partition's count and last position below the log's start are as the record has them, and offsets are consecutive. */
    void assertLossesAreExact() {
        cluster.await(publisher.flushAsync());
        partitions.forEach((topic, count) -> {
            Question question = new Question(
                    topic, IntStream.range(0, count).mapToObj(Lookup::start).toList());
            Answer answer = cluster.await(weft.log().placesAsync(AskPlaces.FRESH, List.of(question)))
                    .orElseThrow()
                    .get(0);
            long[] counts = new long[count];
            long[] ends = new long[count];
            for (Sent sent : log) {
                if (sent.topic.equals(topic) && sent.position.join() < answer.start()) {
                    counts[sent.partition]++;
                    ends[sent.partition] = sent.position.join() + 1;
                }
            }
            assertThat(answer.places().stream()
                            .mapToLong(Place::offsetAfterLast)
                            .toArray())
                    .as(topic)
                    .isEqualTo(counts);
            assertThat(answer.places().stream().mapToLong(Place::lastEnd).toArray())
                    .as(topic)
                    .isEqualTo(ends);
        });
        assertThat(cluster.await(weft.log().topicTotalsAsync()))
                .containsAllEntriesOf(log.stream().collect(Collectors.groupingBy(Sent::topic, Collectors.counting())));
    }
}
