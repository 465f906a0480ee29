package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimNetwork.Verdict;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One node's links to some others fail for good, and publishing must resume. The seed chooses the direction and the layout, and
 * {@code -Dweft.seeds=9} runs them all. Times are simulated.
 */
class BrokenLinksTest {
    private static final int PACKET_BYTES = 1400;
    private static final int THIN_BYTES_PER_S = 2_000;

    enum Fault {
        CUT,
        THIN,
        SMALL_PACKETS
    }

    /** Nodes that have the roles which the voters lack are added: two sequencers, three brokers. */
    enum Layout {
        APART("root"),
        BROKERS_APART("root,sequencer"),
        TOGETHER("root,sequencer,broker");

        private final String voters;

        Layout(String voters) {
            this.voters = voters;
        }
    }

    enum End {
        LEADER,
        FOLLOWERS,
        VOTERS,
        OWNERS,
        BROKERS,
        CLIENTS
    }

    /** From the first node of one kind to so many of another. */
    enum Link {
        LEADER_TO_A_FOLLOWER(End.LEADER, End.FOLLOWERS, 1),
        LEADER_TO_FOLLOWERS(End.LEADER, End.FOLLOWERS, 2),
        LEADER_TO_AN_OWNER(End.LEADER, End.OWNERS, 1),
        LEADER_TO_OWNERS(End.LEADER, End.OWNERS, 2),
        LEADER_TO_A_BROKER(End.LEADER, End.BROKERS, 1),
        LEADER_TO_BROKERS(End.LEADER, End.BROKERS, 3),
        OWNER_TO_VOTERS(End.OWNERS, End.VOTERS, 3),
        OWNER_TO_A_BROKER(End.OWNERS, End.BROKERS, 1),
        OWNER_TO_BROKERS(End.OWNERS, End.BROKERS, 3),
        BROKER_TO_VOTERS(End.BROKERS, End.VOTERS, 3),
        BROKER_TO_OWNERS(End.BROKERS, End.OWNERS, 3),
        BROKER_TO_A_BROKER(End.BROKERS, End.BROKERS, 1),
        BROKER_TO_BROKERS(End.BROKERS, End.BROKERS, 2),
        BROKER_TO_CLIENTS(End.BROKERS, End.CLIENTS, 1);

        private final End from;
        private final End to;
        private final int count;

        Link(End from, End to, int count) {
            this.from = from;
            this.to = to;
            this.count = count;
        }
    }

    private record Way(SimMachine from, SimMachine to) {}

    /** The ways that fail, and when a thin one has carried all that it was given. */
    private final Map<Way, Long> freeAtNs = new HashMap<>();

    private SimCluster cluster;
    private SimWorld world;
    private List<Publisher> publishers;

    static List<Arguments> cases() {
        List<Arguments> cases = new ArrayList<>();
        for (Link link : Link.values()) {
            for (Fault fault : Fault.values()) {
                for (int round = 0; round < Integer.getInteger("weft.seeds", 1); round++) {
                    cases.add(Arguments.of(link, fault, round + link.ordinal() + 4 * fault.ordinal()));
                }
            }
        }
        return cases;
    }

    /** The leader's beats get through on each new connection, and its entries never. To one follower, even the beats may not. */
    static Stream<Arguments> strandedLeaders() {
        return Stream.of(
                Arguments.of(Link.LEADER_TO_FOLLOWERS, Fault.SMALL_PACKETS, 10),
                Arguments.of(Link.OWNER_TO_BROKERS, Fault.SMALL_PACKETS, 23));
    }

    @ParameterizedTest
    @MethodSource({"cases", "strandedLeaders"})
    void publishingResumes(Link link, Fault fault, int seed) {
        Layout layout = Layout.values()[seed % 3];
        Weft weft = start(layout, seed);
        Status.Report report = cluster.status();
        SimMachine victim = machines(link.from, report).findFirst().orElseThrow();
        int direction = seed / 3 % 3;
        machines(link.to, report)
                .filter(other -> other != victim)
                .limit(link.count)
                .flatMap(other -> Stream.of(new Way(victim, other), new Way(other, victim)))
                .filter(way -> direction == 0 || (way.from == victim) == (direction == 1))
                .forEach(way -> fail(way, fault));

        List<CompletableFuture<Long>> sent = publishFor(ofSeconds(8));
        CompletableFuture<Publisher> opened = weft.publisher().openAsync();
        world.run(ofSeconds(3));

        assertThat(sent.stream()
                        .filter(position -> !position.isDone() || position.isCompletedExceptionally())
                        .count())
                .as(
                        "unacknowledged, of %d: %s %s %d, %s, direction %d",
                        sent.size(), link, fault, seed, layout, direction)
                .isZero();
        cluster.await(cluster.await(opened).publish("t", new byte[2000]));
    }

    private Weft start(Layout layout, int seed) {
        cluster = new SimCluster(seed, 1).set("segment.bytes", "1MiB");
        world = cluster.world();
        cluster.ids().forEach(id -> cluster.set(id, "roles", layout.voters));
        Stream.of("sequencer", "sequencer", "broker", "broker", "broker")
                .filter(role -> !layout.voters.contains(role))
                .forEach(cluster::addNode);
        Weft weft = cluster.start().client("app");
        publishers = Stream.generate(() -> cluster.await(weft.publisher().openAsync()))
                .limit(64)
                .toList();
        publishFor(ofSeconds(1));
        return weft;
    }

    private Stream<SimMachine> machines(End end, Status.Report report) {
        Stream<Integer> ids = switch (end) {
            case LEADER -> Stream.of(report.rootLeader());
            case FOLLOWERS -> withRole("root", report).filter(id -> id != report.rootLeader());
            case VOTERS -> withRole("root", report);
            case OWNERS ->
                Stream.concat(report.shards().stream().map(Status.Shard::node), withRole("sequencer", report));
            case BROKERS -> withRole("broker", report);
            case CLIENTS -> Stream.empty();
        };
        return end == End.CLIENTS
                ? Stream.of(cluster.clientMachine("app"))
                : ids.distinct().map(cluster::machine);
    }

    private static Stream<Integer> withRole(String role, Status.Report report) {
        return report.nodes().stream()
                .filter(node -> node.roles().contains(role))
                .map(Status.Node::id);
    }

    private void fail(Way way, Fault fault) {
        if (fault == Fault.CUT) {
            world.network().cut(way.from, way.to);
        } else {
            freeAtNs.put(way, 0L);
            world.network().intercept(frame -> judge(frame, fault));
        }
    }

    private Verdict judge(Frame frame, Fault fault) {
        Way way = new Way(frame.from(), frame.to());
        int bytes = frame.body().readableBytes();
        if (!freeAtNs.containsKey(way)) {
            return Verdict.DELIVER;
        } else if (fault == Fault.SMALL_PACKETS) {
            return bytes > PACKET_BYTES ? Verdict.delay(Duration.ofHours(1)) : Verdict.DELIVER;
        }
        freeAtNs.put(way, Math.max(freeAtNs.get(way), world.nowNs()) + bytes * 1_000_000_000L / THIN_BYTES_PER_S);
        return Verdict.delay(Duration.ofNanos(freeAtNs.get(way) - world.nowNs()));
    }

    /** In bursts, so that the frames of descriptors and slices are large too. */
    private List<CompletableFuture<Long>> publishFor(Duration time) {
        List<CompletableFuture<Long>> sent = new ArrayList<>();
        for (long ms = 0; ms < time.toMillis(); ms += 200) {
            publishers.forEach(publisher -> sent.add(publisher.publish("t", new byte[1500])));
            world.run(ofMillis(200));
        }
        return sent;
    }
}
