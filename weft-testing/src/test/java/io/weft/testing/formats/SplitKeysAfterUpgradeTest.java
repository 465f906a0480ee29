package io.weft.testing.formats;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.5 wrote three compacted topics, and trimmed the log. Each has the keys "split" and "live" in partition 0, and in partition 1
 * a tombstone of "split" that has outlived its 30 seconds. In "hidden" a floor hides it. So it does in "lagging", which has since got a
 * compaction lag of a day.
 */
class SplitKeysAfterUpgradeTest {
    private final KeptLog log;

    SplitKeysAfterUpgradeTest() throws IOException {
        log = new KeptLog(StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("split/c8f3c50e.zip"))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"hidden", "lagging"})
    void aKeyWhoseTombstoneIsHiddenStaysDeleted(String topic) {
        assertThat(KeptLog.live(log.read(topic))).map(Sent::key).containsExactly("live");
        log.world.run(ofSeconds(10));
        assertThat(log.read(topic)).map(Sent::key).containsExactly("live");
    }

    @Test
    void aTombstoneGetsItsWholeTimeOnceItsValueIsFlagged() {
        log.world.run(ofSeconds(20));
        assertThat(log.read("expired")).map(Sent::key).containsExactly("live", "split");
        log.world.run(ofSeconds(30));
        assertThat(log.read("expired")).map(Sent::key).containsExactly("live");
    }
}
