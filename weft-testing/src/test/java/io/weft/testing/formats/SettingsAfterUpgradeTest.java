package io.weft.testing.formats;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An upgrade from release 0.1, which had no settings of the whole cluster, with {@code retention.time} in every file. */
class SettingsAfterUpgradeTest {
    private static final int REPORT_FILE_TAG = 0xE9E9E0F0;

    @Test
    void oldMessagesAreTrimmed() throws IOException {
        assertThat(messagesKept(false)).isZero();
    }

    @Test
    @ExpectedToFail("ops-upgrade-leaves-no-retention")
    void oldMessagesAreTrimmedThoughARelayDiedBeforeItReportedItsFile() throws IOException {
        assertThat(messagesKept(true)).isZero();
    }

    private static long messagesKept(boolean relayDies) throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("2a076a4.zip")));
        int relay = cluster.set("retention.time", "5s").addNode("relay");
        // The cluster stays at format 2, as it does when a member dies before the upgrade's first step has ended.
        cluster.machine(3).speakRelease(2);
        var tag = Unpooled.copyInt(REPORT_FILE_TAG);
        cluster.world()
                .network()
                .intercept(frame -> ByteBufUtil.indexOf(tag, frame.body()) >= 0 && frame.type() == FrameType.REQUEST
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        if (relayDies) {
            cluster.machine(relay).kill();
        }
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        cluster.world().run(ofSeconds(60));

        assertThat(cluster.node(1).format()).isEqualTo(2);
        var bounds = cluster.await(cluster.client("operator").log().boundsAsync());
        return bounds.end() - bounds.start();
    }
}
