package io.weft.testing.formats;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.TopicTotal;
import io.weft.client.Weft;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Request;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Release 0.1 counted no messages, and had no service for summaries. */
class TotalsInAnUpgradeTest {
    private static SimCluster stored() throws IOException {
        return StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("0.1.0.zip")));
    }

    @Test
    void aTopicThatWasWhollyTrimmedBeforeItHasATotal() throws IOException {
        SimCluster cluster = stored();
        // Node 3 votes but does not join, so the cluster stays in format 1.
        cluster.world()
                .network()
                .intercept(frame -> frame.from() == cluster.machine(3) && frame.service() != Service.RAFT
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(2));
        cluster.machine(3).kill();
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        long end =
                cluster.awaitStatus("two nodes go on", report -> report.ready()).end();
        cluster.await(cluster.client("trimmer").admin().trim(end));
        assertThat(cluster.node(1).format()).isOne();
        cluster.start(3);
        cluster.world().run(ofSeconds(10));

        assertThat(cluster.await(cluster.client("watcher").log().topicCountsAsync()))
                .isEqualTo(Map.of("topic-0", new TopicTotal(0, false), "topic-1", new TopicTotal(0, false)));
    }

    @Test
    void aNodeOfThatReleaseIsNotAskedUntilItHasBeenUpgraded() throws IOException {
        SimCluster cluster = stored();
        cluster.machines().forEach(machine -> machine.speakRelease(1));
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.SUMMARY ? Verdict.DROP : Verdict.DELIVER);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        Weft weft = cluster.client("watcher");
        cluster.await(weft.admin().status());

        assertThatThrownBy(() -> cluster.await(weft.log().topicCountsAsync()))
                .hasMessageContaining(Request.TOO_NEW.message());

        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        for (int node : cluster.ids()) {
            cluster.stop(node);
            cluster.machine(node).speakRelease(3);
            cluster.start(node);
            cluster.awaitHealthy();
        }
        assertThat(cluster.await(weft.log().topicCountsAsync())).containsKeys("topic-0", "topic-1");
    }
}
