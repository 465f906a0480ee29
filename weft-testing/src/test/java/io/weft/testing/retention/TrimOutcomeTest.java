package io.weft.testing.retention;

import static io.weft.testing.retention.TrimRig.BROKERS;
import static io.weft.testing.retention.TrimRig.VOTERS;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An admin's trim that succeeds is done, and one that is refused never happens. */
class TrimOutcomeTest {
    @Test
    void oneThatIsRefusedForBrokersThatAreDownDoesNotFollowTheirReturn() {
        TrimRig rig = withoutBrokers();

        assertRefused(rig.cluster, rig.weft().admin().trim(1_234), "--force");

        VOTERS.forEach(id -> rig.cluster.machine(id).cutPower());
        rig.cluster.ids().forEach(rig.cluster::start);
        rig.run(30_000);
        assertThat(rig.cluster.status().start()).isZero();
        assertThat(rig.trim(1_000)).isEqualTo(1_000);
        rig.assertLossesAreExact();
    }

    @Test
    void norThatOfTheObjectStore() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
        log.world.objectStore().refuse(new Failure(Failure.Code.UNREACHABLE, "it is away"));
        log.publish("t", 100);

        assertRefused(log.cluster, log.weft.admin().trim(50), "begins at 0");

        log.world.objectStore().refuse(null);
        log.world.run(ofSeconds(120));
        assertThat(log.read()).isEqualTo(log.sent());
    }

    /** The brokers return around the moment at which the trim is given up. */
    @ParameterizedTest
    @ValueSource(ints = {8_000, 9_500, 10_000, 10_500, 11_000, 12_000})
    void theLogMatchesTheOutcomeOfARace(int downMs) {
        TrimRig rig = withoutBrokers();
        CompletableFuture<Long> trim = rig.weft().admin().trim(1_234);
        rig.run(downMs);
        BROKERS.forEach(rig.cluster::start);
        rig.run(30_000);

        assertThat(trim).isDone();
        assertThat(rig.cluster.status().start()).isEqualTo(trim.isCompletedExceptionally() ? 0 : 1_234);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 2_000})
    void aRefusalSparesAnotherAdminsTrim(long other) {
        TrimRig rig = withoutBrokers();
        CompletableFuture<Long> first = rig.weft().admin().trim(1_234);
        rig.run(8_500);
        CompletableFuture<Long> second = rig.cluster.client("other").admin().trim(other);
        rig.cluster.world().runUntil("one is refused", ofSeconds(30), () -> first.isDone() || second.isDone());
        long left = first.isDone() ? other : 1_234;
        CompletableFuture<Long> waiting = first.isDone() ? second : first;
        BROKERS.forEach(rig.cluster::start);

        assertThat(rig.cluster.await(waiting)).isEqualTo(left);
        rig.run(10_000);
        assertThat(rig.cluster.status().start()).isEqualTo(left);
    }

    @Test
    void oneWhoseClusterGoesAwaySaysThatItMayStillFollow() {
        TrimRig rig = withoutBrokers();
        CompletableFuture<Long> trim = rig.weft().admin().trim(1_234);
        rig.run(2_000);
        List.of(2, 3).forEach(id -> rig.cluster.machine(id).kill());

        assertThatThrownBy(() -> rig.cluster.await(trim))
                .cause()
                .hasMessageContaining("may still")
                .isInstanceOfSatisfying(
                        WeftException.class, e -> assertThat(e.code()).isEqualTo(Failure.Code.UNREACHABLE));
    }

    @Test
    void withoutListenersItIsDoneWhenItSucceedsThoughABrokerIsDown() throws IOException {
        SimCluster cluster =
                inUpgrade(StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("c8f3c50e.zip"))), true);

        assertThat(cluster.await(cluster.client("admin").admin().trim(300))).isEqualTo(300);
        assertThat(cluster.status().start()).isEqualTo(300);
    }

    private static SimCluster inUpgrade(SimCluster cluster, boolean oldNodeIsDown) {
        cluster.machine(3).speakRelease(5);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        if (oldNodeIsDown) {
            cluster.stop(3);
            cluster.world().run(ofSeconds(3));
        }
        return cluster;
    }

    private static TrimRig withoutBrokers() {
        TrimRig rig = new TrimRig(1).start();
        rig.publish(3_000, 10);
        BROKERS.forEach(id -> rig.cluster.machine(id).kill());
        rig.cluster.awaitStatus("the log has stopped", report -> !report.ready());
        return rig;
    }

    private static void assertRefused(SimCluster cluster, CompletableFuture<Long> trim, String words) {
        assertThatThrownBy(() -> cluster.await(trim))
                .cause()
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        WeftException.class, e -> assertThat(e.code()).isEqualTo(Failure.Code.INVALID));
    }
}
