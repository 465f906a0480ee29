package io.weft.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.consensus.RaftConsensus;
import io.weft.core.host.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeMemoryTest {
    @Test
    void onlyASmallVoterTakesSnapshotsMoreOften() {
        assertThat(snapshotEntries(410 << 20) * RaftConsensus.MEMORY_BYTES_AN_ENTRY)
                .isBetween(8L << 20, 20L << 20);
        assertThat(snapshotEntries(4L << 30)).isEqualTo(8192);
    }

    private static int snapshotEntries(long heapBytes) {
        return new NodeMemory(new Settings(Map.of()), heapBytes, heapBytes)
                .fittedSettings()
                .get(RaftConsensus.SNAPSHOT_ENTRIES);
    }
}
