package io.weft.testing.standby;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.StandbyAdmin;
import io.weft.client.Weft;
import io.weft.core.standby.CutWatch;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimFetching;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Two simulated clusters 80 ms apart. Every cut that a voter loads is compared with its primary's state. */
final class Sites {
    final SimCluster east;
    final SimCluster west;
    final SimWorld world;
    final CutWatch cuts = new CutWatch();

    /** Of the answers to fetches, from one site to the other. */
    long fetchedAcross;

    private int clients;
    private Duration oneWayDelay = ofMillis(40);
    private Predicate<SimNetwork.Frame> dropped = frame -> false;

    /** Nothing runs yet. The east is the primary. */
    Sites(SimCluster primary, int standbyFaults) {
        east = primary;
        west = east.standby("w", standbyFaults);
        world = east.world();
        Stream.of(east, west).forEach(cluster -> cluster.onEachRoot(root -> root.inspect(cuts::watch)));
        world.network().intercept(frame -> {
            if (dropped.test(frame)) {
                return SimNetwork.Verdict.DROP;
            } else if (isWest(frame.from()) == isWest(frame.to())) {
                return SimNetwork.Verdict.DELIVER;
            }
            fetchedAcross += frame.type() == FrameType.BYTES ? frame.body().readableBytes() : 0;
            return SimNetwork.Verdict.delay(oneWayDelay);
        });
    }

    Sites(long seed) {
        this(new SimCluster(seed, 1), 1);
    }

    Sites start() {
        east.start();
        west.start();
        return this;
    }

    private static boolean isWest(SimMachine machine) {
        return machine.address().startsWith("w");
    }

    /** A new one, at that cluster's site and with only its addresses. */
    Weft client(SimCluster cluster) {
        Loop loop = cluster.clientMachine((cluster == west ? "w-app" : "app") + clients++)
                .newLoop();
        return Internals.on(List.of(loop), cluster.addresses());
    }

    void dropIf(Predicate<SimNetwork.Frame> test) {
        dropped = test;
    }

    void setOneWayDelay(Duration delay) {
        oneWayDelay = delay;
    }

    void separate() {
        world.network().partition(east.machines(), west.machines());
    }

    /** Runs until a standby has a cut from after this call. */
    void awaitCaughtUp(SimCluster standby) {
        long sinceNs = world.nowNs();
        standby.awaitStatus(
                "the standby has caught up",
                report -> report.pairing() != null
                        && report.pairing().behindMs() >= 0
                        && report.pairing().behindMs() < (world.nowNs() - sinceNs) / 1_000_000);
    }

    void switchTo(SimCluster standby) {
        Pairing now = standby.await(client(standby).admin().standby().switchOver(ofSeconds(20), waiting -> {}));
        assertThat(now.role()).isEqualTo(Role.PRIMARY);
    }

    /** Promotes a cluster, and runs until it takes publishes. */
    void promote(SimCluster standby) {
        standby.await(client(standby).admin().standby().promote());
        standby.awaitHealthy();
    }

    /** A new one, with only that cluster's addresses. */
    Publisher publisher(SimCluster cluster) {
        return cluster.await(client(cluster).publisher().openAsync());
    }

    /** The messages that an old primary would drop, by position. */
    SortedMap<Long, String> readTail(SimCluster old) {
        StandbyAdmin admin = client(old).admin().standby();
        SortedMap<Long, String> tail = new TreeMap<>();
        for (ReaderBuilder builder : old.await(admin.planFailback(true).thenCompose(admin::tail))) {
            Reader reader = old.await(builder.openAsync());
            for (int polls = 0; !reader.isFinished(); polls++) {
                assertThat(polls)
                        .as("polls of the tail, at %d", reader.position())
                        .isLessThan(6000);
                reader.poll(Duration.ZERO)
                        .forEach(message -> assertThat(tail.put(message.position(), textOf(message)))
                                .isNull());
                world.run(ofMillis(10));
            }
            reader.closeAsync();
        }
        return tail;
    }

    private static String textOf(Message message) {
        return message.topic() + " " + new String(message.value(), ISO_8859_1);
    }

    void awaitRole(SimCluster cluster, Role role) {
        cluster.awaitStatus(
                "its role is " + role,
                report -> report.pairing() != null && report.pairing().role() == role);
    }

    /** Every message that a cluster serves, by position. */
    SortedMap<Long, String> readAll(SimCluster cluster) {
        Status.Report report = cluster.status();
        return readTo(
                report.end(),
                cluster.await(client(cluster).reader().from(report.start()).openAsync()));
    }

    SortedMap<Long, String> readFrom(SimCluster cluster, long start) {
        return readTo(
                cluster.status().end(),
                cluster.await(client(cluster).reader().from(start).openAsync()));
    }

    SortedMap<Long, String> readTo(long end, Reader reader) {
        SortedMap<Long, String> read = new TreeMap<>();
        for (int polls = 0; !reader.isActive() || reader.position() < end; polls++) {
            assertThat(polls)
                    .as("polls at %d, on the way to %d", reader.position(), end)
                    .isLessThan(6000);
            reader.poll(Duration.ZERO).stream()
                    .filter(message -> message.position() < end)
                    .forEach(message -> read.put(message.position(), textOf(message)));
            world.run(ofMillis(10));
        }
        reader.closeAsync();
        return read;
    }

    /** Of the one partition that has the topic's records, as Kafka's consumers get them. */
    static List<SimFetching.Seen> offsets(SimCluster cluster, String topic) {
        SimFetching.Connection connection =
                new SimFetching(cluster, 1).expectGaps().connect();
        TopicPartition partition = new TopicPartition(topic, 0);
        List<SimFetching.Seen> seen = new ArrayList<>();
        for (int empty = 0; empty < 10; ) {
            long offset = seen.isEmpty() ? 0 : seen.get(seen.size() - 1).offset() + 1;
            List<SimFetching.Seen> next = cluster.await(connection.fetch(Map.of(partition, offset), 64 << 10, 100))
                    .get(0)
                    .records();
            empty = seen.addAll(next) ? 0 : empty + 1;
        }
        return seen;
    }

    /** Publishes small messages whose values are numbered from {@code first}, and returns the last one's position. */
    long publish(Publisher publisher, String topic, int first, int count) {
        CompletableFuture<Long> last = null;
        for (int i = first; i < first + count; i++) {
            last = publisher.publish(
                    topic, "key".getBytes(UTF_8), String.valueOf(i).getBytes(UTF_8));
        }
        return east.await(last);
    }
}
