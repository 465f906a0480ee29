package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.weft.client.PlannedRecovery;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.front.Status;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.recovery.LossRecoveryTest.Loss;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery keeps of publishers' names and of groups. */
class RecoveredNamesTest {

    /**
     * After one recovery, the slices show messages that the names no longer count. The seed's bits choose the two
     * losses.
     */
    @ParameterizedTest
    @MethodSource("io.weft.testing.recovery.LossRecoveryTest#seeds")
    void noNameResumesPastAMessageThatWasGivenUp(int seed) {
        SimCluster cluster = LossRecoveryTest.cluster(seed)
                .set("segment.bytes", "16KiB")
                .set("shard.inline.bytes", "64")
                .start();
        loseAndRecover(cluster, seed % 2 == 0);

        RecoveryPlan second = loseAndRecover(cluster, seed / 2 % 2 == 0);

        LossRecoveryTest.checkNoNameSkips(cluster, second);
    }

    /** Every checkpoint of a log that was never trimmed is lost, so its buckets are rebuilt from the first epoch on. */
    @ParameterizedTest
    @ValueSource(ints = {0, 25})
    void groupsAndNamesAreKept(int secondsBeforeTheFirstMessage) throws IOException {
        SimCluster cluster = new SimCluster(37, 1);
        Site site = new Site(cluster);
        cluster.start().awaitHealthy();
        Weft before = site.client();
        cluster.await(before.groups().resetAsync("early", 0));
        Publisher loader = cluster.await(before.publisher().name("loader").openAsync());
        cluster.world().run(ofSeconds(secondsBeforeTheFirstMessage));
        for (int i = 0; i < 10; i++) {
            cluster.await(loader.publish("t", new byte[1]));
        }
        cluster.await(before.groups().resetAsync("billing", 6));
        cluster.world().run(ofSeconds(25));

        // The second time, the log has been through a recovery.
        for (int round = 0; round < 2; round++) {
            loseCheckpoints(cluster, site);
            PlannedRecovery recovery = cluster.await(site.client().admin().planRecovery(work -> {}));
            cluster.await(recovery.accept());

            assertThat(recovery.plan().lostSegments()).isPositive();
            assertThat(recovery.plan().emptiedBuckets()).isEmpty();
            assertThat(recovery.plan().setBackBuckets()).isEmpty();
            cluster.awaitStatus("it goes on", Status.Report::ready);
            Weft after = site.client();
            assertThat(cluster.await(after.groups().describeAsync("early")).position())
                    .hasValue(0);
            assertThat(cluster.await(after.groups().describeAsync("billing")).position())
                    .hasValue(6);
            assertThat(cluster.await(after.publisher().name("loader").openAsync())
                            .orderedBefore())
                    .isEqualTo(10);
            cluster.world().run(ofSeconds(25));
        }
    }

    @Test
    void anIdempotencyKeyDoesNotCountAMessageThatWasGivenUp() {
        SimCluster cluster = LossRecoveryTest.cluster(1).start();
        Site site = new Site(cluster);
        cluster.await(openKey(site).publish("t", new byte[1]));

        LossRecoveryTest.BROKERS.forEach(node -> cluster.machine(node).kill());
        LossRecoveryTest.BROKERS.forEach(node -> site.disk(node).wipe());
        LossRecoveryTest.BROKERS.forEach(cluster::start);
        cluster.world().run(ofSeconds(5));
        assertThat(LossRecoveryTest.recover(cluster).lostMessages()).isOne();
        cluster.awaitHealthy();

        assertThat(openKey(site).orderedBefore()).isZero();
    }

    @Test
    void norDoesItOnAStandbyThatHasTakenOverSince() {
        SimCluster cluster = LossRecoveryTest.cluster(1).start();
        Site site = new Site(cluster);
        cluster.await(openKey(site).publish("t", new byte[1]));
        LossRecoveryTest.BROKERS.forEach(node -> cluster.machine(node).kill());
        LossRecoveryTest.BROKERS.forEach(node -> site.disk(node).wipe());
        LossRecoveryTest.BROKERS.forEach(cluster::start);
        cluster.world().run(ofSeconds(5));
        LossRecoveryTest.recover(cluster);
        cluster.awaitHealthy();

        SimCluster standby = cluster.standby("w", 1).start();
        standby.await(standby.client("operator").admin().standby().switchOver(ofSeconds(30), waiting -> {}));

        assertThat(openKey(new Site(standby)).orderedBefore()).isZero();
    }

    @Test
    void aSecondRecoveryLetsNoNameRepeatUntold() throws IOException {
        SimCluster cluster = new SimCluster(1, 1).start();
        Site site = new Site(cluster);
        for (String word : List.of("kept", "middle", "last")) {
            Publisher loader =
                    cluster.await(site.client().publisher().name("loader").openAsync());
            cluster.await(loader.publish("t", (word + "-line").getBytes(StandardCharsets.UTF_8)));
            site.restartAll();
        }
        for (String word : List.of("last", "middle")) {
            site.killAll();
            for (int node : cluster.ids()) {
                StoredCopies.lose(
                        site.disk(node),
                        site.segmentsWith(node, Unpooled.copiedBuffer(word + "-line", StandardCharsets.UTF_8)));
            }
            cluster.ids().forEach(cluster::start);
            cluster.world().run(ofSeconds(5));
            assertThat(LossRecoveryTest.recover(cluster).lostMessages()).isPositive();
            cluster.awaitHealthy();
        }

        long count = cluster.await(site.client()
                .publisher()
                .name("loader")
                .openAsync()
                .handle((again, refused) -> refused == null ? again.orderedBefore() : -1L));

        assertThat(count).as("the count, or -1 for a refusal").isIn(1L, -1L);
    }

    private static Publisher openKey(Site site) {
        return site.cluster.await(site.client()
                .publisher()
                .name(OpenPublisher.HTTP_KEY + "order")
                .term(1)
                .keepOutcomes(1)
                .openAsync());
    }

    private static RecoveryPlan loseAndRecover(SimCluster cluster, boolean oldDisks) {
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(4));
        LossRecoveryTest.lose(cluster, oldDisks ? Loss.ALL_DISKS_OLD : Loss.TWO_DISKS_WIPED, false);
        ledger.stop();
        RecoveryPlan plan = LossRecoveryTest.recover(cluster);
        cluster.awaitHealthy();
        return plan;
    }

    private static void loseCheckpoints(SimCluster cluster, Site site) throws IOException {
        site.killAll();
        for (int node : cluster.ids()) {
            StoredCopies.lose(site.disk(node), site.segmentsWithCheckpoints(node));
        }
        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(5));
    }
}
