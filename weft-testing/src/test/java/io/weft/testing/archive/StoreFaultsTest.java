package io.weft.testing.archive;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.Lag;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.core.archive.HoldClock;
import io.weft.core.host.FileStore;
import io.weft.protocol.front.Status;
import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An object store that is slow or away, or that is not the same for all nodes. */
class StoreFaultsTest {
    private static final Failure AWAY = new Failure(Failure.Code.UNAVAILABLE, "the store is away");
    private static final String OTHER = "http://127.0.0.1:9";

    private final SimCluster cluster = KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB");

    @Test
    void anUploadMayTakeMinutes() {
        KeptLog log = new KeptLog(cluster);
        log.world.objectStore().setUploadTime(ofSeconds(130));

        log.publish("plain", 10);
        log.world.run(ofSeconds(160));

        assertThat(log.archive().end()).isEqualTo(10);
    }

    @Test
    void anUploadThatLandsLongAfterItsJobWasFencedIsDeleted() {
        cluster.ids().forEach(node -> cluster.set(node, "roles", "root,broker,sequencer"));
        int archiver = cluster.addNode("archiver");
        KeptLog log = new KeptLog(cluster);
        log.world.objectStore().setUploadTime(ofSeconds(140));
        log.publish("plain", 10);
        log.world.runUntil("it uploads", ofSeconds(30), () -> cluster.metric("weft.archive.written.bytes") > 0);
        cluster.machine(archiver).pause();
        log.world.objectStore().setUploadTime(Duration.ZERO);
        log.trimAll();
        log.world.run(ofSeconds(140));

        cluster.machine(archiver).resume();
        log.world.run(ofSeconds(10));

        assertThat(log.world.objectStore().files()).isEmpty();
    }

    @Test
    void anArchiverWithAnotherEndpointStoresNothing() {
        KeptLog log = new KeptLog(cluster);
        log.publish("plain", 10);
        log.awaitArchive("it is archived", archive -> archive.end() == 10);
        restartWith(3, "archive.endpoint", OTHER);

        for (int round = 0; round < 10; round++) {
            log.publish("plain", 10);
            log.awaitArchive(
                    "it is archived", archive -> archive.end() == log.sent().size());
        }

        assertThat(log.world.objectStore(OTHER).files()).isEmpty();
    }

    @Test
    void aNodeWithAnotherUrlTellsNoReaderThatFilesAreMissing() {
        KeptLog log = new KeptLog(cluster);
        List<String> topics = IntStream.range(0, 6).mapToObj(i -> "t" + i).toList();
        topics.forEach(topic -> log.publish(topic, 10));
        pushOut(log);

        cluster.set(3, "archive.endpoint", OTHER);
        restartWith(3, "archive.url", "s3://bucket/lgo");

        topics.forEach(topic -> assertThat(log.read(topic)).isEqualTo(log.sent(topic)));
    }

    @Test
    void aNodeWithAnotherEndpointTellsNoReaderThatFilesAreMissing() {
        KeptLog log = new KeptLog(cluster);
        List<String> topics = IntStream.range(0, 6).mapToObj(i -> "t" + i).toList();
        topics.forEach(topic -> log.publish(topic, 10));
        pushOut(log);

        restartWith(3, "archive.endpoint", OTHER);
        log.reconnect();

        topics.forEach(topic -> assertThat(log.read(topic)).isEqualTo(log.sent(topic)));
    }

    @Test
    void sequencersStandInForAnArchiverThatCannotReachTheStore() {
        cluster.ids().forEach(node -> cluster.set(node, "roles", "root,broker,sequencer"));
        cluster.set(cluster.addNode("archiver"), "archive.endpoint", OTHER);
        KeptLog log = new KeptLog(cluster);
        log.world.objectStore(OTHER).refuse(AWAY);

        log.publish("plain", 10);
        log.world.run(ofSeconds(40));

        assertThat(log.archive().end()).isEqualTo(10);
    }

    @Test
    void readersOfWhatTheBrokersHaveNeedNoPageOfTheManifest() {
        KeptLog log = new KeptLog(cluster);
        List<String> topics = IntStream.range(0, 280).mapToObj(i -> "t" + i).toList();
        topics.forEach(topic -> log.create(topic, Map.of("compact", "true")));
        topics.forEach(topic -> log.publish(topic, 1));
        log.publish("plain", 1);
        log.world.run(ofSeconds(20));

        log.world.objectStore().refuse(AWAY);
        cluster.machines().forEach(SimMachine::kill);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();

        assertThat(readSoon(log, log.weft.reader().topics("t7"))).isOne();
        assertThat(readSoon(log, firstKeyOf(log, "plain"))).isOne();
    }

    @Test
    void aReadOfOneKeyOnTheBrokersDoesNotWaitForAStoreThatHangs() {
        KeptLog log = new KeptLog(cluster);
        log.publish("plain", 5);
        log.awaitArchive("it is archived", archive -> archive.end() == 5);

        log.world.objectStore().setDelay(FileStore.SILENCE);
        log.world.objectStore().refuse(AWAY);

        assertThat(readSoon(log, firstKeyOf(log, "plain"))).isOne();
    }

    @Test
    void aTimeWhoseMessagesAreOnTheBrokersNeedsNoStore() {
        KeptLog log = new KeptLog(cluster);
        log.publish("plain", 10);
        pushOut(log);
        log.world.run(ofSeconds(5));
        Instant since = Instant.ofEpochMilli(SimMachine.FIRST_WALL_MS).plusNanos(log.world.nowNs());
        log.world.run(ofSeconds(5));
        log.publish("plain", 3);
        long first = log.sent("plain").get(10).position();
        groupAt(log, "g", "plain", first + 3);
        log.world.objectStore().refuse(AWAY);

        CompletableFuture<Long> reset = log.weft.groups().resetToKeptAsync("g", since);
        log.world.run(ofSeconds(5));

        assertThat(reset).isCompletedWithValue(first);
        assertThat(readSoon(log, log.weft.reader().topics("plain").from(since))).isEqualTo(3);
        assertThat(readSoon(log, log.weft.reader().topics("plain", "filler").group("g")))
                .as("a member with other topics")
                .isEqualTo(3);
    }

    @Test
    void aGroupInAStoreThatIsAwayDoesNotHideTheLagOfOthers() {
        KeptLog log = new KeptLog(cluster);
        log.publish("old", 100);
        GroupInfo idle = groupAt(log, "idle", "old", 10);
        pushOut(log);
        log.publish("new", 100);
        GroupInfo live = groupAt(log, "live", "new", log.sent("new").get(10).position());

        log.world.objectStore().refuse(AWAY);
        CompletableFuture<Map<String, Lag>> lags = log.weft.groups().lagsAsync(List.of(idle, live), false);
        log.world.run(ofSeconds(40));

        assertThat(lags)
                .isCompletedWithValueMatching(all ->
                        all.get("live").messages() == 90 && all.get("idle").messages() >= 90);
    }

    @Test
    void aTrimInAStoreThatIsAwayStillNamesWhatAGroupMayLose() {
        KeptLog log = new KeptLog(cluster);
        log.publish("old", 100);
        GroupInfo idle = groupAt(log, "idle", "old", 10);
        pushOut(log);
        log.world.objectStore().refuse(AWAY);

        assertThat(cluster.await(log.weft.groups().lagsAsync(List.of(idle), false, 60))
                        .get("idle")
                        .messages())
                .isEqualTo(50);
    }

    @Test
    void oneNodeDoesNotTakeAwayAStoreThatHasNoFileYet() {
        cluster.ids().forEach(node -> cluster.set(node, "roles", "root,broker"));
        List<Integer> naming = List.of(cluster.addNode("sequencer"), cluster.addNode("sequencer"));
        int lacking = cluster.addNode("sequencer");
        KeptLog log = new KeptLog(cluster.set(lacking, "archive.url", ""));
        log.awaitArchive("it has a store", archive -> !archive.url().isEmpty());
        log.world.objectStore().refuse(AWAY);
        log.publish("plain", 8000);

        naming.forEach(node -> cluster.machine(node).kill());
        log.world.run(ofSeconds(10));
        cluster.machine(lacking).kill();
        cluster.start(lacking);
        log.world.run(ofSeconds(30));

        assertThat(cluster.status().start()).isZero();
    }

    @Test
    void anObjectThatCannotBeDeletedKeepsNoOther() {
        KeptLog log = new KeptLog(cluster);
        for (int file = 0; file < 20; file++) {
            log.publish("plain", 1);
            log.awaitArchive(
                    "it is archived", archive -> archive.end() == log.sent().size());
        }
        List<String> locked =
                log.world.objectStore().files().keySet().stream().limit(16).toList();
        locked.forEach(log.world.objectStore()::lock);

        log.trimAll();
        log.world.run(ofSeconds(30));

        assertThat(log.world.objectStore().files().keySet()).containsExactlyElementsOf(locked);
        assertThat(log.archive().problem()).contains("access denied");
    }

    @Test
    void thousandsOfObjectsThatCannotBeDeletedStopNothingAndGoLater() {
        KeptLog log = new KeptLog(cluster);
        List<String> topics =
                IntStream.range(0, 2200).mapToObj(i -> "kept-" + i).toList();
        log.world.objectStore().setDelay(Duration.ofMillis(1));
        topics.forEach(topic -> log.create(topic, KeptLog.FOR_EVER));
        topics.forEach(topic -> log.publish(topic, 1));
        log.trimAll();
        log.world.run(ofSeconds(2));
        Set<String> locked = Set.copyOf(log.world.objectStore().files().keySet());
        locked.forEach(log.world.objectStore()::lock);
        topics.forEach(topic -> cluster.await(log.weft.admin().topics().delete(topic)));
        log.world.run(ofSeconds(60));

        log.publish("plain", 1);
        log.awaitArchive(
                "it is archived", archive -> archive.end() == log.sent().size());
        String later = log.world.objectStore().files().lastKey();
        log.trimAll();
        log.world.run(ofSeconds(15));
        assertThat(log.world.objectStore().files().containsKey(later)).isFalse();
        assertThat(log.archive().holds()).anyMatch(hold -> hold.purpose().contains("refused"));

        log.world.objectStore().unlockAll();
        HoldClock.advance(cluster, Duration.ofHours(1));
        log.world.runUntil(
                "no file is left",
                ofSeconds(60),
                () -> log.world.objectStore().files().isEmpty());
    }

    @Test
    void aClockThatWasAheadDoesNotPutOffSweeps() {
        KeptLog log = new KeptLog(cluster);
        cluster.machines().forEach(machine -> machine.stepClock(Duration.ofDays(8)));
        log.publish("plain", 10);
        log.trimAll();
        cluster.machines().forEach(machine -> machine.stepClock(Duration.ofDays(-8)));
        double written = cluster.metric("weft.archive.written.bytes");
        log.publish("plain", 10);
        log.world.runUntil("it uploads", ofSeconds(30), () -> cluster.metric("weft.archive.written.bytes") > written);

        cluster.machines().forEach(SimMachine::kill);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        log.trimAll();
        log.archive().holds().stream()
                .filter(Status.Hold::awaitsRelease)
                .forEach(hold -> cluster.await(log.weft.admin().releaseHold(hold.id())));
        log.world.run(ofSeconds(130));

        assertThat(log.world.objectStore().files()).isEmpty();
    }

    @Test
    void oneAddedNodeDoesNotGiveTheClusterAStore() {
        KeptLog log = new KeptLog(cluster.set("archive.url", ""));
        int added = cluster.addNode("broker,sequencer,archiver");

        cluster.set(added, "archive.url", "s3://bucket/another").start(added);
        log.publish("plain", 10);
        log.world.run(ofSeconds(20));

        assertThat(log.world.objectStore().files().keySet()).isEmpty();
    }

    @Test
    void theArchiveGoesOnWithoutItsOldestFiles() {
        KeptLog log = new KeptLog(cluster);
        for (int file = 0; file < 11; file++) {
            log.publish("plain", 1);
            log.awaitArchive(
                    "it is archived", archive -> archive.end() == log.sent().size());
        }
        SortedMap<String, byte[]> files = log.world.objectStore().files();
        files.headMap(files.lastKey()).clear();
        cluster.machines().forEach(SimMachine::kill);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();

        log.publish("plain", 1);
        log.world.run(ofSeconds(20));

        assertThat(log.archive().end()).isEqualTo(12);
    }

    @Test
    void theStatusHasTheStoresSettingsForANewNode() {
        KeptLog log = new KeptLog(cluster.set("archive.endpoint", OTHER));

        assertThat(log.awaitArchive("it has a store", archive -> !archive.url().isEmpty())
                        .nodeSettings())
                .containsExactly("archive.url=s3://bucket/log", "archive.endpoint=" + OTHER);
    }

    private GroupInfo groupAt(KeptLog log, String group, String topic, long position) {
        cluster.await(cluster.await(log.weft.reader().topics(topic).group(group).openAsync())
                .closeAsync());
        cluster.await(log.weft.groups().resetAsync(group, position));
        return cluster.await(log.weft.groups().describeAsync(group));
    }

    private static ReaderBuilder firstKeyOf(KeptLog log, String topic) {
        return log.weft.reader().topics(topic).key("key-0".getBytes(StandardCharsets.UTF_8));
    }

    /** How many messages a reader gets in five seconds. */
    private int readSoon(KeptLog log, ReaderBuilder builder) {
        Reader reader = cluster.await(builder.openAsync());
        List<Long> positions = new ArrayList<>();
        for (int polls = 0; polls < 50; polls++) {
            log.world.run(ofMillis(100));
            reader.poll(Duration.ZERO).forEach(message -> positions.add(message.position()));
        }
        return positions.size();
    }

    /** Publishes until all that the log has now has left the brokers' disks. */
    private void pushOut(KeptLog log) {
        long end = cluster.status().end();
        log.publish("filler", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() >= end);
    }

    private void restartWith(int node, String key, String value) {
        cluster.stop(node);
        cluster.set(node, key, value).start(node);
        cluster.awaitHealthy();
    }
}
