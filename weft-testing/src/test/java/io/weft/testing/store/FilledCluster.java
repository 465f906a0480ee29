package io.weft.testing.store;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.front.ListUnfitBrokers;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A running cluster that a test fills with messages, and whose brokers' files it then looks at. */
final class FilledCluster {
    static final int MESSAGE_BYTES = 4096;

    final SimCluster cluster;
    final Weft weft;
    private long published;

    FilledCluster(SimCluster described) {
        this.cluster = described.start();
        this.weft = cluster.client("app");
    }

    /** Uses several publishers, so that several brokers write. */
    FilledCluster publish(int messages) {
        for (int left = messages; left > 0; left -= 20) {
            Publisher publisher = cluster.await(weft.publisher().openAsync());
            for (int i = 0; i < Math.min(left, 20); i++) {
                published = cluster.await(publisher.publish("t", new byte[MESSAGE_BYTES])) + 1;
            }
        }
        return this;
    }

    /** Runs until idle segments have closed, and the cluster is whole. */
    FilledCluster settle() {
        run(12);
        cluster.awaitHealthy();
        return this;
    }

    void run(int seconds) {
        cluster.world().run(ofSeconds(seconds));
    }

    boolean takesAPublish() {
        return cluster.await(weft.publisher()
                .deliveryTimeout(ofSeconds(5))
                .openAsync()
                .thenCompose(publisher -> publisher.publish("t", new byte[1]))
                .handle((position, lost) -> lost == null));
    }

    /** Reads every message that {@link #publish} has sent, with a client that has cached nothing. */
    void readAll() {
        Reader reader = cluster.await(cluster.client("reader" + cluster.world().nowNs())
                .reader()
                .from(0)
                .openAsync());
        long[] read = {0};
        cluster.world().runUntil("all is read", ofSeconds(30), () -> {
            read[0] += reader.poll(ZERO).size();
            return read[0] >= published;
        });
        assertThat(cluster.status().start()).isZero();
    }

    /** As node 5 lists them. */
    UnfitBrokers unfitBrokers() {
        return cluster.ask(5, new ListUnfitBrokers());
    }

    SimDisk disk(int node) {
        return cluster.machine(node).disk();
    }

    List<String> files(int node, String suffix) {
        return disk(node).paths().stream()
                .filter(path -> path.startsWith("data/segments/") && path.endsWith(suffix))
                .toList();
    }

    /** The nodes that have each closed segment's file, by the name that it gets once it has left the log. */
    Map<String, List<Integer>> holders() {
        Map<String, List<Integer>> holders = new TreeMap<>();
        for (int node : cluster.ids()) {
            files(node, "").stream()
                    .map(path -> path.replaceFirst("\\.\\d+\\.part$", ".segment"))
                    .filter(path -> path.endsWith(".segment"))
                    .forEach(path -> holders.computeIfAbsent(path, key -> new ArrayList<>())
                            .add(node));
        }
        return holders;
    }

    void destroy(int node) {
        cluster.machine(node).cutPower();
        disk(node).wipe();
    }

    /** Three nodes that only vote and order, and so many that only store. The first broker is node 4. */
    static SimCluster withBrokers(int brokers) {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.ids().forEach(node -> cluster.set(node, "roles", "root,sequencer"));
        for (int i = 0; i < brokers; i++) {
            cluster.addNode("broker");
        }
        return cluster;
    }
}
