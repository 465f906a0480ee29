package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;

/** Until its first election, a restored voter's state is that of the cluster which was backed up. */
class RestoredVotersTest {
    private final SimCluster cluster = new SimCluster(7, 1);
    private final Site site = new Site(cluster);

    @Test
    void afterASlowFirstElectionEachVoterCanRestart() {
        cluster.start();
        SortedMap<Long, String> acknowledged = site.publish("m", 10);
        site.backUp("backup");
        site.wipeAll();
        site.restore("backup", 1, 2, 3);
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.RAFT && frame.type() == FrameType.NOTICE
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(3));
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        cluster.awaitHealthy();

        for (int node : cluster.ids()) {
            cluster.machine(node).kill();
            acknowledged.putAll(site.publish("without-" + node, 1));
            cluster.start(node);
            cluster.awaitHealthy();
        }

        assertThat(site.read()).isEqualTo(acknowledged);
    }
}
