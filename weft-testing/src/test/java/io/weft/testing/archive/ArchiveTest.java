package io.weft.testing.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.core.host.FileStore;
import io.weft.protocol.admin.DeleteTopics;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is copied into the archive and dropped from it, and what trims wait for. */
class ArchiveTest {
    private static final Failure AWAY = new Failure(Failure.Code.UNREACHABLE, "the store is away");

    @Test
    void itCostsNothingWhileNoTopicNeedsIt() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.publish("plain", 100);
        log.trimAll();
        assertThat(log.cluster.status().archive()).isNull();

        log.create("brief", Map.of("retention.time", "1s"));
        log.publish("brief", 100);
        log.world.run(Duration.ofSeconds(10));
        log.trimAll();
        assertThat(log.cluster.metric("weft.archive.written.bytes")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRaisedRetentionKeepsWhatTheLogStillHas(boolean hasObjectStore) {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, hasObjectStore).set("retention.bytes", "1MiB"));
        log.create("audit", KeptLog.FOR_EVER);
        for (int round = 0; round < 40; round++) {
            log.publish("audit", 100);
            log.publish("late", 100);
        }
        log.world.run(Duration.ofSeconds(30));
        long start = log.cluster.status().start();
        log.set("late", KeptLog.FOR_EVER);
        log.trimAll();

        assertThat(start == 0).isEqualTo(hasObjectStore);
        assertThat(log.read("late"))
                .isEqualTo(log.sent("late").stream()
                        .filter(sent -> sent.position() >= start)
                        .toList());
        assertThat(log.read("audit")).isEqualTo(log.sent("audit"));
    }

    @Test
    void aTopicWhoseMessagesAreAllArchivedIsNotEmpty() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.create("audit", KeptLog.FOR_EVER);
        log.publish("audit", 10);
        log.trimAll();

        assertThat(log.cluster.await(log.weft.admin().deleteEmptyTopics(List.of("audit"))))
                .isEmpty();
        log.cluster.ask(1, new DeleteTopics(List.of("audit"), 3, false));
        log.world.run(Duration.ofSeconds(5));
        assertThat(log.read("audit")).isEqualTo(log.sent("audit"));
    }

    @Test
    void aTopicWithIndexedKeysIsCopiedSoonAndKeepsWhatTheLogDoes() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.create("keyed", Map.of("index.keys", "true"));
        log.publish("keyed", 100);
        log.awaitArchive("it is copied", archive -> archive.end() == 100);

        log.cluster.await(log.weft.admin().trim(40));
        log.world.run(Duration.ofSeconds(1));
        assertThat(log.read("keyed")).isEqualTo(log.sent().subList(40, 100));
        log.trimAll();
        log.awaitArchive("its file is gone", archive -> archive.bytes() == 0);
    }

    @Test
    void expiredFilesLeaveTheDisks() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.create("audit", Map.of("retention.time", "30s"));
        log.publish("audit", 10_000);
        log.trimAll();
        log.world.run(Duration.ofSeconds(10));
        double copies = log.cluster.metric("weft.store.segments");
        assertThat(log.archive().bytes()).isGreaterThan(3_000_000);

        log.awaitArchive("the files have expired", archive -> archive.bytes() == 0);
        log.world.run(Duration.ofSeconds(5));
        assertThat(log.cluster.metric("weft.store.segments")).isLessThan(copies - 2.0 * 3_000_000 / 65_536);
    }

    @Test
    void aSizeLimitHoldsBeyondTheLogAlthoughOnePartitionIsIdle() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.create("sized", Map.of("retention.bytes", "200000"));
        for (int round = 0; round < 12; round++) {
            IntStream.range(0, 100).forEach(i -> log.send("sized", "busy", 1000));
            log.flush();
            log.trimAll();
        }
        log.awaitArchive("it has shrunk", archive -> archive.bytes() < 250_000);

        assertThat(log.read("sized"))
                .hasSizeBetween(195, 205)
                .endsWith(log.sent("sized").get(1199));
    }

    @Test
    void aTopicThatWasOverwrittenAHundredTimesStaysWithinTwiceItsLiveSize() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false).set("retention.bytes", "1MiB"));
        log.create("table", Map.of("compact", "true"));
        long liveBytes = 1000 * 400;
        for (int round = 1; round <= 100; round++) {
            log.publish("table", 1000);
            if (round % 10 == 0) {
                log.world.run(Duration.ofSeconds(3));
                assertThat(log.archive().bytes()).isLessThan(2 * liveBytes);
            }
        }
        log.trimAll();
        log.world.run(Duration.ofSeconds(15));

        assertThat(log.read("table")).isEqualTo(KeptLog.live(log.sent("table")));
    }

    @Test
    void nothingIsCompactedWithinKafkasLeastLag() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.create("table", Map.of("compact", "true", "kafka.min.compaction.lag.ms", "30000"));
        for (int round = 1; round <= 50; round++) {
            log.publish("table", 1);
            log.trimAll();
            log.world.run(Duration.ofSeconds(2));
            assertThat(log.read("table"))
                    .hasSizeLessThan(34)
                    .containsAll(log.sent().subList(Math.max(0, round - 12), round));
        }
    }

    @Test
    void moreKeysThanFitInMemoryTakeSeveralPasses() {
        SimCluster cluster = KeptLog.clusterOf(1, false);
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.COMPACTION_KEYS, 16 << 10));
        KeptLog log = new KeptLog(cluster);
        log.create("table", Map.of("compact", "true"));
        IntStream.range(0, 3).forEach(round -> log.publish("table", 1000));
        log.trimAll();
        log.world.run(Duration.ofSeconds(30));

        assertThat(log.read("table")).isEqualTo(KeptLog.live(log.sent("table")));
    }

    @Test
    void aTombstoneStaysForItsTimeAfterTheKeysMessagesHaveGone() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.create("table", Map.of("retention.time", "unlimited", "delete.retention.ms", "20000"));
        log.publish("table", 10);
        log.send("table", "key-3", 0);
        log.publish("table", 1);
        log.trimAll();
        log.world.run(Duration.ofSeconds(30));
        assertThat(log.read("table")).hasSize(12);

        log.set("table", Map.of("compact", "true"));
        log.world.run(Duration.ofSeconds(18));
        assertThat(log.read("table")).hasSize(10).isEqualTo(KeptLog.compacted(log.sent("table")));
        log.world.run(Duration.ofSeconds(5));
        assertThat(log.read("table")).hasSize(9).isEqualTo(KeptLog.live(log.sent("table")));
        assertThatThrownBy(() -> log.read(log.weft.reader().topics("table").from(5)))
                .hasStackTraceContaining("TrimmedException");
    }

    @Test
    void aStoreThatIsAwayShowsInTheStatusAndHoldsTrimsUntilItIsBack() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB"));
        log.world.objectStore().refuse(AWAY);
        log.publish("plain", 8000);
        assertThat(log.awaitArchive("it is stuck", archive -> !archive.problem().isEmpty())
                        .problem())
                .contains(AWAY.message());
        log.world.run(Duration.ofSeconds(40));
        assertThat(log.archive().localStart()).isZero();

        log.world.objectStore().refuse(null);
        log.awaitArchive(
                "it goes on",
                archive -> archive.localStart() > 0 && archive.problem().isEmpty());
        assertThat(log.read()).isEqualTo(log.sent());
    }

    @Test
    void aStoreThatHangsShowsInTheStatusWithinHalfAMinute() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
        log.world.objectStore().setDelay(FileStore.SILENCE);
        log.world.objectStore().refuse(AWAY);
        log.publish("plain", 10);
        log.world.run(Duration.ofSeconds(30));

        assertThat(log.archive().problem()).contains(AWAY.message());
    }

    @Test
    void fullDisksThenRefusePublishersAndLoseNothing() {
        SimCluster cluster =
                KeptLog.clusterOf(1, true).set("retention.bytes", "8MiB").set("disk.reserved.bytes", "32MiB");
        KeptLog log = new KeptLog(cluster);
        log.world.objectStore().refuse(AWAY);
        assertThat(fill(log)).hasMessageContaining("full");
        log.world.run(Duration.ofSeconds(150));
        assertThat(log.archive().localStart()).isZero();

        log.world.objectStore().refuse(null);
        long end = cluster.awaitStatus("there is room", report -> report.ready() && report.localStart() > 0)
                .end();
        assertThat(log.read()).hasSize((int) end);
    }

    @Test
    void aCopyHasReservedSpaceSoThatFullDisksCanBeTrimmed() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false).set("disk.reserved.bytes", "32MiB"));
        log.create("audit", KeptLog.FOR_EVER);
        log.publish("audit", 5000);
        assertThat(fill(log)).hasMessageContaining("full");

        log.trimAll();
        assertThat(log.read("audit")).isEqualTo(log.sent("audit"));
    }

    @Test
    void aForcedTrimLosesOnlyWhatWasNotCopiedAndReadersAreTold() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
        log.create("audit", KeptLog.FOR_EVER);
        log.publish("audit", 100);
        log.trimAll();
        List<KeptLog.Sent> copied = log.sent("audit");
        log.world.objectStore().refuse(AWAY);
        log.publish("audit", 100);
        assertThat(log.cluster.await(log.weft.admin().forceTrim(200))).isEqualTo(200);
        log.world.objectStore().refuse(null);

        assertThat(log.read("audit")).isEqualTo(copied);
        assertThatThrownBy(() -> log.read(log.weft.reader().topics("audit").from(150)))
                .hasStackTraceContaining("TrimmedException");
    }

    @ParameterizedTest
    @ValueSource(strings = {"index.keys", "compact"})
    void aSettingThatIsUndoneDuringASlowCopyDoublesNothing(String setting) {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
        log.create("audit", KeptLog.FOR_EVER);
        log.publish("audit", 100);
        log.awaitArchive("the log is copied", archive -> archive.end() == 100);
        log.world.objectStore().setUploadTime(Duration.ofSeconds(15));
        log.weft.admin().trim(60);
        log.world.run(Duration.ofSeconds(1));
        log.world.objectStore().setUploadTime(Duration.ZERO);
        log.send("audit", "later", 10);
        log.flush();

        log.set("audit", Map.of(setting, "true"));
        log.world.run(Duration.ofSeconds(8));
        assertThat(log.cluster.status().start()).isEqualTo(60);
        log.set("audit", Map.of(setting, "false"));
        long bytes = log.archive().bytes();
        log.world.run(Duration.ofSeconds(20));

        assertThat(log.archive().bytes()).isEqualTo(bytes);
        assertThat(log.read("audit")).isEqualTo(log.sent("audit"));
    }

    @Test
    void theLogsRetentionTimeExpiresTheStoresFilesAndNoOthers() {
        KeptLog log = new KeptLog(
                KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB").set("retention.time", "30s"));
        log.world.objectStore().files().put("another/000000000001-0", new byte[1]);
        log.publish("plain", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 0 && archive.end() == 8000);
        assertThat(log.cluster.status().start()).isZero();

        log.cluster.awaitStatus("the log has expired", report -> report.start() == 8000);
        log.world.run(Duration.ofSeconds(5));
        assertThat(log.world.objectStore().files()).containsOnlyKeys("another/000000000001-0");
    }

    @Test
    void anEmptiedStoreStopsTheArchiveUntilAllThatItHeldHasBeenGivenUp() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
        List<String> topics = IntStream.range(0, 300).mapToObj(i -> "old-" + i).toList();
        topics.forEach(topic -> log.create(topic, KeptLog.FOR_EVER));
        topics.forEach(topic -> log.publish(topic, 1));
        log.trimAll();
        log.world.run(Duration.ofSeconds(5));
        log.world.objectStore().files().clear();
        restartWith(log.cluster, log.archive().url());

        topics.subList(1, 300)
                .forEach(topic -> log.cluster.await(log.weft.admin().topics().delete(topic)));
        assertThat(log.awaitArchive("it is stuck", archive -> !archive.problem().isEmpty())
                        .problem())
                .contains("cannot read the archive's manifest");
        assertThatThrownBy(() -> log.read("old-0")).hasMessageContaining("cannot read the archive's manifest");

        log.cluster.await(log.weft.admin().topics().delete("old-0"));
        log.awaitArchive("it goes on", archive -> archive.problem().isEmpty());
        log.create("new", KeptLog.FOR_EVER);
        log.publish("new", 10);
        log.trimAll();
        assertThat(log.read("new")).isEqualTo(log.sent("new"));
    }

    @Test
    void aMistypedStoreCanBeCorrectedUntilItHoldsAFile() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
        log.world.objectStore().refuse(new Failure(Failure.Code.NOT_FOUND, "no such bucket"));
        log.publish("plain", 10);
        restartWith(log.cluster, "s3://right");
        log.world.objectStore().refuse(null);
        log.awaitArchive("all is archived", archive -> archive.end() == 10);

        restartWith(log.cluster, "s3://wrong");
        assertThat(log.awaitArchive("it is stuck", archive -> !archive.problem().isEmpty())
                        .problem())
                .contains("archive.url=s3://right");
    }

    private static void restartWith(SimCluster cluster, String url) {
        cluster.set("archive.url", url).machines().forEach(SimMachine::kill);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
    }

    /** Leaves the disks little room, and publishes until that is refused. */
    private static Throwable fill(KeptLog log) {
        log.cluster
                .machines()
                .forEach(machine -> machine.disk().setCapacity(machine.disk().usedBytes() + (56 << 20)));
        Publisher publisher = log.cluster.await(log.weft.publisher().openAsync());
        return Assertions.catchThrowable(() ->
                IntStream.range(0, 3000).forEach(i -> log.cluster.await(publisher.publish("plain", new byte[30_000]))));
    }
}
