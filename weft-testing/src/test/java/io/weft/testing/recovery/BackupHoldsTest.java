package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.core.archive.HoldClock;
import io.weft.protocol.admin.RecoveryMessages;
import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import io.weft.protocol.front.Status;
import io.weft.protocol.wire.Failure;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredArchive;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cluster keeps for its backups, while they are made and afterwards. */
class BackupHoldsTest {
    private static final Map<String, String> COMPACTED = Map.of("compact", "true");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTrimAndADeletionDuringABackupAreNotInIt(boolean hasObjectStore) {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, hasObjectStore));
        log.create("audit", KeptLog.FOR_EVER);
        log.publish("audit", 1000);
        log.trimAll();
        log.publish("audit", 5000);

        backUpAround(log, () -> {
            log.cluster.await(log.weft.admin().topics().delete("audit"));
            log.trimAll();
            log.cluster.machine(1).kill();
            log.cluster.start(1);
            log.world.run(ofSeconds(10));
        });

        restore(log, "backup");
        assertThat(log.read("audit")).hasSize(6000).isEqualTo(log.sent("audit"));
    }

    @Test
    void compactionDoesNotMakeABackupBeginAgain() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.publish("plain", 5000);
        log.create("table", COMPACTED);
        overwrite(log);

        Snapshot taken = backUpAround(log, () -> overwrite(log));

        assertThat(taken.end()).isEqualTo(5200);
    }

    @Test
    void aTrimAndADeletionAfterABackupLeaveItsObjects() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB"));
        log.create("table", COMPACTED);
        overwrite(log);
        log.publish("plain", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 200);
        new Site(log.cluster).backUp("backup");

        log.cluster.await(log.weft.admin().topics().delete("table"));
        log.trimAll();
        log.world.run(ofSeconds(10));

        restore(log, "backup");
        assertThat(log.read()).isEqualTo(log.sent());
        assertThat(log.read("table")).isEqualTo(log.sent("table"));
    }

    @Test
    void aStepOfTheClocksLeavesABackupsObjects() {
        KeptLog log = backedUpTable();
        overwrite(log);

        log.cluster.machines().forEach(machine -> machine.stepClock(Duration.ofDays(30)));
        log.world.run(ofSeconds(10));

        restore(log, "backup");
        assertThat(log.read("table")).isEqualTo(log.sent("table").subList(0, 200));
    }

    @Test
    void aRestoredClusterComesToNeedNoneOfTheOriginalsObjects() {
        KeptLog log = backedUpTable();
        Set<String> originals = objects(log);
        restore(log, "backup");
        log.world.run(ofSeconds(30));

        log.world.objectStore().files().keySet().removeAll(originals);

        assertThat(log.read("table")).isEqualTo(log.sent("table"));
    }

    @Test
    void aRestoredClusterCopiesTheManifestsPagesToo() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
        String[] topics = IntStream.range(0, 300).mapToObj(i -> "kept-" + i).toArray(String[]::new);
        Stream.of(topics).forEach(topic -> log.create(topic, KeptLog.FOR_EVER));
        Stream.of(topics).forEach(topic -> log.publish(topic, 1));
        log.trimAll();
        log.world.run(ofSeconds(5));
        new Site(log.cluster).backUp("backup");
        Set<String> originals = objects(log);
        restore(log, "backup");
        assertThat(log.awaitArchive("it has its own files", archive -> !archive.adopting())
                        .holds())
                .isEmpty();

        log.world.objectStore().files().keySet().removeAll(originals);
        new Site(log.cluster).restartAll();

        assertThat(log.read(topics)).isEqualTo(log.sent());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void releasingOneBackupLeavesAllThatAnotherNeeds(int released) {
        KeptLog log = backedUpTable();
        new Site(log.cluster).backUp("second");
        overwrite(log);

        release(log, holds(log).get(released));

        restore(log, released == 0 ? "second" : "backup");
        assertThat(log.read("table")).isEqualTo(log.sent("table").subList(0, 200));
    }

    @Test
    void objectsGoWithTheirLastHold() {
        KeptLog log = backedUpTable();
        new Site(log.cluster).backUp("second");
        log.cluster.await(log.weft.admin().topics().delete("table"));
        log.world.run(ofSeconds(5));
        assertThat(objects(log)).isNotEmpty();

        release(log, holds(log).get(1));
        release(log, holds(log).get(0));

        assertThat(objects(log)).isEmpty();
    }

    @Test
    void theObjectsOfReplacedBackupsGoAfterAWeekOfRunning() {
        KeptLog log = backedUpTable();
        Set<String> first = objects(log);
        for (int round = 0; round < 3; round++) {
            overwrite(log);
            new Site(log.cluster).backUp("backup");
        }
        assertThat(holds(log)).hasSize(2);

        HoldClock.advance(log.cluster, Duration.ofDays(7));
        assertThat(objects(log)).containsAll(first);
        HoldClock.advance(log.cluster, Duration.ofDays(8));
        assertThat(objects(log)).doesNotContainAnyElementsOf(first);
        assertThat(holds(log)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSegmentsOfABackupThatHasDiedGoInTimeOrWhenDisksFill(boolean disksFill) {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.publish("plain", 10_000);
        double copies = log.cluster.metric("weft.store.segments");
        SimMachine vault = log.cluster.clientMachine("vault");
        assertThat(new Site(log.cluster).beginBackup("backup")).isNotDone();
        log.world.runUntil(
                "it copies", ofSeconds(10), () -> !vault.disk().paths().isEmpty());
        vault.kill();
        log.trimAll();
        log.world.run(ofSeconds(5));
        assertThat(log.cluster.metric("weft.store.segments")).isGreaterThanOrEqualTo(copies);

        if (disksFill) {
            log.cluster
                    .machines()
                    .forEach(
                            machine -> machine.disk().setCapacity(machine.disk().usedBytes()));
        }
        log.world.run(ofSeconds(disksFill ? 5 : 305));

        assertThat(log.cluster.metric("weft.store.segments")).isLessThan(copies / 2);
    }

    @Test
    void aRestoredClusterIsNotBackedUpWhileItListsTheOriginalsObjects() {
        KeptLog log = backedUpTable();
        Set<String> originals = objects(log);
        log.world.objectStore().refuse(new Failure(Failure.Code.UNREACHABLE, "it is away"));
        restore(log, "backup");

        assertThatThrownBy(() -> new Site(log.cluster).backUp("second")).hasMessageContaining("still copying");

        log.world.objectStore().refuse(null);
        log.awaitArchive("it has its own files", archive -> !archive.adopting());
        new Site(log.cluster).backUp("second");
        log.world.objectStore().files().keySet().removeAll(originals);
        restore(log, "second");
        assertThat(log.read("table")).isEqualTo(log.sent("table"));
    }

    @Test
    void releasingAReplacedBackupLeavesTheLaterOnesOfThatDay() {
        KeptLog log = backedUpTable();
        Status.Hold first = holds(log).get(0);
        Set<String> ofFirst = objects(log);
        overwrite(log);
        new Site(log.cluster).backUp("backup");
        List<String> ofSecond =
                objects(log).stream().filter(name -> !ofFirst.contains(name)).toList();
        overwrite(log);
        new Site(log.cluster).backUp("backup");

        release(log, first);

        assertThat(objects(log)).containsAll(ofSecond);
    }

    @ParameterizedTest
    @EnumSource(names = {"BROKERS", "BUCKET"})
    void duringAnUpgradeAClusterIsBackedUp(StoredArchive.Kind kind) throws IOException {
        SimCluster cluster = new StoredArchive("c8f3c50e", kind).load();
        cluster.machine(3).speakRelease(5);
        KeptLog log = new KeptLog(cluster);

        CompletableFuture<Snapshot> backup = new Site(cluster).beginBackup("backup");
        log.world.run(ofSeconds(20));

        assertThat(cluster.node(1).format()).isEqualTo(5);
        assertThat(backup).isCompleted();
        assertThat(backup.join().end()).isEqualTo(cluster.status().end());
    }

    @Test
    void aBackupTellsWhereTheLogBeginsAndNotTheBrokersDisks() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB"));
        log.publish("plain", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 0);

        assertThat(new Site(log.cluster).backUp("backup").start()).isZero();
    }

    @Test
    void backupsThatKeepFailingDoNotFillTheirDisk() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        SimMachine vault = log.cluster.clientMachine("vault");
        Set<String> left = new HashSet<>();
        // A segment that outlives the trim is copied again under its name, so only a deletion shows that the old file
        // went.
        vault.disk().failWhere((operation, path) -> {
            if (operation == SimDisk.Operation.DELETE) {
                left.remove(path);
            }
            return false;
        });

        for (int run = 0; run < 2; run++) {
            log.publish("plain", 10_000);
            assertThat(new Site(log.cluster).beginBackup("backup")).isNotDone();
            log.world.runUntil("it copies", ofSeconds(10), () -> !left.containsAll(copiedFiles(vault)));
            vault.kill();
            assertThat(copiedFiles(vault)).noneMatch(left::contains);
            left.addAll(copiedFiles(vault));
            log.trimAll();
        }
    }

    @Test
    void theCommandOfAnEarlierReleaseHoldsObjectsAndNoSegments() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
        log.publish("plain", 10_000);
        log.awaitArchive("it is archived", archive -> archive.end() == 10_000);
        double copies = log.cluster.metric("weft.store.segments");
        Set<String> listed = objects(log);

        log.cluster.ask(1, new RecoveryMessages.ReadSnapshot(7, 0, 0));
        log.trimAll();
        log.world.run(ofSeconds(10));

        assertThat(objects(log)).containsAll(listed);
        assertThat(log.cluster.metric("weft.store.segments")).isLessThan(copies / 2);
    }

    private static List<String> copiedFiles(SimMachine vault) {
        return vault.disk().paths().stream()
                .filter(path -> path.endsWith(".records"))
                .toList();
    }

    private static List<Status.Hold> holds(KeptLog log) {
        return log.awaitArchive("it is there", archive -> true).holds();
    }

    private static void release(KeptLog log, Status.Hold hold) {
        log.cluster.await(log.weft.admin().releaseHold(hold.id()));
        log.world.run(ofSeconds(5));
    }

    private static KeptLog backedUpTable() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
        log.create("table", COMPACTED);
        overwrite(log);
        log.trimAll();
        log.world.run(ofSeconds(2));
        new Site(log.cluster).backUp("backup");
        return log;
    }

    /** The backup stands still, with its first files begun, while something is done. */
    private static Snapshot backUpAround(KeptLog log, Runnable meanwhile) {
        SimMachine vault = log.cluster.clientMachine("vault");
        CompletableFuture<Snapshot> backup = new Site(log.cluster).beginBackup("backup");
        log.world.runUntil(
                "it copies", ofSeconds(10), () -> !vault.disk().paths().isEmpty());
        vault.pause();
        assertThat(backup).isNotDone();
        meanwhile.run();
        vault.resume();
        return log.cluster.await(backup);
    }

    private static void overwrite(KeptLog log) {
        log.publish("table", 200);
        log.world.run(ofSeconds(20));
    }

    private static void restore(KeptLog log, String backup) {
        Site site = new Site(log.cluster);
        site.wipeAll();
        site.restore(backup, 1, 2, 3);
        site.restartAll();
        log.reconnect();
    }

    private static Set<String> objects(KeptLog log) {
        return Set.copyOf(log.world.objectStore().files().keySet());
    }
}
