package io.weft.testing.recovery;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.archive.KeptLog;
import org.junit.jupiter.api.Test;

/** The cluster goes on while a recovery is planned, and replaces its checkpoints every second. */
class SlowPlanTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB"));

    @Test
    void aPlanForALostObjectEndsThoughTheStoreTakesLongerThanACheckpointLasts() {
        log.publish("plain", 1);
        log.awaitArchive("it is archived", archive -> archive.end() == 1);
        String first = log.world.objectStore().files().firstKey();
        log.publish("filler", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 0 && archive.end() == 8001);
        log.world.objectStore().files().remove(first);
        log.world.objectStore().setDelay(ofMillis(1500));
        keepPublishing();

        assertThat(DamagedArchive.givesUp(
                        new DamagedArchive(log).plan(), log.sent().get(0)))
                .isTrue();
    }

    private void keepPublishing() {
        log.send("filler", "key", 10);
        log.world.after(ofMillis(100), this::keepPublishing);
    }
}
