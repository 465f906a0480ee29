package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;

import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.recovery.LossRecoveryTest.Loss;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After one recovery, the slices show messages that the names no longer count. */
class SecondRecoveryTest {
    /** The seed's bits choose the two losses. */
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

    private static RecoveryPlan loseAndRecover(SimCluster cluster, boolean oldDisks) {
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(4));
        LossRecoveryTest.lose(cluster, oldDisks ? Loss.ALL_DISKS_OLD : Loss.TWO_DISKS_WIPED, false);
        ledger.stop();
        RecoveryPlan plan = LossRecoveryTest.recover(cluster);
        cluster.awaitHealthy();
        return plan;
    }
}
