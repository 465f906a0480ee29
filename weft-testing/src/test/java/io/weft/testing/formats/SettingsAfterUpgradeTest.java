package io.weft.testing.formats;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An upgrade from release 0.1, which had no settings of the whole cluster, with {@code retention.time} in every file. */
class SettingsAfterUpgradeTest {
    static final int REPORT_FILE_TAG = 0xE9E9E0F0;

    @Test
    void oldMessagesAreTrimmed() throws IOException {
        assertThat(messagesKept(false)).isZero();
    }

    @Test
    void oldMessagesAreTrimmedThoughARelayDiedBeforeItReportedItsFile() throws IOException {
        assertThat(messagesKept(true)).isZero();
    }

    @Test
    void theLongestTimeInTheFilesIsKeptInFull() throws IOException {
        SimCluster cluster = upgraded("relay", true, "100s");
        assertThat(messagesKept(cluster)).isPositive();
        cluster.world().run(ofSeconds(60));
        assertThat(messagesKept(cluster)).isZero();
    }

    @Test
    void anAdminsLongerTimeCountsAtOnce() throws IOException {
        SimCluster cluster = upgraded("relay", true, "100s");
        Weft operator = Internals.on(List.of(cluster.clientMachine("admin").newLoop()), List.of("n1:7400"));
        cluster.await(operator.admin().changeSettings(Map.of("retention.time", "1h")));
        cluster.world().run(ofSeconds(90));
        assertThat(messagesKept(cluster)).isPositive();
    }

    /** Its file may keep messages for longer. */
    @Test
    void nothingIsTrimmedBeforeEveryFileThatHasASayIsKnown() throws IOException {
        assertThat(messagesKept(upgraded("root", true, "5s"))).isPositive();
    }

    private static long messagesKept(boolean relayDies) throws IOException {
        return messagesKept(upgraded("relay", relayDies, "5s"));
    }

    private static SimCluster upgraded(String addedRole, boolean addedDies, String timeOfNode2) throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("2a076a4.zip")));
        int added = cluster.set("retention.time", "5s")
                .set(2, "retention.time", timeOfNode2)
                .addNode(addedRole);
        var tag = Unpooled.copyInt(REPORT_FILE_TAG);
        cluster.world()
                .network()
                .intercept(frame -> ByteBufUtil.indexOf(tag, frame.body()) >= 0 && frame.type() == FrameType.REQUEST
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        if (addedDies) {
            cluster.machine(added).kill();
        }
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        cluster.world().run(ofSeconds(60));
        return cluster;
    }

    private static long messagesKept(SimCluster cluster) {
        var bounds = cluster.await(cluster.client("operator").log().boundsAsync());
        return bounds.end() - bounds.start();
    }
}
