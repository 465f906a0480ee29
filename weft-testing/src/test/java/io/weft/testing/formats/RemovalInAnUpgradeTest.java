package io.weft.testing.formats;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.testing.cluster.SimCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The last node of release 0.2 is dead, and its file alone gave {@code retention.time}. */
class RemovalInAnUpgradeTest {
    @Test
    void itIsNotRemovedUntilAnAdminHasChosenTheValue() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("a0de73b.zip")));
        int old = cluster.addNode("root");
        cluster.machine(old).speakRelease(2);
        cluster.machine(3).speakRelease(2);
        cluster.set("retention.time", "1h").ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(5));
        long start = cluster.status().start();
        cluster.machine(3).speakRelease(3);
        for (int node : List.of(1, 2, 3)) {
            cluster.stop(node);
            cluster.set(node, "retention.time", "10s").start(node);
            cluster.awaitHealthy();
        }
        cluster.stop(old);
        cluster.world().run(ofSeconds(5));
        Admin admin = cluster.client("operator").admin();

        assertThatThrownBy(() -> cluster.await(admin.remove(old)))
                .hasMessageContaining("retention.time from 1h to 10s");

        cluster.await(admin.changeSettings(Map.of("retention.time", "1h")));
        cluster.await(admin.remove(old));
        cluster.world().run(ofSeconds(30));
        assertThat(cluster.node(1).format()).isEqualTo(3);
        assertThat(cluster.status().start()).isEqualTo(start);
    }
}
