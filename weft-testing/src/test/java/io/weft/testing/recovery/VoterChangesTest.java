package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Admin;
import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.core.consensus.NewLog;
import io.weft.core.recovery.Backup;
import io.weft.core.recovery.BackupFolder;
import io.weft.core.recovery.Restore;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.History;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole clusters whose voters are no longer their seeds. */
class VoterChangesTest {
    private static final String ALL_ROLES = "broker,sequencer,root";
    private static final List<Integer> SEEDS = List.of(1, 2, 3);

    @Test
    void aRestoredClusterStarts() throws IOException {
        SimCluster cluster = withVoters345();
        long end = publish(cluster);
        SimMachine vault = cluster.clientMachine("vault");
        BackupFolder folder = new BackupFolder(vault.disk().folder("backup"));
        cluster.await(Backup.take(vault.newLoop(), List.of(cluster.machine(1).address()), History.FIRST_MET, folder));

        for (int id : cluster.ids()) {
            cluster.machine(id).kill();
            cluster.machine(id).disk().wipe();
            Restore.node(cluster.machine(id).start(cluster.settings(id)), folder);
            cluster.machine(id).cutPower();
        }
        cluster.ids().forEach(cluster::start);

        assertThat(cluster.withoutHoles(cluster.awaitHealthy().end())).isEqualTo(end);
    }

    @Test
    void statusAndARecoveryThroughARetiredSeedFindTheVoters() {
        SimCluster cluster = withVoters345();
        long end = publish(cluster);
        cluster.machines().forEach(SimMachine::kill);
        List.of(1, 2, 4, 5).forEach(cluster::start);
        cluster.world().run(ofSeconds(3));
        SimMachine operator = cluster.clientMachine("operator");
        Admin admin = Internals.on(
                        List.of(operator.newLoop()), List.of(cluster.machine(2).address()))
                .admin();

        assertThat(cluster.await(admin.status()).waitingFor()).contains("node 4 waits for root voters [3]");
        assertThat(cluster.await(admin.rootRemains()).end()).isEqualTo(end);
        cluster.await(admin.recover());
        assertThat(cluster.withoutHoles(cluster.status().end())).isEqualTo(end);
    }

    @Test
    void aVoterThatComesBackWithoutItsRoleIsReplaced() {
        SimCluster cluster = new SimCluster(1, 1).set("voter.replace.after", "5s");
        cluster.addNode(ALL_ROLES);
        cluster.start().machine(2).kill();
        cluster.set(2, "roles", "broker,sequencer").start(2);

        awaitVoters(cluster, List.of(1, 3, 4));
    }

    @Test
    void aColdStartThatWaitsForAVoterWithoutItsRoleNamesTheRole() {
        SimCluster cluster = new SimCluster(1, 1).start();
        cluster.machines().forEach(SimMachine::kill);
        cluster.set(3, "roles", "broker,sequencer");
        cluster.ids().forEach(cluster::start);

        cluster.awaitStatus(
                "it gives advice", report -> report.waitingFor().contains("[3]. Start them with the role root"));
        cluster.machine(3).kill();
        cluster.set(3, "roles", ALL_ROLES).start(3);
        cluster.awaitHealthy();
    }

    @Test
    void theOnlyVoterCanBeDrained() {
        SimCluster cluster = new SimCluster(1, 0);
        cluster.addNode(ALL_ROLES);
        long end = publish(cluster.start());
        cluster.await(cluster.client("operator").admin().drain(1));

        awaitVoters(cluster, List.of(2));
        assertThat(publish(cluster)).isEqualTo(end + 1);
    }

    @Test
    void seedsThatHaveRetiredAndLostTheirDisksRefuseANewLog() {
        SimCluster cluster = withRetiredSeeds();
        for (int id : SEEDS) {
            cluster.stop(id);
            cluster.machine(id).disk().wipe();
            cluster.start(id);
            cluster.awaitHealthy();
        }
        for (int id : SEEDS) {
            cluster.stop(id);
            cluster.start(id);
            cluster.awaitHealthy();
        }
        CompletableFuture<String> answer = new CompletableFuture<>();
        NewLog.declare(
                cluster.clientMachine("operator").newLoop(),
                SEEDS.stream().map(id -> cluster.machine(id).address()).toList(),
                ofSeconds(5).toNanos(),
                () -> answer.complete("accepted"),
                refusal -> answer.complete(refusal.message()));

        assertThat(cluster.await(answer)).contains("has formed already");
    }

    @Test
    void aSpareWhoseSeedsHaveNoRootRoleStillLearnsWhoVotes() {
        SimCluster cluster = withRetiredSeeds();
        for (int id : SEEDS) {
            cluster.stop(id);
            cluster.machine(id).disk().wipe();
            cluster.set(id, "roles", id == 3 ? ALL_ROLES : "broker").start(id);
            cluster.awaitHealthy();
        }
        cluster.world().run(ofSeconds(1));

        assertThat(cluster.machine(3).disk().paths()).anyMatch(path -> path.endsWith("raft/roster"));
    }

    /** They know only each other, and no election tells them of a leader. */
    @ParameterizedTest
    @CsvSource({"'broker,sequencer,root', false", "'broker,sequencer,root', true", "broker, false"})
    void retiredSeedsThatRestartTogetherJoinAgain(String roles, boolean emptied) {
        SimCluster cluster = withRetiredSeeds();
        cluster.awaitHealthy();
        SEEDS.forEach(cluster::stop);
        cluster.world().run(ofSeconds(5));
        for (int id : SEEDS) {
            if (emptied) {
                cluster.machine(id).disk().wipe();
            }
            cluster.set(id, "roles", roles).start(id);
        }

        cluster.awaitHealthy();
    }

    @Test
    void aMemberJoinsAgainThoughAllItsSeedsAreGone() {
        SimCluster cluster = withRetiredSeeds();
        SEEDS.forEach(cluster::stop);
        int follower = cluster.status().rootLeader() == 4 ? 5 : 4;
        cluster.stop(follower);
        cluster.world().run(ofSeconds(5));

        cluster.start(follower);

        cluster.awaitStatus(
                "it is up", report -> report.nodes().stream().anyMatch(node -> node.id() == follower && node.up()));
    }

    private static SimCluster withRetiredSeeds() {
        SimCluster cluster = new SimCluster(1, 1);
        SEEDS.forEach(seed -> cluster.addNode(ALL_ROLES));
        Admin admin = cluster.start().client("drainer").admin();
        SEEDS.forEach(id -> cluster.await(admin.drain(id)));
        awaitVoters(cluster, List.of(4, 5, 6));
        return cluster;
    }

    private static SimCluster withVoters345() {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.addNode(ALL_ROLES);
        cluster.addNode(ALL_ROLES);
        Admin admin = cluster.start().client("drainer").admin();
        publish(cluster);
        List.of(1, 2).forEach(id -> cluster.await(admin.drain(id)));
        awaitVoters(cluster, List.of(3, 4, 5));
        cluster.world().run(ofSeconds(3));
        return cluster;
    }

    private static void awaitVoters(SimCluster cluster, List<Integer> wanted) {
        cluster.awaitStatus(
                "the voters are " + wanted,
                report -> report.ready()
                        && report.absentVoters().isEmpty()
                        && report.nodes().stream()
                                .filter(Status.Node::voter)
                                .map(Status.Node::id)
                                .toList()
                                .equals(wanted));
    }

    /** Returns the log's end. */
    private static long publish(SimCluster cluster) {
        Weft weft = cluster.client("publisher");
        return cluster.await(cluster.await(weft.publisher().openAsync()).publish("topic", new byte[1])) + 1;
    }
}
