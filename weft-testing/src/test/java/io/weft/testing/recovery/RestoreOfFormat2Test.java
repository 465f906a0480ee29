package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The backup is of a cluster of format 2 whose log is at its limit, where any copy that counts would trim it. */
class RestoreOfFormat2Test {
    private static final int START = 1142;
    private static final int END = 1720;

    @Test
    void aBrokerThatStartsLateCostsNoMessage() throws IOException {
        SimCluster cluster = StoredCluster.load(Map.of());
        int late = cluster.addNode("broker");
        Site site = new Site(cluster);
        for (var file : StoredCluster.files(StoredCluster.FOLDER.resolve("trimmed/format2-backup.zip"))
                .entrySet()) {
            StoredCluster.put(cluster.clientMachine("vault").disk(), file.getKey(), file.getValue());
        }

        site.restore("backup", 1, 2, 3, late);
        cluster.ids().stream().filter(node -> node != late).forEach(cluster::start);
        cluster.world().run(ofSeconds(60));

        assertThat(cluster.status().start()).isEqualTo(START);
        assertThat(cluster.status().underReplicatedSegments()).isZero();
        cluster.start(late);
        cluster.awaitHealthy();
        assertThat(site.read()).hasSize(END - START);
    }
}
