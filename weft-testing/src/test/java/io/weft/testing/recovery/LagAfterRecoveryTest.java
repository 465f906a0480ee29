package io.weft.testing.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Lag;
import io.weft.testing.archive.KeptLog;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery has the index count afresh, above messages that only the archive still has. */
class LagAfterRecoveryTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLagCoversTheArchivedMessages(boolean hasObjectStore) throws IOException {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, hasObjectStore));
        DamagedArchive damaged = new DamagedArchive(log);
        log.create("orders", hasObjectStore ? Map.of() : Map.of("retention.time", "unlimited", "index.keys", "true"));
        log.publish("orders", 100);
        log.cluster.await(
                log.weft.reader().topics("orders").group("billing").from(10).openAsync());
        log.awaitArchive("all is archived", archive -> archive.end() == 100);
        damaged.lose(damaged.batchesOf(log.sent().get(50)));
        damaged.recover();

        assertCovers(log.lag("billing"), 90);
        log.publish("orders", 50);
        assertCovers(log.lag("billing"), 140);
        assertThat(log.read("orders")).hasSize(150);
    }

    private static void assertCovers(Lag lag, long unread) {
        assertThat(lag.messages()).as("%s", lag).isBetween(unread, lag.exact() ? unread : 2 * unread);
    }
}
