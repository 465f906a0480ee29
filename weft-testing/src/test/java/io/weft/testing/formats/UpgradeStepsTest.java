package io.weft.testing.formats;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.Internals;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.core.standby.CutWatch;
import io.weft.protocol.net.Service;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a cluster begins to use the newest format, and what works until then. */
class UpgradeStepsTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    private static List<Integer> formats(SimCluster cluster) {
        return cluster.ids().stream().map(id -> cluster.node(id).format()).toList();
    }

    private static SortedMap<String, byte[]> disks(String name) throws IOException {
        return StoredCluster.files(StoredCluster.FOLDER.resolve(name + ".zip"));
    }

    @Test
    void aNewClusterHasItAtOnce() {
        assertThat(formats(new SimCluster(1, 1).start())).containsOnly(7);
    }

    @Test
    void aClusterOfTheReleaseBeforeWaitsForItsLastMember() throws IOException {
        SimCluster cluster = StoredCluster.load(disks("c8f3c50e"));
        cluster.machine(3).speakRelease(5);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(5));
        assertThat(formats(cluster)).containsOnly(5);

        cluster.stop(3);
        cluster.world().run(ofSeconds(5));
        assertThat(cluster.node(1).format()).isEqualTo(5);

        cluster.machine(3).speakRelease(7);
        cluster.start(3);
        cluster.world().run(ofSeconds(5));
        assertThat(formats(cluster)).containsOnly(7);

        cluster.stop(2);
        cluster.start(2);
        cluster.awaitHealthy();
        StoredCluster.check(cluster);
    }

    @Test
    void aStandbyWaitsForItsPrimarysUpgradeAndThenHasAllOfTheOldData() throws IOException {
        SimCluster cluster = StoredCluster.load(disks("c8f3c50e"));
        SimCluster standby = cluster.standby("w", 1).init();
        CutWatch cuts = new CutWatch();
        Stream.of(cluster, standby).forEach(site -> site.onEachRoot(root -> root.inspect(cuts::watch)));
        cluster.machines().forEach(machine -> machine.speakRelease(5));
        cluster.ids().forEach(cluster::start);
        standby.ids().forEach(standby::start);
        for (int node : cluster.ids()) {
            cluster.awaitHealthy();
            standby.awaitStatus("it waits", report -> report.waitingFor().contains("older release"));
            assertThat(cluster.status().pairing()).isNull();
            cluster.stop(node);
            cluster.machine(node).speakRelease(7);
            cluster.start(node);
        }
        standby.awaitHealthy();
        for (SimCluster site : List.of(standby, cluster)) {
            for (int node : site.ids()) {
                site.stop(node);
                site.start(node);
                site.awaitHealthy();
            }
        }
        standby.await(standby.client("operator").admin().standby().switchOver(ofSeconds(30), waiting -> {}));
        cluster.machines().forEach(SimMachine::cutPower);

        assertThat(cuts.compared()).isPositive();
        StoredCluster.check(standby);
    }

    /** Node 3 still runs release 0.5, and would stop at the command. */
    @Test
    void aLaterFormatsCommandIsRefusedUnderAnAdminsTicketToo() throws IOException {
        SimCluster cluster = StoredCluster.load(disks("c8f3c50e"));
        cluster.machine(3).speakRelease(5);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        List<TopicChange> deletion = List.of(new TopicChange.DeleteExactly("topic-0", 0));

        assertThatThrownBy(() -> cluster.await(
                        cluster.client("operator").admin().topics().change(deletion, false)))
                .hasMessageContaining("older release");
        assertThatThrownBy(() -> cluster.await(cluster.client("other").admin().changeFaults(0)))
                .hasMessageContaining("older release");

        cluster.stop(3);
        cluster.machine(3).speakRelease(7);
        cluster.start(3);
        cluster.world().run(ofSeconds(15));
        StoredCluster.check(cluster);
    }

    /** After a few seconds a client leaves its first node for any other. */
    @Test
    void aNodesClientAsksNoOlderNodeWhatOnlyItsOwnCanAnswer() throws IOException {
        SimCluster cluster = StoredCluster.load(disks("c8f3c50e"));
        List.of(2, 3).forEach(id -> cluster.machine(id).speakRelease(5));
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        List<Weft> clients = Stream.generate(() -> Internals.inNode(
                        List.of(cluster.machine(1).host().newLoop("own")),
                        cluster.machine(1).address()))
                .limit(4)
                .toList();

        for (int round = 0; round < 3; round++) {
            assertThat(clients)
                    .allMatch(own -> cluster.await(own.admin().topics().expiredEnd()) == 0);
            cluster.world().run(ofSeconds(6));
        }
    }

    /** Node 3 votes, but never joins. */
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "e084fb6b"})
    void anOlderOneHasItBeforeAnyoneJoinsAndWaitsForNoMember(String release) throws IOException {
        SimCluster cluster = StoredCluster.load(disks(release));
        cluster.world()
                .network()
                .intercept(frame -> frame.from() == cluster.machine(3) && frame.service() != Service.RAFT
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(2));
        cluster.machine(3).kill();
        cluster.world().network().intercept(frame -> Verdict.DELIVER);

        cluster.awaitStatus("the other two go on", report -> report.ready());
        assertThat(List.of(cluster.node(1).format(), cluster.node(2).format())).containsOnly(7);
        cluster.start(3);
        StoredCluster.check(cluster);
    }

    /** The power fails everywhere after each millisecond of a start, until one has got past the step. */
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "e084fb6b"})
    void aCrashAtAnyMomentOfThatIsHarmless(String release) throws IOException {
        SortedMap<String, byte[]> disks = disks(release);
        SimCluster timed = StoredCluster.restore(disks);
        long startNs = timed.world().nowNs();
        timed.world().runUntil("a node leads", ofSeconds(60), () -> timed.metric("weft.root.leader") > 0);
        long electedNs = timed.world().nowNs() - startNs;
        boolean raised = false;
        for (int ms = 0; !raised; ms++) {
            SimCluster cluster = StoredCluster.restore(disks);
            cluster.world().run(ofMillis(ms).plusNanos(electedNs));
            raised = formats(cluster).stream().allMatch(format -> format == 7);
            cluster.machines().forEach(SimMachine::cutPower);
            cluster.ids().forEach(cluster::start);

            StoredCluster.check(cluster);
            assertThat(formats(cluster)).containsOnly(7);
        }
    }

    /** Node 3 still runs release 0.5. */
    @Test
    void aDrainThatCountsOnAFullDiskIsRefused() throws IOException {
        SimCluster cluster = StoredCluster.load(disks("c8f3c50e"));
        int full = cluster.addNode("broker");
        cluster.machine(3).speakRelease(5);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        Admin admin = Internals.on(List.of(cluster.clientMachine("operator").newLoop()), List.of("n1:7400"))
                .admin();
        cluster.await(admin.drain(3));
        cluster.world().run(Duration.ofSeconds(15));
        SimDisk disk = cluster.machine(full).disk();
        disk.setCapacity(disk.usedBytes());
        cluster.world().run(Duration.ofSeconds(2));

        assertThat(cluster.node(1).format()).isEqualTo(5);
        assertThatThrownBy(() -> cluster.await(admin.drain(2))).hasMessageContaining("[" + full + "]");
    }

    /** Node 3 still runs release 0.5. */
    @Test
    void aMemberKeepsItsPlaceThroughTheUpgradeAndASilentOneIsDropped() throws IOException {
        SimCluster cluster = StoredCluster.load(disks("c8f3c50e"));
        cluster.machine(3).speakRelease(5);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        Groups groups = cluster.client("admin").groups();
        Reader reader =
                cluster.await(cluster.client("stays").reader().group("moving").openAsync());
        List<GroupInfo.Member> first =
                cluster.await(groups.describeAsync("moving")).members();
        cluster.await(cluster.client("dies").reader().group("moving").openAsync());
        cluster.clientMachine("dies").kill();

        cluster.world().run(Duration.ofSeconds(10));
        assertThat(cluster.node(1).format()).isEqualTo(5);
        assertThat(cluster.await(groups.describeAsync("moving")).members()).isEqualTo(first);
        assertThat(reader.poll(Duration.ZERO, 1)).hasSize(1);

        cluster.stop(3);
        cluster.machine(3).speakRelease(7);
        cluster.start(3);
        cluster.world().run(Duration.ofSeconds(15));
        assertThat(cluster.node(1).format()).isEqualTo(7);
        assertThat(cluster.await(groups.describeAsync("moving")).members()).isEqualTo(first);
        assertThat(reader.poll(Duration.ZERO, 1)).hasSize(1);
    }

    /** Node 3 still runs release 0.5. */
    @Test
    void aRollbackInAnUpgradeCanBeAccepted() throws IOException {
        SimCluster cluster = StoredCluster.load(disks("c8f3c50e"));
        List<SimDisk.Backup> old = VOTERS.stream()
                .map(node -> cluster.machine(node).disk().backUp())
                .toList();
        int broker = cluster.addNode("broker");
        cluster.machine(3).speakRelease(5);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        // The broker gets segments with ids that the old disks do not reach by themselves.
        for (int round = 0; round < 3; round++) {
            cluster.machines().forEach(machine -> machine.kill());
            cluster.ids().forEach(cluster::start);
            cluster.awaitHealthy();
        }
        StoredCluster.check(cluster);
        cluster.machines().forEach(machine -> machine.kill());
        VOTERS.forEach(node -> cluster.machine(node).disk().restore(old.get(node - 1)));

        cluster.set(broker, "accept.root.loss", "true");
        cluster.machines().forEach(machine -> machine.expectHalt());
        cluster.ids().forEach(cluster::start);
        // As after any recovery, the nodes stop once: the voters first, and the broker when it meets them again.
        for (int round = 0; round < 2; round++) {
            cluster.world().run(ofSeconds(15));
            cluster.ids().stream()
                    .filter(node -> !cluster.machine(node).isRunning())
                    .forEach(cluster::start);
        }

        cluster.awaitHealthy();
        assertThat(cluster.node(1).format()).isEqualTo(5);
        StoredCluster.check(cluster);
    }
}
