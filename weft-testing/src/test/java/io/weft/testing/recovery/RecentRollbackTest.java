package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.core.host.Disk;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The voters' disks are copied while they run, and all later messages go to segments that the copies know. */
class RecentRollbackTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    private static final List<Integer> BROKERS = List.of(4, 5);

    private final SimCluster cluster = new SimCluster(34, 1).set("segment.bytes", "16MiB");
    private final Site site = new Site(cluster);
    private final SortedMap<Long, String> acknowledged = new TreeMap<>();
    private List<SimDisk.Backup> old = List.of();
    private List<SimDisk.Backup> latest = List.of();

    @BeforeEach
    void publishBeforeAndAfterTheCopies() {
        VOTERS.forEach(node -> cluster.set(node, "roles", "root,sequencer"));
        BROKERS.forEach(node -> cluster.addNode("broker"));
        cluster.start().awaitHealthy();
        for (int i = 0; i < 8; i++) {
            acknowledged.putAll(site.publish("early" + i, 3));
        }
        cluster.world().run(ofSeconds(5));
        old = copyVoters();
        acknowledged.putAll(site.publish("late", 5));
        cluster.world().run(ofSeconds(2));
    }

    private List<SimDisk.Backup> copyVoters() {
        return VOTERS.stream().map(node -> site.disk(node).backUp()).toList();
    }

    private void startVotersOn(List<SimDisk.Backup> disks) {
        VOTERS.forEach(node -> cluster.machine(node).kill());
        latest = copyVoters();
        VOTERS.forEach(node -> site.disk(node).restore(disks.get(node - 1)));
        VOTERS.forEach(cluster::start);
    }

    private void assertRefuses(int broker) {
        cluster.machine(broker).expectHalt();
        cluster.start(broker);
        assertThat(site.awaitHalt(broker)).contains("forgotten messages");
    }

    private void awaitStopped() {
        cluster.awaitStatus("it names the cause", report -> report.waitingFor().contains("rolled back"));
    }

    private void assertTheLatestDisksBringEverythingBack() {
        BROKERS.forEach(node -> cluster.machine(node).kill());
        startVotersOn(latest);
        BROKERS.forEach(cluster::start);
        cluster.awaitHealthy();
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    @Test
    void brokersThatRanThroughItStopTheLog() {
        BROKERS.forEach(node -> cluster.machine(node).expectHalt());

        startVotersOn(old);

        awaitStopped();
    }

    /** The brokers have passed the acknowledgements on, and still run. */
    @Test
    void aRollbackOfTheLastMomentIsFoundToo() {
        cluster.world().run(ofSeconds(3));
        old = copyVoters();
        long forgotten = site.publish("last", 1).firstKey();
        BROKERS.forEach(node -> cluster.machine(node).expectHalt());

        startVotersOn(old);
        cluster.world().run(ofSeconds(10));

        Status.Report report = cluster.status();
        assertThat(report.end()).isEqualTo(forgotten);
        assertThat(report.waitingFor()).contains("rolled back");
    }

    @Test
    void aRollbackOfOnlyAGroupsCommitIsFoundToo() {
        cluster.world().run(ofSeconds(3));
        old = copyVoters();
        cluster.await(site.client().groups().resetAsync("billing", 20));
        cluster.world().run(ofSeconds(2));
        site.killAll();

        startVotersOn(old);

        BROKERS.forEach(this::assertRefuses);
    }

    @Test
    void anIdleClusterNotesNothing() {
        cluster.world().run(ofSeconds(3));
        List<String> files = site.disk(4).paths();

        cluster.world().run(ofSeconds(10));

        assertThat(site.disk(4).paths())
                .containsAll(
                        files.stream().filter(path -> path.contains("/seen.")).toList())
                .anyMatch(path -> path.contains("/seen."));
    }

    @Test
    void brokersThatWereDownStopTheLogAndCutNothing() {
        site.killAll();
        startVotersOn(old);

        BROKERS.forEach(this::assertRefuses);

        awaitStopped();
        assertTheLatestDisksBringEverythingBack();
    }

    @Test
    void aPowerCutDoesNotTakeBackWhatABrokerSaw() {
        List<String> notes = notesOfBrokers();
        cluster.machines().forEach(SimMachine::cutPower);
        assertThat(notesOfBrokers()).isEqualTo(notes);

        startVotersOn(old);

        BROKERS.forEach(this::assertRefuses);
    }

    private List<String> notesOfBrokers() {
        return BROKERS.stream()
                .flatMap(node -> site.disk(node).paths().stream())
                .filter(path -> path.contains("/seen."))
                .toList();
    }

    /** A broker that was down has no note of the forgotten views. */
    @Test
    void aBrokerThatCannotTellTouchesNothingWhileTheLogIsStopped() throws Exception {
        site.killAll();
        Path note = site.disk(5).paths().stream()
                .filter(path -> path.contains("/seen."))
                .map(Path::of)
                .findFirst()
                .orElseThrow();
        Disk folder = site.disk(5).folder(note.getParent().toString());
        folder.delete(note.getFileName().toString());
        folder.syncFolder();
        startVotersOn(old);
        assertRefuses(4);
        awaitStopped();

        cluster.start(5);
        cluster.world().run(ofSeconds(30));

        site.disk(4).wipe();
        assertTheLatestDisksBringEverythingBack();
    }

    @Test
    void theLossCanBeAccepted() {
        String history = site.history();
        site.killAll();
        startVotersOn(old);

        cluster.set(4, "accept.root.loss", "true").start(4);
        cluster.awaitStatus("a new history begins", report -> !site.history().equals(history));
        cluster.start(5);

        cluster.awaitStatus("it goes on", Status.Report::ready);
        assertThat(site.read()).isEqualTo(acknowledged.headMap(24L));
    }

    @Test
    void aBackupIsNotReplacedByOneOfAShorterLog() {
        List<SimDisk.Backup> everyDisk =
                cluster.ids().stream().map(node -> site.disk(node).backUp()).toList();
        acknowledged.putAll(site.publish("saved", 5));
        site.backUp("vault");
        site.killAll();
        cluster.ids().forEach(node -> site.disk(node).restore(everyDisk.get(node - 1)));
        site.restartAll();

        assertThatThrownBy(() -> site.backUp("vault")).hasMessageContaining("Keep that backup");

        site.wipeAll();
        site.restore("vault", 1, 2, 3, 4, 5);
        site.restartAll();
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    @Test
    void noBackupIsTakenOfAStoppedLog() {
        site.killAll();
        startVotersOn(old);
        assertRefuses(4);
        awaitStopped();

        assertThatThrownBy(() -> site.backUp("vault")).hasMessageContaining("rolled back");
    }
}
