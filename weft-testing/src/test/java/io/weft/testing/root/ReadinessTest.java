package io.weft.testing.root;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The status says "ready" when publishers can work, and only then. */
class ReadinessTest {
    @ParameterizedTest
    @CsvSource({"1, 4", "2, 4", "3, 4", "2, 5", "4, 5"})
    void afterALossBeyondFItSaysWhetherPublishersWork(int lost, int alsoLost) {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.addNode("broker,sequencer,root");
        cluster.addNode("broker,sequencer,root");
        assertThat(publishersWork(cluster.start())).isTrue();
        cluster.machines().forEach(SimMachine::kill);
        cluster.machine(lost).disk().wipe();
        cluster.machine(alsoLost).disk().wipe();
        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(10));
        assertIsTrue(cluster);
    }

    @Test
    void brokersWhoseDisksFailAreNotCounted() {
        SimCluster cluster = new SimCluster(2, 1);
        cluster.ids().forEach(node -> cluster.set(node, "roles", "sequencer,root"));
        List<Integer> brokers = List.of(cluster.addNode("broker"), cluster.addNode("broker"));
        assertThat(assertIsTrue(cluster.start()).ready()).isTrue();

        cluster.machine(brokers.get(0)).disk().failNextSyncs(Integer.MAX_VALUE);
        publishersWork(cluster);
        assertThat(assertIsTrue(cluster).ready()).isFalse();

        cluster.machine(brokers.get(0)).disk().failNextSyncs(0);
        cluster.world().run(ofSeconds(5));
        assertThat(assertIsTrue(cluster).ready()).isTrue();
    }

    @Test
    void aClusterAtWorkIsAlwaysReady() {
        SimCluster cluster = new SimCluster(3, 1).start();
        SimLoad load = new SimLoad(cluster);
        cluster.await(cluster.client("admin").admin().reshard(9));
        for (int i = 0; i < 60; i++) {
            assertThat(cluster.status().waitingFor()).isEmpty();
            cluster.world().run(ofSeconds(1).dividedBy(20));
        }
        load.finish();
    }

    private static Status.Report assertIsTrue(SimCluster cluster) {
        Status.Report report = cluster.status();
        assertThat(report.ready()).as(report.toString()).isEqualTo(publishersWork(cluster));
        return report;
    }

    /** There are enough names for every shard to get some. */
    private static boolean publishersWork(SimCluster cluster) {
        Weft weft = cluster.client("prober");
        List<CompletableFuture<Long>> positions = new ArrayList<>();
        for (int i = 0; i < 16; i++) {
            CompletableFuture<Publisher> opened =
                    weft.publisher().name(cluster.world().nowNs() + "-" + i).openAsync();
            positions.add(opened.thenCompose(publisher -> publisher.publish("topic", new byte[1])));
        }
        cluster.world().run(ofSeconds(5));
        return positions.stream().allMatch(position -> position.isDone() && !position.isCompletedExceptionally());
    }
}
