package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.membership.ReturnGate;
import io.weft.testing.cluster.SimCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What the nodes of a simulated cluster would answer at {@code /ready}. */
final class Gates {
    private final FilledCluster filled;
    private final SimCluster cluster;
    private final Map<Integer, ReturnGate> gates = new HashMap<>();

    Gates(FilledCluster filled) {
        this.filled = filled;
        this.cluster = filled.cluster;
        running().forEach(this::watch);
        filled.run(2);
    }

    void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        filled.run(1);
        IntStream.of(nodes).forEach(this::watch);
    }

    List<Integer> ready() {
        return running().stream()
                .filter(node ->
                        gates.get(node).passes(cluster.await(cluster.node(node).health())))
                .toList();
    }

    /** As a rollout does, which knows only the nodes that run. */
    void awaitAll() {
        for (int i = 0; i < 1000 && !ready().equals(running()); i++) {
            cluster.world().run(ofMillis(100));
        }
        assertThat(ready()).isEqualTo(running());
    }

    private void watch(int node) {
        gates.put(node, cluster.node(node).watchReturns());
    }

    private List<Integer> running() {
        return cluster.ids().stream()
                .filter(node -> cluster.machine(node).isRunning())
                .toList();
    }
}
