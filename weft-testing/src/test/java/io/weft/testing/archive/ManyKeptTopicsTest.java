package io.weft.testing.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Without an object store each file of a kept topic takes a row of the catalog, which no trim frees. */
class ManyKeptTopicsTest {
    @Test
    void smallFilesAreJoinedBeforeTheyFillTheCatalog() {
        SimCluster cluster = KeptLog.clusterOf(1, false);
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.CATALOG, 20 << 10));
        KeptLog log = new KeptLog(cluster);
        List<String> topics = IntStream.range(0, 60).mapToObj(i -> "kept-" + i).toList();
        topics.forEach(topic -> log.create(topic, KeptLog.FOR_EVER));

        for (int round = 0; round < 7; round++) {
            topics.forEach(topic -> log.send(topic, "key", 8));
            log.flush();
            log.trimAll();
            log.world.run(Duration.ofSeconds(20));
            assertThat(cluster.status().waitingFor()).as("after trim %d", round).isEmpty();
        }
        assertThat(log.read(topics.toArray(String[]::new))).isEqualTo(log.sent());
    }
}
