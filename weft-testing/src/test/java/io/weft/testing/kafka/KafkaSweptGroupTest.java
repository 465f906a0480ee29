package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A group without members that is in use while the listener sweeps, here every two seconds. */
@Timeout(120)
@Isolated
class KafkaSweptGroupTest {
    @Test
    void twoStandaloneConsumersAreNeverRefused(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 1, false, "kafka.group.expiry=32s")) {
            cluster.create("g", 2);
            try (Line older = new Line(cluster.port(1))) {
                assertThat(commit(older, 0)).isEqualTo(Errors.NONE);
                try (Line newer = new Line(cluster.port(1))) {
                    for (int round = 0; round < 50; round++) {
                        assertThat(commit(newer, 1)).isEqualTo(Errors.NONE);
                        Thread.sleep(100);
                        assertThat(commit(older, 0)).isEqualTo(Errors.NONE);
                    }
                }
            }
        }
    }

    private static Errors commit(Line line, int partition) throws IOException {
        OffsetCommitRequestData request = OnThreeListeners.commitOf("g", new JoinGroupResponseData(), 1);
        request.topics().get(0).partitions().get(0).setPartitionIndex(partition);
        return OnThreeListeners.error(line.call(request, 8, OffsetCommitResponseData.class));
    }
}
