package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Once a restored cluster no longer says that it is copying, it needs no object of the original's. */
class AdoptionTest {
    private final SimCluster cluster = KeptLog.clusterOf(1, true);
    private final Site site = new Site(cluster);
    private final SortedMap<String, byte[]> bucket =
            cluster.world().objectStore().files();

    @Test
    void pagesThatListOnlyFilesOnTheBrokersAreCopied() {
        KeptLog log = new KeptLog(cluster.set("archive.url", ""));
        String[] topics = IntStream.range(0, 252).mapToObj(i -> "kept-" + i).toArray(String[]::new);
        Stream.of(topics).forEach(topic -> log.create(topic, KeptLog.FOR_EVER));
        Stream.of(topics).forEach(topic -> log.publish(topic, 1));
        log.trimAll();
        cluster.set("archive.url", "s3://bucket/log");
        site.restartAll();
        archiveFiles(log, 6);
        log.world.run(ofSeconds(5));
        Set<String> originals = Set.copyOf(bucket.keySet());

        restoreWithout(log, Set.of());
        log.awaitArchive("it has its own files", archive -> !archive.adopting());
        bucket.keySet().removeAll(originals);
        site.restartAll();

        assertThat(log.read(topics)).isEqualTo(log.sent(topics));
    }

    @Test
    void objectsThatArePutBackAreCopiedAndMeanwhileShownAsMissing() {
        KeptLog log = new KeptLog(cluster);
        Map<String, byte[]> missing = restoreWithoutATopic(log);
        assertThat(cluster.status().archive().adopting()).isTrue();
        assertThat(cluster.status().archive().problem()).contains("put it back");
        assertThatThrownBy(() -> site.backUp("second")).hasMessageContaining("still copying");

        bucket.putAll(missing);
        log.awaitArchive("it has its own files", archive -> !archive.adopting());
        assertThat(cluster.withoutHoles(site.backUp("second").end())).isEqualTo(101);
        bucket.keySet().removeAll(missing.keySet());
        site.restartAll();

        assertThat(log.read("audit")).isEqualTo(log.sent("audit"));
    }

    @Test
    void backupsGoOnOnceARecoveryHasGivenUpTheMissingObjects() {
        KeptLog log = new KeptLog(cluster);
        restoreWithoutATopic(log);

        new DamagedArchive(log).recover();

        assertThat(cluster.withoutHoles(site.backUp("second").end())).isEqualTo(101);
    }

    /** Returns the objects that are missing. */
    private Map<String, byte[]> restoreWithoutATopic(KeptLog log) {
        log.create("audit", KeptLog.FOR_EVER);
        log.publish("audit", 100);
        log.trimAll();
        log.world.run(ofSeconds(5));
        Map<String, byte[]> missing = new TreeMap<>(bucket);
        archiveFiles(log, 1);
        restoreWithout(log, missing.keySet());
        log.world.run(ofSeconds(20));
        return missing;
    }

    private static void archiveFiles(KeptLog log, int count) {
        for (int file = 0; file < count; file++) {
            log.publish("plain", 1);
            log.awaitArchive(
                    "it is archived", archive -> archive.end() == log.sent().size());
        }
    }

    private void restoreWithout(KeptLog log, Set<String> objects) {
        site.backUp("backup");
        site.wipeAll();
        bucket.keySet().removeAll(objects);
        site.restore("backup", 1, 2, 3);
        site.restartAll();
        log.reconnect();
    }
}
