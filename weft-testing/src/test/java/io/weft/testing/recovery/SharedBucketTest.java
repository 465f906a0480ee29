package io.weft.testing.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import io.weft.protocol.wire.Failure;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two roots with one past use the same bucket: old copies of the disks run for a while, and then the latest come back. */
class SharedBucketTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    private final SimCluster cluster = KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB");
    private final Site site = new Site(cluster);

    @Test
    void aCopyOfTheClusterNeitherOverwritesNorDeletesItsObjects() {
        KeptLog log = new KeptLog(cluster);
        log.create("table", Map.of("compact", "true"));
        publishAndArchive(log, "table", 200);
        site.killAll();
        List<SimDisk.Backup> old = copyVoters();
        site.restartAll();
        publishAndArchive(log, "plain", 8000);
        List<KeptLog.Sent> sent = log.sent();

        List<SimDisk.Backup> latest = startVotersOn(old);
        cluster.awaitHealthy();
        log.reconnect();
        publishAndArchive(log, "table", 200);
        log.trimAll();
        log.world.run(ofSeconds(20));
        startVotersOn(latest);
        cluster.awaitHealthy();
        log.reconnect();

        assertThat(log.read()).isEqualTo(sent);
        assertThat(log.read("table")).isEqualTo(sent.subList(0, 200));
    }

    @Test
    void theClusterThatIsAheadKeepsWhatACopyLists() {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 8000);
        List<KeptLog.Sent> shared = log.sent();
        List<SimDisk.Backup> copy = runACopyThatIsBehind(log);

        log.trimAll();
        log.world.run(ofSeconds(10));

        switchTo(log, copy);
        assertThat(log.read()).isEqualTo(shared);
    }

    @Test
    void aCopyThatHasBeenThrownAwayLeavesNothingOnceItIsReleased() {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 10);
        runACopyThatIsBehind(log);
        log.trimAll();

        log.awaitArchive("it holds", archive -> !archive.holds().isEmpty())
                .holds()
                .forEach(hold -> cluster.await(log.weft.admin().releaseHold(hold.id())));
        log.world.run(ofSeconds(10));

        assertThat(log.world.objectStore().files()).isEmpty();
        assertThat(log.awaitArchive("it is there", archive -> true).holds()).isEmpty();
    }

    @Test
    void aCopyLeavesTheObjectsOfAJobThatWasRunningWhenItWasTaken() {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 10);
        double written = cluster.metric("weft.archive.written.bytes");
        log.world.objectStore().setUploadTime(ofSeconds(2));
        log.publish("plain", 10);
        log.world.runUntil("it uploads", ofSeconds(30), () -> cluster.metric("weft.archive.written.bytes") > written);
        List<SimDisk.Backup> old = copyVoters();
        log.awaitArchive("all is archived", archive -> archive.end() == 20);
        log.world.run(ofSeconds(10));
        List<String> listed = List.copyOf(log.world.objectStore().files().keySet());

        switchTo(log, old);
        log.world.run(ofSeconds(130));

        assertThat(log.world.objectStore().files().keySet()).containsAll(listed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherAnIdleClusterNorACopyOfItsFoldersDeletesWhatTheOtherLists(boolean copyTrims) {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 100);
        Set<String> listed = objects();
        List<SimDisk.Backup> original = copyVoters();

        switchTo(log, copyVoters());
        if (!copyTrims) {
            switchTo(log, original);
        }
        log.trimAll();
        log.world.run(ofSeconds(10));

        assertThat(objects()).containsAll(listed);
    }

    @Test
    void aCloneOfAnIdleClustersMachinesDeletesNothingThatItLists() {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 100);
        List<SimDisk.Backup> clone = copyVoters();
        log.world.run(ofSeconds(30));
        Set<String> listed = objects();

        switchTo(log, clone);
        log.trimAll();
        log.world.run(ofSeconds(10));

        assertThat(objects()).containsAll(listed);
    }

    /** To its processes, a clone with their memory is a pause, or a step of the clock if the monotonic one stood still. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatWakesFromASnapshotOfTheirMemory(boolean onlyTheTimeOfDayJumps) {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 100);
        Set<String> listed = objects();

        if (onlyTheTimeOfDayJumps) {
            cluster.machines().forEach(machine -> machine.stepClock(ofSeconds(60)));
        } else {
            pause(VOTERS);
        }
        log.trimAll();
        log.world.run(ofSeconds(20));

        assertThat(objects()).containsAll(listed).anyMatch(name -> name.startsWith("shared/"));
        assertThat(log.awaitArchive("it is there", archive -> true).holds())
                .singleElement()
                .matches(Status.Hold::awaitsRelease);
    }

    @Test
    void votersThatPauseInTurnTakeNoHold() {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 100);

        for (int voter : VOTERS) {
            pause(List.of(voter));
            cluster.awaitHealthy();
            log.world.run(ofSeconds(5));
        }

        assertThat(log.awaitArchive("it is there", archive -> true).holds()).isEmpty();
    }

    /** A second run of one seed is a clone that sees no pause. The original is paused, so the bucket is as the clone alone leaves it. */
    @Test
    @ExpectedToFail(
            value = "journal/bugs/bucket-device-clone-deletes-objects.md",
            withExceptions = AssertionError.class)
    void norDoesACloneWithTheirMemory() {
        KeptLog original = new KeptLog(cluster);
        KeptLog clone = new KeptLog(KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB"));
        publishAndArchive(original, "plain", 100);
        publishAndArchive(clone, "plain", 100);
        Set<String> bucket = clone.world.objectStore().files().keySet();
        if (!bucket.equals(objects())) {
            throw new IllegalStateException("the two runs differ");
        }

        clone.trimAll();
        clone.world.run(ofSeconds(10));

        assertThat(bucket).containsAll(objects());
    }

    @Test
    void aCopyThatReleasesTheOriginalsBackupLeavesItsObjects() {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 100);
        Set<String> listed = objects();
        long run = site.backUp("backup").run();
        log.trimAll();
        log.world.run(ofSeconds(5));

        switchTo(log, copyVoters());
        cluster.await(log.weft.admin().releaseHold(HexFormat.of().toHexDigits(run)));
        log.world.run(ofSeconds(10));

        assertThat(objects()).containsAll(listed);
    }

    @Test
    void votersThatRestartOneAtATimeAreNoCopy() {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 100);
        for (int node : VOTERS) {
            cluster.stop(node);
            cluster.start(node);
            cluster.awaitHealthy();
            log.world.run(ofSeconds(1));
        }

        log.trimAll();
        log.world.run(ofSeconds(10));

        assertThat(objects()).isEmpty();
    }

    @Test
    void norAreVotersThatCrashWhileOneRunsOn() {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 100);
        int ledByRestarted = 0;
        for (int round = 0; round < 12; round++) {
            int survivor = VOTERS.get(round % 3);
            List<Integer> crashed =
                    VOTERS.stream().filter(node -> node != survivor).toList();
            crashed.forEach(node -> cluster.machine(node).kill());
            log.world.run(ofSeconds(2));
            crashed.forEach(cluster::start);
            cluster.awaitHealthy();
            log.world.run(ofSeconds(2));
            ledByRestarted += cluster.status().rootLeader() == survivor ? 0 : 1;
        }

        assertThat(ledByRestarted).isPositive();
        assertThat(log.awaitArchive("it is there", archive -> true).holds()).isEmpty();
    }

    @Test
    void afterAFullStopOlderObjectsWaitForAReleaseAndNewerOnesDoNot() {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 100);
        Set<String> older = objects();

        site.restartAll();
        log.world.run(ofSeconds(5));
        publishAndArchive(log, "plain", 100);
        log.trimAll();
        log.world.run(ofSeconds(10));

        assertThat(objects()).filteredOn(name -> !name.startsWith("shared/")).hasSameElementsAs(older);
        List<Status.Hold> holds =
                log.awaitArchive("it is there", archive -> true).holds();
        assertThat(holds).singleElement().matches(Status.Hold::awaitsRelease);
        cluster.await(log.weft.admin().releaseHold(holds.get(0).id()));
        log.world.run(ofSeconds(10));
        assertThat(objects()).isEmpty();
    }

    @Test
    void aCloneThatWasTakenDuringTheFirstUploadLeavesItsObjects() {
        KeptLog log = new KeptLog(cluster);
        log.world.objectStore().setUploadTime(ofSeconds(2));
        log.publish("plain", 10);
        log.world.runUntil("it uploads", ofSeconds(30), () -> cluster.metric("weft.archive.written.bytes") > 0);
        List<SimDisk.Backup> clone = copyVoters();
        log.awaitArchive("all is archived", archive -> archive.end() == 10);
        Set<String> listed = objects();

        switchTo(log, clone);
        log.trimAll();
        log.world.run(ofSeconds(130));

        assertThat(objects()).containsAll(listed);
    }

    @Test
    void aRootThatIsKnownToBeRolledBackLeavesTheBucketAlone() {
        int witness = cluster.addNode("broker");
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 10);
        cluster.stop(witness);
        log.publish("plain", 10);
        log.world.run(ofMillis(500));
        List<SimDisk.Backup> old = copyVoters();
        cluster.start(witness);
        cluster.awaitHealthy();
        publishAndArchive(log, "plain", 8000);
        Map<String, byte[]> objects = Map.copyOf(log.world.objectStore().files());

        cluster.machine(witness).kill();
        log.world.objectStore().refuse(new Failure(Failure.Code.UNREACHABLE, "it is away"));
        startVotersOn(old);
        cluster.machine(witness).expectHalt();
        cluster.start(witness);
        cluster.awaitStatus("it is known", report -> report.waitingFor().contains("rolled back"));
        log.world.run(ofSeconds(5));
        log.world.objectStore().refuse(null);
        log.world.run(ofSeconds(30));

        assertThat(log.world.objectStore().files().equals(objects))
                .as("no object has been written or deleted")
                .isTrue();
    }

    @Test
    void objectsFromBeforeARecoveryGoOnceAnOperatorHasReleasedThem() {
        KeptLog log = new KeptLog(cluster);
        publishAndArchive(log, "plain", 100);
        site.killAll();
        List.of(1, 2).forEach(cluster::start);
        log.world.run(ofSeconds(5));
        cluster.await(site.client().admin().recover());
        cluster.awaitStatus("it goes on", report -> report.rootLeader() != 0);
        cluster.start(3);
        cluster.awaitHealthy();
        log.reconnect();
        log.trimAll();
        log.world.run(ofSeconds(5));
        assertThat(log.world.objectStore().files()).isNotEmpty();

        log.awaitArchive("it is empty", archive -> archive.bytes() == 0)
                .holds()
                .forEach(hold -> cluster.await(log.weft.admin().releaseHold(hold.id())));
        log.world.run(ofSeconds(5));

        assertThat(log.world.objectStore().files()).isEmpty();
    }

    /** Returns its disks, and leaves the original running. */
    private List<SimDisk.Backup> runACopyThatIsBehind(KeptLog log) {
        List<SimDisk.Backup> old = copyVoters();
        publishAndArchive(log, "plain", 10);
        return switchTo(log, switchTo(log, old));
    }

    private List<SimDisk.Backup> switchTo(KeptLog log, List<SimDisk.Backup> disks) {
        List<SimDisk.Backup> had = startVotersOn(disks);
        cluster.awaitHealthy();
        log.reconnect();
        log.world.run(ofSeconds(5));
        return had;
    }

    private static void publishAndArchive(KeptLog log, String topic, int keys) {
        log.publish(topic, keys);
        long end = log.cluster.status().end();
        log.awaitArchive("all is archived", archive -> archive.end() == end);
        log.world.run(ofSeconds(5));
    }

    private void pause(List<Integer> nodes) {
        nodes.forEach(node -> cluster.machine(node).pause());
        cluster.world().run(ofSeconds(8));
        nodes.forEach(node -> cluster.machine(node).resume());
    }

    private Set<String> objects() {
        return Set.copyOf(cluster.world().objectStore().files().keySet());
    }

    private List<SimDisk.Backup> copyVoters() {
        return VOTERS.stream().map(node -> site.disk(node).backUp()).toList();
    }

    /** Returns the disks that they had. */
    private List<SimDisk.Backup> startVotersOn(List<SimDisk.Backup> disks) {
        VOTERS.forEach(node -> cluster.machine(node).kill());
        List<SimDisk.Backup> had = copyVoters();
        VOTERS.forEach(node -> site.disk(node).restore(disks.get(node - 1)));
        VOTERS.forEach(cluster::start);
        return had;
    }
}
