package io.weft.testing.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import io.weft.client.Publisher;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes of one cluster id, whose files gave `weft init` different seeds. */
class DifferentSeedsTest {
    private static SimCluster fiveNodes() {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.addNode("broker,sequencer,root");
        cluster.addNode("broker,sequencer,root");
        return cluster;
    }

    private static String seeds(int... nodes) {
        return IntStream.of(nodes).mapToObj(node -> "n" + node + ":7400").collect(Collectors.joining(","));
    }

    /** Nodes 2 and 3 are a majority of their three seats, and the others of their five. */
    private static SimCluster withTwoStaleFiles() {
        SimCluster cluster = fiveNodes();
        List.of(1, 4, 5).forEach(node -> cluster.set(node, "seeds", seeds(1, 2, 3, 4, 5)));
        cluster.init();
        List.of(1, 2, 3).forEach(cluster::start);
        cluster.world().run(ofSeconds(1));
        List.of(4, 5).forEach(cluster::start);
        return cluster;
    }

    /** The positions that one message gets at each of some nodes. */
    private static List<Long> publishAt(SimCluster cluster, Integer... nodes) {
        List<CompletableFuture<Long>> positions = List.of(nodes).stream()
                .map(node -> Internals.on(
                                List.of(cluster.clientMachine("at" + node).newLoop()), List.of(seeds(node)))
                        .publisher()
                        .openAsync()
                        .thenCompose((Publisher publisher) -> publisher.publish("t", new byte[1])))
                .toList();
        cluster.world().run(ofSeconds(15));
        return positions.stream()
                .filter(position -> position.isDone() && !position.isCompletedExceptionally())
                .map(CompletableFuture::join)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 80, 200, 5000})
    void listsOfTwoLengthsGiveNoPositionTwice(int cutAfterMs) {
        SimCluster cluster = withTwoStaleFiles();
        cluster.world().run(ofMillis(cutAfterMs));
        cluster.world()
                .network()
                .partition(
                        List.of(cluster.machine(2), cluster.machine(3)),
                        List.of(cluster.machine(1), cluster.machine(4), cluster.machine(5)));

        assertThat(publishAt(cluster, 2, 4)).doesNotHaveDuplicates();
    }

    /** Machines 4 and 5 run as nodes 1 and 2, and both pairs count on node 3. */
    @ParameterizedTest
    @ValueSource(ints = {20, 40, 120})
    void twoListsThatShareANodeGiveNoPositionTwice(int killedAfterMs) {
        SimCluster cluster = fiveNodes();
        List.of(4, 5).forEach(node -> cluster.set(node, "seeds", seeds(4, 5, 3)).set(node, "node.id", "" + (node - 3)));
        cluster.init();
        cluster.world()
                .network()
                .partition(
                        List.of(cluster.machine(1), cluster.machine(2)),
                        List.of(cluster.machine(4), cluster.machine(5)));
        // A machine that finds its id taken in the other pair's cluster stops too.
        cluster.machines().forEach(machine -> machine.expectHalt());
        List.of(3, 4, 5).forEach(cluster::start);
        cluster.world().run(ofMillis(killedAfterMs));
        cluster.machine(3).kill();
        cluster.world().run(ofSeconds(5));
        List.of(1, 2, 3).forEach(cluster::start);

        assertThat(publishAt(cluster, 1, 4)).doesNotHaveDuplicates();
        assertThat(Stream.of(1, 2, 4, 5)
                        .map(node -> cluster.machine(node).host().haltReason())
                        .filter(Objects::nonNull))
                .allMatch(reason -> reason.contains("give this node another node.id"));
    }

    @Test
    void statusNamesTheListsAndTheClusterFormsOnceTheyAgree() {
        SimCluster cluster = withTwoStaleFiles();
        cluster.awaitStatus(
                "it says why",
                report -> report.waitingFor().contains("[2, 3] have " + seeds(1, 2, 3))
                        && report.waitingFor().contains("[1, 4, 5] have " + seeds(1, 2, 3, 4, 5)));

        for (int node : List.of(2, 3)) {
            cluster.machine(node).kill();
            cluster.machine(node).disk().wipe();
            cluster.set(node, "seeds", seeds(1, 2, 3, 4, 5)).start(node);
        }

        cluster.awaitHealthy();
        assertThat(publishAt(cluster, 2, 4)).containsExactlyInAnyOrder(0L, 1L);
    }
}
