package io.weft.testing.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.front.Status;
import io.weft.protocol.front.Survival;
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

    /** The broker's lane waits for the journal itself, so it does not even say that it cannot store. */
    @Test
    void norIsABrokerWhoseDiskHangsUnderALightLoad() {
        SimCluster cluster = new SimCluster(2, 1);
        cluster.ids().forEach(node -> cluster.set(node, "roles", "sequencer,root"));
        List<Integer> brokers = List.of(cluster.addNode("broker"), cluster.addNode("broker"));
        Publisher publisher =
                cluster.await(cluster.start().client("light").publisher().openAsync());
        for (int i = 0; i < 20; i++) {
            cluster.await(publisher.publish("topic", new byte[1]));
        }

        cluster.machine(brokers.get(0)).disk().stall(ofSeconds(70));
        publisher.publish("topic", new byte[1]);
        cluster.world().run(ofSeconds(45));
        assertThat(assertIsTrue(cluster).waitingFor()).contains("brokers [4], which can store nothing");

        cluster.world().run(ofSeconds(30));
        assertThat(assertIsTrue(cluster).ready()).isTrue();
    }

    /** Under the light load a lane hangs with the disk, and under the other only its disk loops do. */
    @ParameterizedTest
    @CsvSource({"0, 8", "1, 8", "500000, 3"})
    void aHangShowsWithinSecondsAndEndsWithIt(int valueBytes, int seconds) {
        SimCluster cluster = new SimCluster(2, 1);
        cluster.ids().forEach(node -> cluster.set(node, "roles", "sequencer,root"));
        List<Integer> brokers = List.of(cluster.addNode("broker"), cluster.addNode("broker"));
        Publisher publisher =
                cluster.await(cluster.start().client("app").publisher().openAsync());
        for (int i = 0; i < 20; i++) {
            cluster.await(publisher.publish("topic", new byte[valueBytes]));
        }

        cluster.machine(brokers.get(0)).disk().stall(ofSeconds(25));
        if (valueBytes > 0) {
            publisher.publish("topic", new byte[valueBytes]);
        }
        cluster.world().run(ofSeconds(seconds));
        assertThat(assertIsTrue(cluster).waitingFor()).contains("brokers [4], which can store nothing");

        cluster.world().run(ofSeconds(21 - seconds));
        assertThat(assertIsTrue(cluster).ready()).isTrue();
    }

    @Test
    void aHungDiskThatIsNotNeededLeavesItReady() {
        SimCluster cluster = new SimCluster(2, 1);
        cluster.ids().forEach(node -> cluster.set(node, "roles", "sequencer,root"));
        List<Integer> brokers =
                List.of(cluster.addNode("broker"), cluster.addNode("broker"), cluster.addNode("broker"));
        assertThat(publishersWork(cluster.start())).isTrue();

        cluster.machine(brokers.get(0)).disk().stall(ofSeconds(25));
        cluster.world().run(ofSeconds(8));
        assertThat(assertIsTrue(cluster).ready()).isTrue();
    }

    @Test
    void withoutALeaderNoFigureLooksGood() {
        SimCluster cluster = new SimCluster(1, 1).start();
        cluster.machine(2).kill();
        cluster.machine(3).kill();

        Status.Report report = cluster.awaitStatus("there is no leader", known -> known.rootLeader() == 0);
        assertThat(report.absentVoters()).containsExactly(2, 3);
        assertThat(report.underReplicatedSegments()).isEqualTo(-1);
        assertThat(report.nodes()).extracting(Status.Node::up).containsExactly(true, false, false);
    }

    @Test
    void aNodeThatHasNotJoinedListsTheVoters() {
        SimCluster cluster = new SimCluster(1, 1).start();
        cluster.machines().forEach(SimMachine::kill);
        cluster.start(1);

        Status.Report report = cluster.awaitStatus("it answers", known -> true);
        assertThat(report.absentVoters()).containsExactly(1, 2, 3);
        assertThat(report.nodes()).extracting(Status.Node::up).containsExactly(true, false, false);
        assertThat(report.nodes()).allMatch(Status.Node::voter);
    }

    /** They take part in the first election, and die before they are members. */
    @Test
    void votersThatNeverJoinedAreAbsent() {
        SimCluster cluster = new SimCluster(1, 2);
        List<Integer> brokers = List.of(cluster.addNode("broker,sequencer"), cluster.addNode("broker,sequencer"));
        cluster.init();
        cluster.ids().forEach(cluster::start);
        cluster.world().runUntil("a voter leads", ofSeconds(10), () -> cluster.metric("weft.root.leader") > 0);
        List<Integer> dead = cluster.ids().stream()
                .filter(id -> !brokers.contains(id) && !leads(cluster.machine(id)))
                .limit(2)
                .toList();
        dead.forEach(id -> cluster.machine(id).kill());

        Status.Report report = cluster.awaitStatus(
                "the others have joined",
                known -> known.ready() && known.nodes().size() >= 5);
        assertThat(report.nodes()).extracting(Status.Node::id).doesNotContainAnyElementsOf(dead);
        assertThat(report.absentVoters()).isEqualTo(dead);
        assertThat(Survival.of(report, UnfitBrokers.NONE).voters()).isZero();
    }

    /** The node that is asked reaches every voter, and none of them waits for anything. */
    @Test
    void votersThatCannotReachEachOtherAreAllAbsent() {
        SimCluster cluster = new SimCluster(1, 1);
        int asked = cluster.addNode("broker");
        cluster.start();
        cluster.world().network().partition(List.of(cluster.machine(1)), List.of(cluster.machine(2)));
        cluster.world()
                .network()
                .partition(List.of(cluster.machine(3)), List.of(cluster.machine(1), cluster.machine(2)));

        Status.Report report = cluster.awaitStatus(
                "there is no leader", known -> known.rootLeader() == 0 && known.answeredBy() == asked);
        assertThat(report.absentVoters()).containsExactly(1, 2, 3);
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

    private static boolean leads(SimMachine machine) {
        return machine.host().metrics().find("weft.root.leader").gauges().stream()
                .anyMatch(gauge -> gauge.value() > 0);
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
