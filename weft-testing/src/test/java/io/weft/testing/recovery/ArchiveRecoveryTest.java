package io.weft.testing.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.PlannedRecovery;
import io.weft.core.archive.HoldClock;
import io.weft.testing.archive.KeptLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and recoveries of a cluster that uses the archive. */
class ArchiveRecoveryTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupHasTheArchiveAlthoughItsFilesHaveBeenReplacedSince(boolean hasObjectStore) {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, hasObjectStore));
        Site site = backUpAndOverwrite(log);
        List<String> objects = List.copyOf(log.world.objectStore().files().keySet());

        site.wipeAll();
        site.restore("backup", 1, 2, 3);
        site.restartAll();
        log.reconnect();
        assertThat(log.read("table")).isEqualTo(log.sent("table").subList(0, 200));

        int sentBefore = log.sent("table").size();
        overwrite(log);
        assertThat(log.read("table")).isEqualTo(log.sent("table").subList(sentBefore, sentBefore + 200));
        assertThat(log.world.objectStore().files().keySet().containsAll(objects))
                .as("the other history's files stay")
                .isTrue();
    }

    @Test
    void onlyTheLatestObjectIsLeftEightDaysAfterABackupIsReplaced() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
        backUpAndOverwrite(log).backUp("backup");
        assertThat(log.world.objectStore().files()).hasSize(2);

        HoldClock.advance(log.cluster, Duration.ofDays(8));
        assertThat(log.world.objectStore().files()).hasSize(1);
    }

    @Test
    void aRecoveryNamesTheLostFilesAndTheRestIsReadAndCompactedOn() {
        KeptLog log = new KeptLog(LossRecoveryTest.cluster(1).set("segment.bytes", "1MiB"));
        log.create("table", Map.of("compact", "true"));
        log.publish("table", 20_000);
        log.trimAll();
        log.world.run(Duration.ofSeconds(40));
        for (int node : List.of(4, 5)) {
            log.cluster.machine(node).cutPower();
            log.cluster.machine(node).disk().wipe();
        }
        List.of(4, 5).forEach(log.cluster::start);
        log.world.run(Duration.ofSeconds(5));

        PlannedRecovery recovery = log.cluster.await(log.weft.admin().planRecovery(work -> {}));
        assertThat(recovery.lostArchiveSegments()).isPositive();
        log.cluster.await(recovery.accept());
        log.cluster.awaitHealthy();
        log.world.run(Duration.ofSeconds(5));
        log.reconnect();

        List<KeptLog.Sent> left = log.read("table");
        assertThat(left.size()).isBetween(5000, 19_999);
        assertThat(left)
                .isEqualTo(log.sent("table").stream()
                        .filter(sent -> !DamagedArchive.givesUp(recovery, sent))
                        .toList());
        assertThatThrownBy(() -> log.read(log.weft.reader().topics("table").from(1)))
                .hasStackTraceContaining("TrimmedException");
        log.publish("table", 20_000);
        log.trimAll();
        log.world.run(Duration.ofSeconds(40));
        assertThat(log.read("table")).isEqualTo(log.sent("table").subList(20_000, 40_000));
    }

    private static Site backUpAndOverwrite(KeptLog log) {
        Site site = new Site(log.cluster);
        log.create("table", Map.of("compact", "true"));
        overwrite(log);
        site.backUp("backup");
        log.world.run(Duration.ofSeconds(61));
        overwrite(log);
        return site;
    }

    private static void overwrite(KeptLog log) {
        log.publish("table", 200);
        log.trimAll();
        log.world.run(Duration.ofSeconds(15));
    }
}
