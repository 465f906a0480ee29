package io.weft.kafka.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.client.Weft;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.front.Describe;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.Addresses;
import io.weft.protocol.time.Times;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;

/**
 * The listeners that are up, which Kafka's clients take for brokers, and how partitions and groups are spread over them.
 * Two listeners may disagree for a moment. That costs time and never safety, which rests on fences in the cluster.
 */
public final class Listeners {
    /** How much sooner a client may hear of a change than a listener that was up throughout. */
    private static final long SKEW_NS = 2_000_000_000;

    /** Twice the age at which kafkajs, by default, asks for metadata before a send. */
    private static final long STALE_METADATA_NS = TimeUnit.MINUTES.toNanos(10);

    /** A turn of the ring divided by the golden ratio. Its multiples are spread evenly, however many there are. */
    private static final int GOLDEN_STEP = 0x9E3779B9;

    /** Beyond this many earlier lists of listeners, the earliest is forgotten. */
    private static final int MAX_EARLIER = 64;

    private final Loop loop;
    private final Weft weft;
    private final int selfId;
    private final DisconnectedOnce disconnectedOnce = new DisconnectedOnce();
    private final Map<Integer, Move> lastMoves = new ConcurrentHashMap<>();
    private final ArrayDeque<Earlier> earlier = new ArrayDeque<>();
    private final Set<Runnable> onPassedOver = ConcurrentHashMap.newKeySet();
    private volatile List<Node> nodes = List.of();
    private volatile OptionalLong tookOverNs = OptionalLong.empty();
    private long version;
    private long changedVersion;
    private long changedNs;

    /** A listener has lost partitions, at a time by {@link System#nanoTime}. */
    private record Move(Node from, long atNs) {}

    private record Earlier(List<Node> nodes, long untilNs) {}

    public Listeners(Loop loop, Weft weft, int selfId) {
        this.loop = loop;
        this.weft = weft;
        this.selfId = selfId;
        loop.execute(this::refresh);
    }

    public int selfId() {
        return selfId;
    }

    /** By id, and the same object until any partition or group moves. There are none until this node has heard from its cluster. */
    public List<Node> all() {
        return nodes;
    }

    /**
     * Only batches without a producer id must go there. For all else this is advice, which spreads the load.
     *
     * <p>A topic's first {@code spaced} partitions lie evenly on a ring, later ones fall between them, and each goes to the nearest listener. So one moves only when its own
     * listener goes, or a nearer one comes.
     */
    public Node leader(List<Node> among, String topic, int partition, int spaced) {
        int place = topic.hashCode() * GOLDEN_STEP
                + (partition < spaced ? (int) (((long) partition << Integer.SIZE) / spaced) : partition * GOLDEN_STEP);
        return Collections.min(
                among, Comparator.comparingLong(node -> Math.abs((long) (node.id() * GOLDEN_STEP - place))));
    }

    public boolean leads(String topic, int partition, int spaced) {
        List<Node> now = nodes;
        return !now.isEmpty() && leader(now, topic, partition, spaced).id() == selfId;
    }

    /** Whether clients are sent to others only, as when this node drains. */
    public boolean isPassedOver() {
        List<Node> now = nodes;
        return !now.isEmpty() && !hasSelf(now);
    }

    /** From any thread. Runs a task on the loop soon after this listener has come to be passed over, until the returned one is run. */
    public Runnable whenPassedOver(Runnable task) {
        onPassedOver.add(task);
        return () -> onPassedOver.remove(task);
    }

    /** Those that have gone since a time, or may have lost partitions to one that came. */
    public List<Node> formerLeadersSince(long sinceNs) {
        return lastMoves.values().stream()
                .filter(move -> move.atNs - sinceNs > 0)
                .map(Move::from)
                .toList();
    }

    /** Whether this is the first listener, which leads every partition for {@link KafkaJs}. */
    public boolean isHome() {
        List<Node> now = nodes;
        return !now.isEmpty() && now.get(0).id() == selfId;
    }

    /** Whether it is the home in the place of node 1. */
    public boolean isStandIn() {
        return isHome() && selfId != KafkaJs.LEADER_ID;
    }

    /** Whether kafkajs may still know another home. */
    public boolean hasJustBecomeHome() {
        return isHome() && tookOverNs.isPresent() && loop.nowNs() - tookOverNs.getAsLong() < STALE_METADATA_NS;
    }

    public DisconnectedOnce disconnectedOnce() {
        return disconnectedOnce;
    }

    /** Not node 1 if there is another, since kafkajs may still know a stand-in by that id, and would look for no other. */
    public Node coordinator(String group) {
        return coordinator(nodes, group);
    }

    private static Node coordinator(List<Node> among, String group) {
        boolean spared = among.size() > 1 && among.get(0).id() == KafkaJs.LEADER_ID;
        return chosen(spared ? among.subList(1, among.size()) : among, group);
    }

    /** By rendezvous hashing, so a name moves only when its own listener goes, or a better one comes. */
    private static Node chosen(List<Node> among, String name) {
        return among.stream()
                .max(Comparator.comparingInt(node -> Routing.ofKey((node.id() + " " + name).getBytes(UTF_8))))
                .orElse(Node.noNode());
    }

    public boolean coordinates(String group) {
        return coordinator(group).id() == selfId;
    }

    /** On the loop. Whether another listener has coordinated a group since a time, by {@link System#nanoTime}. */
    public boolean wasElsewhereSince(String group, long sinceNs) {
        return earlier.stream()
                .anyMatch(then -> then.untilNs - sinceNs > 0
                        && coordinator(then.nodes, group).id() != selfId);
    }

    /** On the loop. The version of the cluster's view that this listener knows. */
    public long version() {
        return version;
    }

    /**
     * On the loop. A time, by {@link System#nanoTime}, by which another listener had stopped acting on a version: when the
     * listeners last changed, if that came after it, and otherwise now.
     */
    public long outdatedByNs(long otherVersion) {
        return changedVersion > otherVersion ? changedNs : System.nanoTime();
    }

    private void refresh() {
        weft.describeAsync().whenComplete((topology, thrown) -> {
            loop.schedule(Times.POLL_NS, this::refresh);
            if (thrown == null) {
                List<Node> now = topology.servers().stream()
                        .filter(server -> !server.kafkaAddress().isEmpty())
                        .map(Listeners::node)
                        .toList();
                version = topology.version();
                if (!now.equals(nodes)) {
                    changedVersion = version;
                    changedNs = System.nanoTime() - (hasSelf(now) && hasSelf(nodes) ? SKEW_NS : 0);
                    if (!isHome() && (now.size() > 1 || !nodes.isEmpty())) {
                        tookOverNs = OptionalLong.of(loop.nowNs());
                    }
                    noteMoves(now);
                    boolean wasPassedOver = isPassedOver();
                    boolean hasServed = !nodes.isEmpty();
                    nodes = now;
                    if (hasServed && !wasPassedOver && isPassedOver()) {
                        loop.schedule(SKEW_NS, this::tellIfPassedOver);
                    }
                }
                if (!isHome()) {
                    disconnectedOnce.clear();
                }
            }
        });
    }

    /** By now the other listeners know too, and busy producers have asked who leads. */
    private void tellIfPassedOver() {
        if (isPassedOver()) {
            onPassedOver.forEach(Runnable::run);
        }
    }

    private void noteMoves(List<Node> now) {
        if (!nodes.isEmpty()) {
            earlier.add(new Earlier(nodes, System.nanoTime()));
        }
        if (earlier.size() > MAX_EARLIER) {
            earlier.remove();
        }
        boolean oneCame = !nodes.containsAll(now);
        nodes.stream()
                .filter(node -> oneCame || !now.contains(node))
                .forEach(node -> lastMoves.put(node.id(), new Move(node, System.nanoTime())));
    }

    private boolean hasSelf(List<Node> among) {
        return among.stream().anyMatch(node -> node.id() == selfId);
    }

    private static Node node(Describe.Server server) {
        InetSocketAddress address = Addresses.parse(server.kafkaAddress());
        return new Node(server.id(), address.getHostString(), address.getPort());
    }
}
