package io.weft.testing.store;

import static io.weft.testing.store.RebalancingTest.heldBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a broker holds beyond its limit is trimmed only as far as nobody can take it. Brokers 4 and 5 hold 6 MB each, and 6 is empty. */
class ExcessTest {
    private static final int MESSAGES = 1500;

    @Test
    void theMovesWaitForADrain() throws IOException {
        FilledCluster filled = filled("32KiB");
        filled.cluster.start(filled.cluster.addNode("broker"));
        filled.settle().cluster.await(filled.weft.admin().drain(5));
        filled.run(6);

        limit(filled, 4, "1MiB");
        filled.run(70);
        assertThat(filled.cluster.status().start()).isZero();
        assertThat(filled.cluster.status().nodes().get(4).segments())
                .as("left to drain")
                .isPositive();

        filled.run(900);

        assertThat(filled.cluster.status().start()).isZero();
        assertThat(heldBytes(filled, 4)).isLessThan(heldBytes(filled, 6) / 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlightlyLoweredLimitWaitsForABrokerThatIsAway(boolean leaderChanges) throws IOException {
        FilledCluster filled = filled("200MiB");
        filled.cluster.stop(6);
        filled.run(2);

        limit(filled, 4, "5MiB");
        if (leaderChanges) {
            filled.cluster.stop(filled.cluster.status().rootLeader());
        }
        filled.run(100);
        filled.cluster.start(6);
        filled.run(20);

        assertThat(filled.cluster.status().start()).isZero();
        assertThat(heldBytes(filled, 6)).isGreaterThan(heldBytes(filled, 5) / 10);
    }

    @Test
    void theMovesWaitForATakerThatHandsOverAndRestarts() throws IOException {
        FilledCluster filled = filled("128KiB");
        limit(filled, 4, "1MiB");
        for (int restart = 0; restart < 3; restart++) {
            filled.run(3);
            filled.cluster.stop(6);
            filled.cluster.start(6);
        }
        filled.run(200);

        assertThat(filled.cluster.status().start()).isZero();
        assertThat(heldBytes(filled, 4)).isLessThan(heldBytes(filled, 6) / 3);
    }

    @Test
    void theMovesWaitForADiskThatFailsForAWhile() throws IOException {
        FilledCluster filled = filled("128KiB");
        SimDisk disk = filled.cluster.machine(6).disk();
        disk.setCapacity(8L << 30);
        filled.run(20);
        limit(filled, 4, "1MiB");
        filled.run(3);
        disk.failWhere((operation, name) -> operation == SimDisk.Operation.WRITE);
        filled.run(20);
        disk.failWhere((operation, name) -> false);
        filled.run(200);

        assertThat(filled.cluster.status().start()).isZero();
        assertThat(heldBytes(filled, 4)).isLessThan(heldBytes(filled, 6) / 3);
    }

    @Test
    void andForTheLargerOfTwoDisks() throws IOException {
        SimCluster cluster = FilledCluster.withBrokers(2).set("repair.rate", "128KiB");
        FilledCluster filled = new FilledCluster(cluster).publish(MESSAGES).settle();
        int taker = cluster.addNode("broker");
        cluster.machine(taker).disk().setCapacity(2L << 20);
        SimDisk larger = cluster.machine(taker).addDisk("second");
        larger.setCapacity(8L << 30);
        cluster.start(taker);
        filled.run(20);
        limit(filled, 4, "1MiB");
        filled.run(3);

        larger.failWhere((operation, name) -> operation == SimDisk.Operation.WRITE);
        filled.run(20);
        larger.failWhere((operation, name) -> false);
        filled.run(200);

        assertThat(cluster.status().start()).isZero();
        assertThat(heldBytes(filled, 4)).isLessThan(heldBytes(filled, 5) / 3);
    }

    @Test
    void segmentsThatWereOpenWhenTheLimitWasSetAreNoNewLoad() throws IOException {
        FilledCluster filled = new FilledCluster(
                FilledCluster.withBrokers(3).set("segment.bytes", "128MiB").set("repair.rate", "16KiB"));
        filled.publish(MESSAGES / 5).settle().publish(MESSAGES);
        limit(filled, 4, "256KiB");
        filled.run(600);

        assertThat(filled.cluster.status().start()).isZero();
        assertThat(heldBytes(filled, 4)).isLessThan(heldBytes(filled, 6) / 3);
    }

    @Test
    void whatIsPublishedDuringARestartWaitsToo() throws IOException {
        FilledCluster filled = filled("200MiB");
        filled.cluster.await(filled.weft.admin().changeSettings(Map.of("repair.delay", "1m")));
        limit(filled, 4, "1MiB");
        filled.run(20);

        filled.cluster.stop(6);
        filled.publish(MESSAGES / 3).run(10);
        filled.cluster.start(6);
        filled.run(20);

        assertThat(filled.cluster.status().start()).isZero();
        assertThat(heldBytes(filled, 4)).isLessThan(heldBytes(filled, 6) / 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1MiB", "200MiB"})
    void onlyWhatDoesNotFitElsewhereIsTrimmed(String repairRate) throws IOException {
        FilledCluster filled = filled(repairRate);
        limit(filled, 6, "5MiB");

        limit(filled, 4, "512KiB");
        filled.run(120);

        assertThat(filled.cluster.status().start()).isBetween(1L, MESSAGES / 5L);
        assertThat(heldBytes(filled, 4)).isLessThan(heldBytes(filled, 6) / 3);
    }

    @Test
    void aLoadThatOutrunsTheMovesBringsTheBrokerDownToItsLimit() {
        FilledCluster filled = filled("1KiB");
        filled.cluster.await(filled.weft
                .admin()
                .changeSettings(Map.of(
                        "retention.bytes.4", "4MiB",
                        "retention.bytes.5", "4MiB")));

        for (int second = 0; second < 100; second++) {
            filled.publish(60).run(1);
        }

        // Each segment has a copy on one of the two, and they may be a quarter over their limits.
        long kept = filled.cluster.status().end() - filled.cluster.status().start();
        assertThat(kept * FilledCluster.MESSAGE_BYTES).isBetween(4L << 20, 11L << 20);
    }

    @Test
    void aLastingLoadGivesBackTheDiskSpaceThatNewLeadersFoundInUse() {
        FilledCluster filled = filled("1KiB");
        SimCluster cluster = filled.cluster;
        cluster.await(filled.weft
                .admin()
                .changeSettings(Map.of(
                        "retention.bytes.4", "4MiB",
                        "retention.bytes.5", "4MiB")));
        long usableBytes = 16 << 20;
        long reservedBytes = 256 << 20;
        filled.disk(4).setCapacity(reservedBytes + usableBytes);
        filled.disk(5).setCapacity(reservedBytes + usableBytes);
        for (int second = 0; second < 200; second++) {
            filled.publish(60).run(1);
            if (second % 20 == 0 && second < 140) {
                int leader = cluster.status().rootLeader();
                cluster.stop(leader);
                cluster.start(leader);
            }
        }

        // The limit, half of the rest, and an eighth for open segments and the like.
        assertThat(filled.disk(4).usedBytes()).isBetween(4L << 20, usableBytes * 3 / 4);
        assertThat(filled.disk(5).usedBytes()).isBetween(4L << 20, usableBytes * 3 / 4);
    }

    private static FilledCluster filled(String repairRate) {
        SimCluster cluster = FilledCluster.withBrokers(2).set("repair.rate", repairRate);
        FilledCluster filled = new FilledCluster(cluster).publish(MESSAGES).settle();
        cluster.start(cluster.addNode("broker"));
        return filled.settle();
    }

    private static void limit(FilledCluster filled, int broker, String bytes) {
        filled.cluster.await(filled.weft.admin().changeSettings(Map.of("retention.bytes." + broker, bytes)));
    }
}
