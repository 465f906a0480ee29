package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredArchive;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.DeleteRecordsResponse;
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

    @Test
    void duringAnUpgradeACutAmongThoseFilesFailsUnlessTheyAreHidden() throws IOException {
        SimCluster cluster = new StoredArchive("e084fb6b", StoredArchive.Kind.BROKERS).load();
        cluster.machine(3).speakRelease(4);
        KeptLog log = new KeptLog(cluster);
        cluster.await(log.weft.admin().topics().create("t", 1, KeptLog.FOR_EVER));
        log.publish("t", 20);
        log.trimAll();
        log.publish("t", 20);
        long start = log.sent("t").get(30).position();
        cluster.await(log.weft.admin().forceTrim(start));
        SimFetching listener = new SimFetching(cluster, 1);
        TopicPartition partition = new TopicPartition("t", 0);
        assertThat(cluster.node(1).format()).isEqualTo(4);

        assertThat(cluster.await(listener.deleteRecords(partition, 0))).isEqualTo(start);
        assertThat(cluster.await(listener.deleteRecords(partition, 10)))
                .isEqualTo(DeleteRecordsResponse.INVALID_LOW_WATERMARK);
        assertThat(log.read("t")).hasSize(30);

        assertThat(cluster.await(listener.deleteRecords(partition, start + 5))).isEqualTo(start + 5);
        assertThat(cluster.await(listener.deleteRecords(partition, 10))).isEqualTo(start + 5);
        assertThat(log.read("t")).hasSize(5);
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
