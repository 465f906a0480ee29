package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** A client sends each listener its own partitions. The last partition has never had a record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyingACompactedTopicDoesNotWaitForItsLag(boolean isOneCall) {
        KeptLog log = tableWithARecordInEach("86400000", 4);
        SimFetching listener = new SimFetching(log.cluster, 1);

        List<DeleteRecordsPartitionResult> results = (isOneCall
                        ? Stream.of(IntStream.range(0, 4))
                        : IntStream.range(0, 4).mapToObj(IntStream::of))
                .map(partitions -> listener.deleteRecords("t", partitions, -1, 30_000)).toList().stream()
                        .flatMap(call -> log.cluster.await(call).stream())
                        .toList();

        assertThat(results)
                .extracting(DeleteRecordsPartitionResult::lowWatermark)
                .containsExactly(1L, 1L, 1L, 0L);
        assertThat(log.read("t")).isEmpty();
    }

    @Test
    void aDeletionInOnePartitionOfACompactedTopicHoldsForWeftsReadersWhenItReturns() {
        KeptLog log = tableWithARecordInEach("0", 3);

        assertThat(deleteLastPartition(log)).isEqualTo(Errors.NONE);

        assertThat(log.read("t")).isEqualTo(log.sent("t").subList(0, 2));
    }

    @Test
    void itFailsWhileTheLagHoldsThatUp() {
        KeptLog log = tableWithARecordInEach("86400000", 3);

        assertThat(deleteLastPartition(log)).isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(deleteLastPartition(log)).isEqualTo(Errors.REQUEST_TIMED_OUT);

        log.set("t", Map.of("kafka.min.compaction.lag.ms", "0"));
        assertThat(deleteLastPartition(log)).isEqualTo(Errors.NONE);
        assertThat(log.read("t")).isEqualTo(log.sent("t").subList(0, 2));
    }

    /** Of its first three partitions. */
    private static KeptLog tableWithARecordInEach(String lagMs, int partitions) {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.cluster.await(log.weft
                .admin()
                .topics()
                .create(
                        "t",
                        partitions,
                        Map.of("compact", "true", "retention.time", "7d", "kafka.min.compaction.lag.ms", lagMs)));
        for (int partition = 0; partition < 3; partition++) {
            log.send("t", KeptLog.keyOf(partition, partitions), 10);
            log.world.run(ofSeconds(1));
        }
        return log;
    }

    private static Errors deleteLastPartition(KeptLog log) {
        return Errors.forCode(log.cluster
                .await(new SimFetching(log.cluster, 1).deleteRecords("t", IntStream.of(2), 1, 30_000))
                .get(0)
                .errorCode());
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
