package io.weft.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.consensus.RaftConsensus;
import io.weft.core.host.Settings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeMemoryTest {
    @Test
    void onlyASmallVoterTakesSnapshotsMoreOften() {
        assertThat(snapshotEntries(410 << 20) * RaftConsensus.MEMORY_BYTES_AN_ENTRY)
                .isBetween(8L << 20, 20L << 20);
        assertThat(snapshotEntries(4L << 30)).isEqualTo(8192);
    }

    @Test
    void aCrowdGetsFurtherLanesOnlyWithCoresAndMemoryToSpare() {
        Settings settings = new Settings(Map.of("lanes", "1"));
        NodeMemory large = new NodeMemory(settings, 8L << 30, 8L << 30);

        assertThat(List.of(large.mostLanes(2), large.mostLanes(4), large.mostLanes(64)))
                .containsExactly(1, 2, 3);
        assertThat(new NodeMemory(settings, 400 << 20, 400 << 20).mostLanes(64)).isEqualTo(1);
    }

    private static int snapshotEntries(long heapBytes) {
        return new NodeMemory(new Settings(Map.of()), heapBytes, heapBytes)
                .fittedSettings()
                .get(RaftConsensus.SNAPSHOT_ENTRIES);
    }
}
