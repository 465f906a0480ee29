package io.weft.testing.root;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.check.Verdict;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.Traffic;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Whole clusters of production nodes at several sizes, with the same load on each node and a shard for every 25 nodes.
 * It prints the busiest node's traffic for each service. {@code -Dweft.sizes=50,200,1000} runs the large ones.
 * For their waits add {@code -Dweft.cache=16MiB}: a burst overflows the tiny index cache, and waits for the archive.
 */
class ScaleTest {
    private static final List<Integer> SIZES = Stream.of(
                    System.getProperty("weft.sizes", "25,50").split(","))
            .map(Integer::valueOf)
            .toList();
    private static final int NODES_FOR_EACH_SHARD = 25;
    private static final int NODES_IN_EACH_RACK = 25;
    private static final int BATCHES_PER_S_FOR_EACH_NODE = 20;

    private record Load(long frames, long bytes, long connections) {}

    /** No two voters share a rack, unless there are fewer racks than voters. */
    private static int rack(int node, int size) {
        return node % Math.max(5, size / NODES_IN_EACH_RACK);
    }

    private static SimCluster formed(int size) {
        SimCluster cluster = new SimCluster(1, 2)
                .set("shards", String.valueOf(size / NODES_FOR_EACH_SHARD))
                .set("segment.bytes", "1MiB")
                .set("index.cache.bytes", System.getProperty("weft.cache", "32KiB"));
        while (cluster.ids().size() < size) {
            cluster.addNode("broker,sequencer");
        }
        cluster.ids().forEach(node -> cluster.set(node, "rack", "rack" + rack(node, size)));
        return cluster.start();
    }

    @Test
    void noNodesTrafficGrowsFasterThanTheShardsAndALostRackBreaksNoPromise() {
        Map<Integer, Map<Service, Load>> busiest = new TreeMap<>();
        for (int size : SIZES) {
            SimCluster cluster = formed(size);
            System.out.println(size + " nodes formed in " + cluster.world().nowNs() / 1_000_000 + " ms (simulated)");
            SimLoad load = new SimLoad(cluster, 2 * size, BATCHES_PER_S_FOR_EACH_NODE * size, ofSeconds(30));
            cluster.world().run(ofSeconds(4));
            busiest.put(size, busiestInOneSecond(cluster));
            busiest.get(size).forEach((service, most) -> System.out.println(size + " nodes, " + service + ": " + most));
            loseTheLeadersRack(cluster, load);
        }

        int least = SIZES.get(0);
        busiest.forEach((size, loads) -> loads.forEach((service, most) -> {
            Load base = busiest.get(least).get(service);
            // Half as much again allows for chance in which node is the busiest.
            double growth = 1.5 * size / least;
            assertThat((double) most.frames).as("frames, " + service).isLessThanOrEqualTo(growth * base.frames);
            assertThat((double) most.bytes).as("bytes, " + service).isLessThanOrEqualTo(growth * base.bytes);
            assertThat((double) most.connections)
                    .as("connections, " + service)
                    .isLessThanOrEqualTo(growth * base.connections);
        }));
    }

    private static void loseTheLeadersRack(SimCluster cluster, SimLoad load) {
        int size = cluster.ids().size();
        int leader = cluster.status().rootLeader();
        List<Integer> lost = cluster.ids().stream()
                .filter(node -> rack(node, size) == rack(leader, size))
                .toList();
        load.takeLongestWait();

        lost.forEach(node -> cluster.machine(node).cutPower());
        cluster.world().run(ofSeconds(3));

        System.out.println(size + " nodes, " + lost.size() + " lost with the leader: longest wait "
                + load.takeLongestWait().toMillis() + " ms");
        Verdict verdict = load.finish();
        System.out.println(size + " nodes: " + verdict);
        assertThat(verdict.acknowledged()).isEqualTo(cluster.status().end());
    }

    private static Map<Service, Load> busiestInOneSecond(SimCluster cluster) {
        List<Map<Service, Load>> before =
                cluster.machines().stream().map(ScaleTest::total).toList();
        cluster.world().run(ofSeconds(1));
        List<Map<Service, Load>> after =
                cluster.machines().stream().map(ScaleTest::total).toList();
        Map<Service, Load> busiest = new EnumMap<>(Service.class);
        for (int i = 0; i < after.size(); i++) {
            for (Service service : Service.values()) {
                Load from = before.get(i).get(service);
                Load to = after.get(i).get(service);
                busiest.merge(
                        service,
                        new Load(to.frames - from.frames, to.bytes - from.bytes, to.connections),
                        (one, other) -> new Load(
                                Math.max(one.frames, other.frames),
                                Math.max(one.bytes, other.bytes),
                                Math.max(one.connections, other.connections)));
            }
        }
        return busiest;
    }

    private static Map<Service, Load> total(SimMachine machine) {
        Traffic traffic = machine.traffic();
        Map<Service, Load> total = new EnumMap<>(Service.class);
        for (Service service : Service.values()) {
            total.put(
                    service,
                    new Load(
                            traffic.frames(service),
                            traffic.bytesSent(service) + traffic.bytesReceived(service),
                            traffic.connections(service)));
        }
        return total;
    }
}
