package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.index.FeedProbe;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed of digests that has read ahead before a loss, and is pulled after the recovery. */
class LostDigestsTest {
    @ParameterizedTest
    @ValueSource(strings = {"4KiB", "64"})
    void whatWasGivenUpComesAsHoles(String inlineBytes) {
        SimCluster cluster = LossRecoveryTest.cluster(1)
                .set("shard.inline.bytes", inlineBytes)
                .start();
        FeedProbe probe = new FeedProbe(cluster, 0);
        probe.setPulling(false);
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(4));
        LossRecoveryTest.lose(cluster, LossRecoveryTest.Loss.TWO_DISKS_WIPED, false);
        ledger.stop();

        RecoveryPlan plan = LossRecoveryTest.recover(cluster);
        cluster.world().run(ofSeconds(1));
        new Site(cluster).publish("after", 3);
        probe.setPulling(true);

        probe.assertAgreesWithAReader(0);
        assertThat(probe.lostPositions()).isPositive().isEqualTo(plan.lostMessages());
    }
}
