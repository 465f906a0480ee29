package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.membership.VoterSearch;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders of another cluster with the same {@code cluster.id}, or of another run of a backup. */
class ForeignFolderTest {
    private static final String SEGMENTS = "its segments are of";
    private static final String LOG = "its root's log is of";

    private final SimCluster cluster = new SimCluster(31, 1).set("segment.bytes", "16KiB");
    private final Site site = new Site(cluster);

    /** Nodes 1 to 3 vote, and 4 to 6 store. */
    private void startWithRolesApart() {
        List.of(1, 2, 3).forEach(node -> cluster.set(node, "roles", "sequencer,root"));
        List.of(4, 5, 6).forEach(node -> cluster.addNode("broker"));
        cluster.start();
    }

    /** Returns a node's disk of a cluster that saw more elections than the one which then replaces it. */
    private SimDisk.Backup startAfresh(int node) {
        SimDisk.Backup earlier = endEarlierCluster(node);
        cluster.start();
        // A majority makes it ready, while another voter may have no entry yet that tells it from the earlier one.
        cluster.world().run(ofSeconds(1));
        cluster.awaitHealthy();
        return earlier;
    }

    private SimDisk.Backup endEarlierCluster(int node) {
        for (int i = 0; i < 3; i++) {
            site.publish("old", 20);
            site.restartAll();
        }
        site.killAll();
        SimDisk.Backup earlier = site.disk(node).backUp();
        site.wipeAll();
        return earlier;
    }

    private void assertWholeOnceEmptied(int node, SortedMap<Long, String> acknowledged) {
        site.disk(node).wipe();
        cluster.start(node);
        cluster.awaitHealthy();
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBrokersFolderOfAnEarlierClusterIsRefused(boolean marked) throws Exception {
        startWithRolesApart();
        SimDisk.Backup earlier = startAfresh(4);
        SortedMap<Long, String> acknowledged = site.publish("new", 300);
        cluster.machine(4).kill();
        site.disk(4).restore(earlier);
        for (String name : site.disk(4).folder("data/segments").list()) {
            if (!marked && name.startsWith("origin.")) {
                site.disk(4).folder("data/segments").delete(name);
            }
        }

        site.assertRefused(4, SEGMENTS);

        assertThat(cluster.awaitStatus("the others are ready", Status.Report::ready)
                        .end())
                .isEqualTo(300);
        assertWholeOnceEmptied(4, acknowledged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVotersFolderOfAnEarlierClusterIsRefused(boolean coldStart) {
        startWithRolesApart();
        SimDisk.Backup earlier = startAfresh(3);
        SortedMap<Long, String> acknowledged = site.publish("new", 50);
        cluster.machine(3).kill();
        if (coldStart) {
            site.killAll();
            List.of(1, 2, 4, 5, 6).forEach(cluster::start);
        }
        site.disk(3).restore(earlier);

        site.assertRefused(3, LOG);

        assertWholeOnceEmptied(3, acknowledged);
    }

    @Test
    void anEmptyVoterDoesNotChooseBetweenTheLogsOfTwoClusters() {
        startWithRolesApart();
        SimDisk.Backup earlier = startAfresh(3);
        site.publish("new", 50);
        site.killAll();
        site.disk(1).wipe();

        assertTheRightVoterOutlivesAStart(earlier);
    }

    /** Each side would count the empty voter towards its majority. */
    @Test
    void norDoesARecoveryMixThem() {
        startWithRolesApart();
        SimDisk.Backup earlier = startAfresh(3);
        SortedMap<Long, String> acknowledged = site.publish("new", 50);
        site.killAll();
        SimDisk.Backup own = site.disk(3).backUp();
        site.disk(1).wipe();
        site.disk(3).restore(earlier);
        List.of(1, 2, 3).forEach(cluster::start);
        cluster.world().run(ofSeconds(2));

        CompletableFuture<?> recovery = site.client().admin().recover();
        cluster.world().run(ofSeconds(60));
        assertThat(recovery).isDone();
        site.killAll();
        site.disk(3).restore(own);
        site.restartAll();

        assertThat(site.read()).isEqualTo(acknowledged);
    }

    /** Neither side sees the other's log, so both start. They meet once the cut has healed. */
    @ParameterizedTest
    @CsvSource({"1, 2, 3", "1, 3, 2", "3, 1, 2", "3, 2, 1"})
    void norDoesOneWhoseSidesAreCutOffFromEachOther(int empty, int right, int foreign) {
        startWithRolesApart();
        SimDisk.Backup earlier = startAfresh(foreign);
        SortedMap<Long, String> acknowledged = site.publish("new", 50);
        site.killAll();
        SimDisk.Backup own = site.disk(foreign).backUp();
        site.disk(empty).wipe();
        site.disk(foreign).restore(earlier);
        cluster.world().network().partition(List.of(cluster.machine(right)), List.of(cluster.machine(foreign)));
        List.of(right, foreign).forEach(node -> cluster.machine(node).expectHalt());
        List.of(1, 2, 3).forEach(cluster::start);
        cluster.world().run(ofSeconds(2));
        CompletableFuture<?> recovery = site.client().admin().recover();
        cluster.world().run(ofSeconds(60));
        assertThat(recovery).isDone();

        cluster.world().network().heal();
        cluster.world().run(ofSeconds(10));
        site.killAll();
        site.disk(empty).wipe();
        site.disk(foreign).restore(own);
        site.restartAll();

        assertThat(site.read()).isEqualTo(acknowledged);
    }

    /** The foreign folder is the only disk at fault here. */
    @Test
    void norDoesOneThatHasLaggedSinceTheClusterWasCreated() {
        startWithRolesApart();
        SimDisk.Backup earlier = endEarlierCluster(3);
        cluster.init();
        cluster.world()
                .network()
                .intercept(frame -> frame.to() == cluster.machine(1)
                                && frame.service() == Service.RAFT
                                && frame.type() == FrameType.NOTICE
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(2));
        site.publish("new", 50);
        site.killAll();
        cluster.world().network().intercept(frame -> Verdict.DELIVER);

        assertTheRightVoterOutlivesAStart(earlier);
    }

    private void assertTheRightVoterOutlivesAStart(SimDisk.Backup foreign) {
        SimDisk.Backup own = site.disk(3).backUp();
        site.disk(3).restore(foreign);
        for (int voter : List.of(1, 2, 3)) {
            cluster.machine(voter).expectHalt();
            cluster.start(voter);
        }
        cluster.world().run(ofSeconds(10));

        assertThat(cluster.machine(2).isRunning())
                .as("the only voter with this cluster's log")
                .isTrue();

        cluster.machine(3).kill();
        site.disk(3).restore(own);
        List.of(3, 4, 5, 6).forEach(cluster::start);
        cluster.awaitHealthy();
        assertThat(site.read()).hasSize(50);
    }

    /** Both stored clusters count their segments from 1, and neither has marked its folders. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUpgradedClusterTellsUnmarkedSegmentsByTheirRecords(boolean foreign) throws IOException {
        SimCluster upgraded = StoredCluster.restore(StoredCluster.files(StoredCluster.FOLDER.resolve("a0de73b.zip")));
        upgraded.awaitHealthy();
        upgraded.stop(3);
        Site operator = new Site(upgraded);
        operator.disk(3).wipe();
        SortedMap<String, byte[]> files =
                StoredCluster.files(StoredCluster.FOLDER.resolve(foreign ? "2a076a4.zip" : "a0de73b.zip"));
        String folder = "3/data/segments/";
        for (String path : files.subMap(folder, folder + "~").keySet()) {
            try (Disk.File file = operator.disk(3).folder("data/segments").open(path.substring(folder.length()))) {
                file.write(0, Unpooled.wrappedBuffer(files.get(path)));
            }
        }

        if (foreign) {
            // Its root's folder is empty, so the leader may send it the root's log before it has joined and checked
            // anything.
            List<String> before = operator.keptFiles(3);
            Map<Long, ByteBuf> copies = StoredCopies.on(operator.disk(3));
            upgraded.machine(3).expectHalt();
            upgraded.start(3);
            assertThat(operator.awaitHalt(3)).contains(SEGMENTS);
            assertThat(operator.keptFiles(3))
                    .filteredOn(path -> !path.startsWith("root/raft/"))
                    .isNotEmpty()
                    .isEqualTo(before);
            assertThat(StoredCopies.on(operator.disk(3))).isEqualTo(copies);
            operator.disk(3).wipe();
        }

        upgraded.start(3);
        upgraded.awaitHealthy();
        StoredCluster.check(upgraded);
    }

    /** No segment of the folder has an id that the upgraded cluster knows, so there is nothing to compare. */
    @Test
    void anUnmarkedFolderWithUnknownSegmentsStopsOnlyItsOwnNode() throws IOException {
        cluster.start();
        site.publish("old", 60);
        site.restartAll();
        site.killAll();
        SimCluster upgraded = StoredCluster.restore(StoredCluster.files(StoredCluster.FOLDER.resolve("a0de73b.zip")));
        upgraded.awaitHealthy();
        upgraded.world().run(ofSeconds(2));
        upgraded.stop(3);
        Site operator = new Site(upgraded);
        operator.disk(3).restore(site.disk(3).backUp());
        for (String path : operator.disk(3).paths()) {
            if (path.startsWith("root/raft/") || path.contains("/origin.")) {
                int name = path.lastIndexOf('/');
                operator.disk(3).folder(path.substring(0, name)).delete(path.substring(name + 1));
            }
        }

        operator.assertRefused(3, "this broker has");

        assertThat(operator.publish("on", 1)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSparesRosterOfAnEarlierClusterIsRefused(boolean coldStart) {
        cluster.addNode("root");
        cluster.start();
        SimDisk.Backup earlier = startAfresh(4);
        SortedMap<Long, String> acknowledged = site.publish("new", 50);
        cluster.machine(3).kill();
        if (coldStart) {
            site.killAll();
            List.of(1, 2, 4).forEach(cluster::start);
        }
        site.disk(3).restore(earlier);
        cluster.machine(3).expectHalt();
        cluster.start(3);

        assertThat(site.awaitHalt(3)).contains(LOG);

        assertWholeOnceEmptied(3, acknowledged);
    }

    /** In the earlier cluster, nodes 2 and 3 had retired for the spares. */
    @Test
    void aSearchForTheVotersDoesNotBelieveAForeignRoster() {
        List.of(4, 5).forEach(node -> cluster.addNode("broker,root"));
        cluster.start();
        List.of(2, 3).forEach(node -> cluster.await(site.client().admin().drain(node)));
        cluster.world().run(ofSeconds(10));
        SimDisk.Backup earlier = startAfresh(3);
        site.killAll();
        site.disk(3).restore(earlier);
        List.of(1, 2, 3).forEach(cluster::start);
        cluster.world().run(ofSeconds(2));

        CompletableFuture<SortedMap<Integer, String>> found = new CompletableFuture<>();
        Loop loop = cluster.clientMachine("operator").newLoop();
        loop.execute(() -> VoterSearch.find(
                loop, List.of("n1:7400", "n3:7400"), ofSeconds(1).toNanos(), found::complete));

        assertThat(cluster.await(found)).containsOnlyKeys(1, 2, 3);
    }

    @Test
    void twoVotersOfDifferentClustersWaitAndSayWhy() {
        cluster.start();
        SimDisk.Backup earlier = startAfresh(3);
        site.killAll();
        site.disk(3).restore(earlier);
        List.of(1, 3).forEach(cluster::start);

        cluster.awaitStatus("it names the cause", report -> report.waitingFor().contains("log of another cluster"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aNodeThatWasRestoredFromAnotherRunIsRefused(int node) {
        startWithRolesApart();
        site.publish("early", 60);
        site.backUp("first");
        site.publish("late", 60);
        site.backUp("second");
        SortedMap<Long, String> acknowledged = site.read();
        site.wipeAll();
        site.restore("first", node);
        cluster.ids().stream().filter(other -> other != node).forEach(other -> {
            site.restore("second", other);
            cluster.start(other);
        });

        site.assertRefused(node, "backup run");

        site.disk(node).wipe();
        site.restore("second", node);
        cluster.start(node);
        cluster.awaitHealthy();
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    /** The recovery puts the voter's log in a later era than a restored one. The broker has messages that the backup lacks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aFolderOfTheClusterThatWasBackedUpIsRefusedByItsRestore(int node) {
        startWithRolesApart();
        SortedMap<Long, String> backedUp = site.publish("early", 60);
        site.backUp("backup");
        recoverWith(1, 2);
        site.publish("late", 60);
        site.killAll();
        cluster.ids().stream().filter(other -> other != node).forEach(other -> {
            site.disk(other).wipe();
            site.restore("backup", other);
            cluster.start(other);
        });

        site.assertRefused(node, "backup run");

        assertWholeOnceEmptied(node, backedUp);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aFolderOfAnEarlierRestoreOfTheSameRunIsRefused(int node) {
        startWithRolesApart();
        site.publish("early", 60);
        site.backUp("backup");
        SimDisk.Backup[] disks = new SimDisk.Backup[2];
        for (int restore = 0; restore < 2; restore++) {
            site.wipeAll();
            site.restore("backup", 1, 2, 3, 4, 5, 6);
            site.restartAll();
            site.publish("restore" + restore, 60);
            disks[restore] = site.disk(node).backUp();
        }
        SortedMap<Long, String> acknowledged = site.read();
        cluster.machine(node).kill();
        site.disk(node).restore(disks[0]);

        site.assertRefused(node, node == 1 ? LOG : SEGMENTS);

        assertWholeOnceEmptied(node, acknowledged);
    }

    /** It may as well be the only folder left of a cluster whose other voters were restored again by mistake. */
    @Test
    void aFreshRestoreDoesNotCarryOnFromTheFolderOfAnEarlierOne() {
        startWithRolesApart();
        site.backUp("backup");
        site.wipeAll();
        site.restore("backup", 1, 2, 3, 4, 5, 6);
        site.restartAll();
        site.publish("first restore", 5);
        site.killAll();
        List.of(2, 3).forEach(node -> site.disk(node).wipe());
        site.restore("backup", 2, 3);

        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(5));

        cluster.awaitStatus("it waits", report -> report.waitingFor().contains("an operator"));
    }

    /** The first recovery is made without node 3, and the second from node 3's log, which is from before the first. */
    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "2, true", "2, false"})
    void aLogThatALaterRecoveryHasGivenUpNeverComesBack(int abandonedRecoveries, boolean coldStart) {
        startWithRolesApart();
        site.publish("first", 20);
        for (int i = 0; i < abandonedRecoveries; i++) {
            recoverWith(1, 2);
        }
        for (int elections = 0; elections < 8; elections++) {
            SimMachine leader = cluster.machine(cluster.status().rootLeader());
            leader.pause();
            cluster.world().run(ofSeconds(1));
            leader.resume();
            site.publish("abandoned", 2);
        }
        site.killAll();
        site.disk(2).wipe();
        recoverWith(2, 3);
        site.publish("kept", 20);
        String history = site.history();
        SortedMap<Long, String> acknowledged = site.read();

        if (coldStart) {
            site.restartAll();
        } else {
            cluster.start(1);
            cluster.awaitHealthy();
        }

        for (int node : List.of(2, 3, 2, 3)) {
            cluster.stop(node);
            cluster.start(node);
            cluster.awaitHealthy();
            assertThat(site.history()).isEqualTo(history);
        }
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    private void recoverWith(int voter, int other) {
        site.killAll();
        List.of(voter, other, 4, 5, 6).forEach(cluster::start);
        cluster.world().run(ofSeconds(2));
        cluster.await(site.client().admin().recover());
        cluster.awaitStatus("it has recovered", Status.Report::ready);
    }

    @Test
    void nodesThatMissedARecoveryKeepTheirFolders() {
        startWithRolesApart();
        SortedMap<Long, String> acknowledged = site.publish("early", 60);
        site.killAll();
        List.of(1, 2, 5, 6).forEach(cluster::start);
        cluster.world().run(ofSeconds(2));
        cluster.await(site.client().admin().recover());
        cluster.awaitStatus("it has recovered", Status.Report::ready);

        List.of(3, 4).forEach(cluster::start);

        cluster.awaitHealthy();
        assertThat(site.read()).isEqualTo(acknowledged);
    }
}
