package io.weft.testing.formats;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Admin;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Before format 3, a copy beyond a broker's limit trims the log. This log is at its limit, and the fourth node is not upgraded. */
class RepairInAnUpgradeTest {
    private final SimCluster cluster =
            StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("a0de73b.zip")));
    private final int old = cluster.addNode("broker");
    private final Admin admin;

    RepairInAnUpgradeTest() throws IOException {
        cluster.machine(old).speakRelease(2);
        cluster.machine(3).speakRelease(2);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        Weft weft = cluster.client("app");
        admin = weft.admin();
        cluster.await(admin.changeSettings(Map.of("retention.bytes", "1MiB")));
        for (int i = 0; i < 80; i++) {
            Publisher publisher = cluster.await(weft.publisher().openAsync());
            for (int j = 0; j < 10; j++) {
                cluster.await(publisher.publish("t", new byte[4096]));
            }
        }
        cluster.world().run(ofSeconds(12));
        cluster.awaitHealthy();
        assertThat(cluster.node(1).format()).isEqualTo(2);
    }

    @Test
    void aShortOutageTrimsNothingAndALostBrokerIsRepaired() {
        long start = cluster.status().start();

        cluster.machine(old).kill();
        cluster.world().run(ofSeconds(25));
        assertThat(cluster.status().start()).isEqualTo(start);
        assertThat(cluster.status().underReplicatedSegments()).isPositive();

        cluster.world().run(ofSeconds(20));
        assertThat(cluster.status().underReplicatedSegments()).isZero();
        cluster.await(admin.remove(old));
    }

    /** The others would keep those copies, and so reach their limits sooner than the log's size calls for. */
    @Test
    void aShortOutageMovesNoCopiesToBrokersThatHaveRoomEither() {
        cluster.await(admin.changeSettings(Map.of("retention.bytes", "1300KiB")));
        long before = closedSegmentsOn(old);
        cluster.machine(old).kill();
        cluster.world().run(ofSeconds(20));
        cluster.start(old);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(20));

        assertThat(closedSegmentsOn(old)).isPositive().isGreaterThan(before * 3 / 4);
    }

    private long closedSegmentsOn(int node) {
        return cluster.machine(node).disk().paths().stream()
                .filter(path -> path.endsWith(".segment"))
                .count();
    }

    @Test
    void aDrainDoesNotWaitThatLong() {
        cluster.machine(old).kill();
        cluster.await(admin.drain(old));

        cluster.world().run(ofSeconds(20));

        assertThat(cluster.status().underReplicatedSegments()).isZero();
        cluster.await(admin.remove(old));
    }
}
