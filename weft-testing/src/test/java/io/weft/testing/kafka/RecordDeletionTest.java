package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** {@code DeleteRecords} hides no record at or after its offset. */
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
}
