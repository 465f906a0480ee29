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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whole clusters of production nodes at several sizes, with the same load on each node and a shard for every 25 nodes.
 * It prints the busiest node's traffic for each service. {@code -Dweft.sizes=50,200,1000 -Dweft.seeds=1} runs the large ones.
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

    /** One run is too few: where its readers land decides whether the busiest node feeds three others with epochs, or eight. */
    private static final int SEEDS = Integer.getInteger("weft.seeds", 3);

    /** One second is too short: with gathered shards, the root gets only a handful of requests in it. */
    private static final int WINDOW_S = 5;

    private record Load(long frames, long bytes, long connections) {
        Load plus(Load other) {
            return new Load(frames + other.frames, bytes + other.bytes, connections + other.connections);
        }

        Load max(Load other) {
            return new Load(
                    Math.max(frames, other.frames),
                    Math.max(bytes, other.bytes),
                    Math.max(connections, other.connections));
        }

        /** Turns the sum of all runs into one second of one run. */
        Load mean() {
            return new Load(frames / SEEDS / WINDOW_S, bytes / SEEDS / WINDOW_S, connections / SEEDS);
        }
    }

    /** No two voters share a rack, unless there are fewer racks than voters. */
    private static int rack(int node, int size) {
        return node % Math.max(5, size / NODES_IN_EACH_RACK);
    }

    private static SimCluster unstarted(int size, int seed) {
        SimCluster cluster = new SimCluster(seed, 2)
                .set("shards", String.valueOf(size / NODES_FOR_EACH_SHARD))
                .set("segment.bytes", "1MiB")
                .set("index.cache.bytes", System.getProperty("weft.cache", "32KiB"));
        while (cluster.ids().size() < size) {
            cluster.addNode("broker,sequencer");
        }
        cluster.ids().forEach(node -> cluster.set(node, "rack", "rack" + rack(node, size)));
        return cluster;
    }

    private static SimLoad warmLoad(SimCluster cluster) {
        int size = cluster.ids().size();
        SimLoad load = new SimLoad(cluster, 2 * size, BATCHES_PER_S_FOR_EACH_NODE * size, ofSeconds(30));
        cluster.world().run(ofSeconds(4));
        return load;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noNodesTrafficGrowsFasterThanTheShards(boolean gathered) {
        Map<Integer, Map<Service, Load>> busiest = new TreeMap<>();
        Map<Integer, Map<Service, Load>> bursts = new TreeMap<>();
        for (int size : SIZES) {
            Map<Service, Load> sums = busiest.computeIfAbsent(size, unused -> new EnumMap<>(Service.class));
            for (int seed = 1; seed <= SEEDS; seed++) {
                SimCluster cluster = unstarted(size, seed);
                if (!gathered) {
                    cluster.set("shard.gather.batches", "0");
                }
                warmLoad(cluster.start());
                Map<Service, Load> burst = bursts.computeIfAbsent(size, unused -> new EnumMap<>(Service.class));
                busiestInWindow(cluster, burst).forEach((service, most) -> sums.merge(service, most, Load::plus));
            }
            sums.forEach((service, sum) -> System.out.println(
                    size + (gathered ? " nodes, gathered, " : " nodes, ") + service + ": " + sum.mean()));
        }

        assertGrowsWithTheSize(busiest);
        assertGrowsWithTheSize(bursts);
    }

    private static void assertGrowsWithTheSize(Map<Integer, Map<Service, Load>> busiest) {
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

    @ParameterizedTest
    @FieldSource("SIZES")
    void aLostRackBreaksNoPromise(int size) {
        SimCluster cluster = unstarted(size, 1).start();
        System.out.println(size + " nodes formed in " + cluster.world().nowNs() / 1_000_000 + " ms (simulated)");
        SimLoad load = warmLoad(cluster);
        cluster.world().run(ofSeconds(1));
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

    /** Also raises {@code burst} to the most that any node has had in one second. */
    private static Map<Service, Load> busiestInWindow(SimCluster cluster, Map<Service, Load> burst) {
        List<Map<Service, Load>> first = totals(cluster);
        for (int second = 0; second < WINDOW_S; second++) {
            List<Map<Service, Load>> before = totals(cluster);
            cluster.world().run(ofSeconds(1));
            busiest(before, totals(cluster)).forEach((service, most) -> burst.merge(service, most, Load::max));
        }
        return busiest(first, totals(cluster));
    }

    private static List<Map<Service, Load>> totals(SimCluster cluster) {
        return cluster.machines().stream().map(ScaleTest::total).toList();
    }

    private static Map<Service, Load> busiest(List<Map<Service, Load>> before, List<Map<Service, Load>> after) {
        Map<Service, Load> busiest = new EnumMap<>(Service.class);
        for (int i = 0; i < after.size(); i++) {
            for (Service service : Service.values()) {
                Load from = before.get(i).get(service);
                Load to = after.get(i).get(service);
                busiest.merge(
                        service, new Load(to.frames - from.frames, to.bytes - from.bytes, to.connections), Load::max);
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
