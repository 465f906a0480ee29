package io.weft.testing.recovery;

import org.junit.jupiter.params.ParameterizedTest;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junit.jupiter.params.provider.ValueSource;
import java.util.Map;
import io.weft.testing.archive.KeptLog;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;
import static java.time.Duration.ofSeconds;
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
    @ExpectedToFail("journal/bugs/bucket-restored-cluster-loses-files-after-a-week.md")
    void aRestoredClusterComesToNeedNoneOfTheOriginalsObjects() {
        KeptLog log = backedUpTable();
        Set<String> originals = objects(log);
        restore(log, "backup");
        log.world.run(ofSeconds(30));

        log.world.objectStore().files().keySet().removeAll(originals);

        assertThat(log.read("table")).isEqualTo(log.sent("table"));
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
        log.world.runUntil("it copies", ofSeconds(10), () -> !vault.disk().paths().isEmpty());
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
