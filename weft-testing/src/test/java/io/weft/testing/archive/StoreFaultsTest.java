package io.weft.testing.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An object store that is slow or away, or that is not the same for all nodes. */
class StoreFaultsTest {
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
