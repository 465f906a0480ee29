package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code DeleteRecords} hides the records below its offset, and no others. */
class RecordDeletionTest {
    @Test
    void anOffsetBelowAForcedTrimsLossLeavesTheArchivedRecordsAfterIt() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.cluster.await(log.weft.admin().topics().create("t", 1, KeptLog.FOR_EVER));
        log.publish("t", 100);
        log.trimAll();
        List<Long> archived = log.sent("t").stream().map(Sent::position).toList();
        log.publish("t", 20);
        log.cluster.await(log.weft.admin().forceTrim(110));

        log.cluster.await(new SimFetching(log.cluster, 1).deleteRecords(new TopicPartition("t", 0), 5));

        assertThat(log.read("t")).extracting(Sent::position).containsAll(archived.subList(5, 100));
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/keep-purged-compacted-topic-still-delivered.md",
            withExceptions = AssertionError.class)
    void emptyingACompactedTopicDoesNotWaitForItsLag() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.create("t", Map.of("compact", "true", "retention.time", "7d", "kafka.min.compaction.lag.ms", "86400000"));
        for (int partition = 0; partition < 3; partition++) {
            log.send("t", KeptLog.keyOf(partition, 3), 10);
            log.world.run(ofSeconds(1));
        }

        assertThat(log.cluster.await(new SimFetching(log.cluster, 1).deleteAllRecords("t", 3)))
                .containsExactly(1L, 1L, 1L);
        log.world.run(ofSeconds(45));

        assertThat(log.read("t")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 10, 20, 25, 35, 55})
    void theFilesBeforeAndBetweenLossesAreCutAtTheOffset(long offset) {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.cluster.await(log.weft.admin().topics().create("t", 1, KeptLog.FOR_EVER));
        for (long end : List.of(30L, 60L)) {
            log.publish("t", 20);
            log.trimAll();
            log.publish("t", 10);
            log.cluster.await(log.weft.admin().forceTrim(end));
        }
        log.publish("t", 10);
        List<Long> kept = log.read("t").stream().map(Sent::position).toList();
        assertThat(kept).hasSize(50);

        log.cluster.await(new SimFetching(log.cluster, 1).deleteRecords(new TopicPartition("t", 0), offset));

        assertThat(log.read("t"))
                .extracting(Sent::position)
                .isEqualTo(kept.stream().filter(position -> position >= offset).toList());
    }
}
