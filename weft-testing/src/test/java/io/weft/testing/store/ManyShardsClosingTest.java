package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

/** While a segment stays closing, idle shards get a new generation every two seconds, which would cut their checkpoints short. */
class ManyShardsClosingTest {
    @Test
    void aLostBrokersSegmentsCloseAndTheShardsAreThenLeftAlone() {
        FilledCluster filled = new FilledCluster(FilledCluster.withBrokers(3).set("shards", "96")).publish(60);
        filled.destroy(4);
        filled.run(12);

        Status.Report report = filled.cluster.status();
        List<Status.Shard> shards = report.shards();
        assertThat(shards).hasSize(96);
        assertThat(report.underReplicatedSegments()).isZero();
        filled.run(6);
        assertThat(filled.cluster.status().shards()).isEqualTo(shards);
    }
}
