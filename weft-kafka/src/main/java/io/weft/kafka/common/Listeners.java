package io.weft.kafka.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.client.Weft;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.front.Describe;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.Addresses;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.common.Node;

/**
 * The listeners that are up, which Kafka's clients take for brokers, and how partitions and groups are spread over them.
 * Two listeners may disagree for a moment. That costs time and never safety, which rests on fences in the cluster.
 */
public final class Listeners {
    private static final long REFRESH_NS = 200_000_000;

    private final Loop loop;
    private final Weft weft;
    private final int selfId;
    private volatile List<Node> nodes = List.of();

    public Listeners(Loop loop, Weft weft, int selfId) {
        this.loop = loop;
        this.weft = weft;
        this.selfId = selfId;
        loop.execute(this::refresh);
    }

    public int selfId() {
        return selfId;
    }

    /** By id, and the same object until they change. There are none until this node has heard from its cluster. */
    public List<Node> all() {
        return nodes;
    }

    /** Only batches without a producer id must go there. For all else this is advice, which spreads the load. */
    public static Node leader(List<Node> nodes, String topic, int partition) {
        return nodes.get(Math.floorMod((long) topic.hashCode() + partition, nodes.size()));
    }

    public boolean leads(String topic, int partition) {
        List<Node> now = nodes;
        return !now.isEmpty() && leader(now, topic, partition).id() == selfId;
    }

    /** Chosen by rendezvous hashing, so a group moves only when its own listener goes, or a better one comes. */
    public Node coordinator(String group) {
        return nodes.stream()
                .max(Comparator.comparingInt(node -> Routing.ofKey((node.id() + " " + group).getBytes(UTF_8))))
                .orElse(Node.noNode());
    }

    public boolean coordinates(String group) {
        return coordinator(group).id() == selfId;
    }

    private void refresh() {
        weft.describeAsync().whenComplete((topology, thrown) -> {
            loop.schedule(REFRESH_NS, this::refresh);
            if (thrown == null) {
                List<Node> now = topology.servers().stream()
                        .filter(server -> !server.kafkaAddress().isEmpty())
                        .map(Listeners::node)
                        .toList();
                nodes = now.equals(nodes) ? nodes : now;
            }
        });
    }

    private static Node node(Describe.Server server) {
        InetSocketAddress address = Addresses.parse(server.kafkaAddress());
        return new Node(server.id(), address.getHostString(), address.getPort());
    }
}
