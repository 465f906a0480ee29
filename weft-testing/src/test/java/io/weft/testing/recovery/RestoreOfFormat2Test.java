package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.view.Upgrade;
import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import java.io.IOException;
import java.util.Map;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;

/** The backup is of a cluster of release 0.2 whose log is at its limit, where any copy that counts would trim it. */
class RestoreOfFormat2Test {
    @Test
    void aBrokerThatStartsLateCostsNoMessage() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("a0de73b.zip")));
        int late = cluster.addNode("broker");
        cluster.machine(late).speakRelease(2);
        Site site = new Site(cluster);
        site.restartAll();
        cluster.await(site.client().admin().changeSettings(Map.of("retention.bytes", "1MiB")));
        for (int i = 0; i < 80; i++) {
            site.publish("run" + i, 14);
        }
        cluster.world().run(ofSeconds(12));
        assertThat(cluster.node(1).format()).isEqualTo(2);
        Snapshot taken = site.backUp("backup");
        site.wipeAll();
        cluster.machine(late).speakRelease(Upgrade.NEWEST_FORMAT);
        site.restore("backup", 1, 2, 3, late);

        cluster.ids().stream().filter(node -> node != late).forEach(cluster::start);
        cluster.world().run(ofSeconds(60));

        assertThat(cluster.status().start()).isEqualTo(taken.start());
        assertThat(cluster.status().underReplicatedSegments()).isZero();
        cluster.start(late);
        cluster.awaitHealthy();
        SortedMap<Long, String> log = site.read();
        assertThat(log).hasSize((int) (taken.end() - taken.start()));
    }
}
