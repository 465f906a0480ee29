package io.weft.testing.consensus;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.front.Status;
import io.weft.protocol.front.Survival;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with the root role alone that run and answer, on a disk that stores nothing. Nodes 1 to 3 vote, and 4 and 5 are spares. */
class FailingVoterDiskTest {
    private final SimCluster cluster = new SimCluster(1, 1).set("voter.replace.after", "20s");

    private void start() {
        List.of(1, 2, 3).forEach(node -> cluster.set(node, "roles", "root"));
        List.of("root", "root", "broker,sequencer", "broker,sequencer").forEach(cluster::addNode);
        cluster.start().awaitHealthy();
    }

    private int aFollower() {
        return cluster.status().rootLeader() == 3 ? 2 : 3;
    }

    private static List<Integer> voters(Status.Report report) {
        return report.nodes().stream()
                .filter(Status.Node::voter)
                .map(Status.Node::id)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aVoterWhoseDiskHangsIsAbsentAndThenReplaced(int node) {
        start();
        cluster.machine(node).disk().stall(ofHours(1));

        cluster.awaitStatus("it is absent", report -> report.absentVoters().contains(node));
        cluster.awaitStatus(
                "it is replaced", report -> report.ready() && !voters(report).contains(node));

        assertThat(Survival.of(cluster.awaitHealthy(), UnfitBrokers.NONE).voters())
                .isOne();
    }

    /** As when its folder is deleted: the open file goes on taking writes. */
    @Test
    void aLogThatCannotBeOpenedIsWrittenAgain() {
        cluster.set("root.snapshot.entries", "100000");
        start();
        SimDisk disk = cluster.machine(aFollower()).disk();
        List<String> lost = logs(disk);
        disk.failWhere((operation, path) -> operation == SimDisk.Operation.OPEN && lost.contains(path));

        cluster.world().run(ofSeconds(22));

        assertThat(cluster.metric("weft.root.damaged.logs")).isOne();
        assertThat(logs(disk)).hasSize(1).doesNotContainAnyElementsOf(lost);
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
    }

    /** The growth of the spare, which follows a new log, or that of the log itself comes upon it before the check does. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVoterWhoseFolderIsDeletedWritesItsLogAgain(boolean afterNewLog) {
        cluster.set("root.snapshot.entries", "1000");
        start();
        int node = aFollower();
        SimDisk disk = cluster.machine(node).disk();
        Publisher publisher =
                cluster.await(cluster.client("publisher").publisher().openAsync());
        List<String> first = logs(disk);
        while (afterNewLog && logs(disk).equals(first)) {
            Future<?> ack = publisher.publish("t", new byte[1]);
            cluster.world().runUntil("an ack", ofSeconds(5), () -> ack.isDone() || !first.equals(logs(disk)));
        }

        disk.deleteFolder("root/raft");
        for (int i = 0; i < 400; i++) {
            cluster.await(publisher.publish("t", new byte[1]));
        }
        cluster.world().run(ofSeconds(22));

        assertThat(cluster.machine(node).isRunning()).isTrue();
        assertThat(logs(disk)).hasSize(1);
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
    }

    @Test
    void aVoterWhoseNewLogIsDeletedBeforeItIsNamedStopsAndSaysSo() {
        start();
        SimMachine machine = cluster.machine(aFollower());
        SimHost host = Objects.requireNonNull(machine.host());
        Publisher publisher =
                cluster.await(cluster.client("publisher").publisher().openAsync());
        machine.expectHalt();
        machine.disk().failWhere((operation, path) -> {
            if (operation == SimDisk.Operation.RENAME && path.equals("root/raft/spare")) {
                machine.disk().deleteFolder("root/raft");
            }
            return false;
        });

        for (int i = 0; i < 300; i++) {
            cluster.await(publisher.publish("t", new byte[1]));
        }

        assertThat(host.haltReason()).contains("root/raft was deleted");
    }

    private static List<String> logs(SimDisk disk) {
        return disk.paths().stream().filter(path -> path.contains("/log-")).toList();
    }

    @ParameterizedTest
    @CsvSource({"5, true", "25, false"})
    void absencesOfAVoterAddUpUnlessItStaysForTheDelay(int upSeconds, boolean isReplaced) {
        start();
        int node = aFollower();

        for (int crash = 0; crash < 4; crash++) {
            cluster.machine(node).kill();
            cluster.world().run(ofSeconds(12));
            cluster.start(node);
            cluster.world().run(ofSeconds(upSeconds));
        }

        assertThat(voters(cluster.awaitHealthy()).contains(node)).isEqualTo(!isReplaced);
    }

    /** It would keep every entry in memory until its write ends. */
    @Test
    void aLeaderWhoseDiskHangsHandsOverThoughItIsNotReplaced() {
        cluster.set("voter.replace.after", "1h");
        start();
        int leader = cluster.status().rootLeader();

        cluster.machine(leader).disk().stall(ofHours(1));

        cluster.awaitStatus("another leads", report -> report.ready() && report.rootLeader() != leader);
        cluster.awaitStatus("it is absent", report -> report.absentVoters().equals(List.of(leader)));
    }

    @Test
    void soDoesOneOfFiveWhileASecondVoterIsDown() {
        SimCluster five = new SimCluster(1, 2).set("voter.replace.after", "1h");
        five.ids().forEach(node -> five.set(node, "roles", "root"));
        List.of("broker,sequencer", "broker,sequencer", "broker,sequencer").forEach(five::addNode);
        int leader = five.start().awaitHealthy().rootLeader();
        five.machine(leader % 5 + 1).kill();
        five.world().run(ofSeconds(10));

        five.machine(leader).disk().stall(ofHours(1));

        five.awaitStatus("another leads", report -> report.ready() && report.rootLeader() != leader);
    }

    /** Nothing commits, and nobody else can be elected. */
    @Test
    void aLeaderOfThreeWhoseDiskHangsWhileASecondVoterIsDownIsAbsentAndStays() {
        cluster.set("voter.replace.after", "1h");
        start();
        int leader = cluster.status().rootLeader();
        int down = aFollower();
        cluster.machine(down).kill();
        cluster.world().run(ofSeconds(10));

        cluster.machine(leader).disk().stall(ofSeconds(40));
        cluster.client("publisher").publisher().openAsync();
        cluster.world().run(ofSeconds(20));

        Status.Report report = cluster.status();
        assertThat(report.rootLeader()).isEqualTo(leader);
        assertThat(report.ready()).isFalse();
        assertThat(report.absentVoters()).containsExactlyInAnyOrder(leader, down);
        cluster.awaitStatus(
                "the disk is back",
                later -> later.ready() && later.absentVoters().equals(List.of(down)));
    }

    /** The leader hears only the follower that stores nothing, so it can neither commit nor hand over. */
    @Test
    void handOversThatFailLeaveNoSignOfARollback() {
        cluster.set("voter.replace.after", "1h").set("root.snapshot.entries", "100000");
        start();
        Publisher publisher =
                cluster.await(cluster.client("publisher").publisher().openAsync());
        int leader = cluster.status().rootLeader();
        int hung = aFollower();
        cluster.machine(hung).disk().stall(ofSeconds(30));
        for (int i = 0; i < 600; i++) {
            cluster.await(publisher.publish("t", new byte[1]));
        }
        cluster.world()
                .network()
                .partition(
                        List.of(cluster.machine(leader)),
                        cluster.ids().stream()
                                .filter(node -> node != leader && node != hung)
                                .map(cluster::machine)
                                .toList());
        cluster.world().run(ofSeconds(12));
        cluster.machine(leader).kill();
        cluster.world().run(ofSeconds(30));
        cluster.awaitStatus("the others go on", Status.Report::ready);

        cluster.world().network().heal();
        cluster.start(leader);

        cluster.awaitHealthy();
        assertThat(cluster.await(
                        cluster.await(cluster.client("later").publisher().openAsync())
                                .publish("t", new byte[1])))
                .isEqualTo(600);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSpareThatCannotStoreTheLogIsPassedOver(boolean drained) {
        start();
        cluster.machine(4).disk().takeAllFreeSpace(true);
        int leaving = aFollower();

        if (drained) {
            cluster.await(cluster.client("operator").admin().drain(leaving));
        } else {
            cluster.machine(leaving).kill();
            cluster.world().run(ofSeconds(20));
        }

        cluster.awaitStatus("the other spare votes", report -> voters(report).contains(5));
        assertThat(voters(cluster.status())).doesNotContain(leaving, 4);
    }
}
