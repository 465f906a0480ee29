package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Repair takes no room that the log or its publishers need. Each of three brokers holds two thirds of the log. */
class RepairRoomTest {
    private static final List<Integer> BROKERS = List.of(4, 5, 6);
    private static final int MESSAGES_FOR_A_PAIR = 200;
    private static final long RESERVE = 4 << 20;

    /** A broker is at about four fifths of it. */
    private static final String LIMIT = "2MiB";

    @Test
    void anOutageTrimsNothingAndLeavesTheCopiesWhereTheyWere() {
        FilledCluster filled = even(LIMIT);
        Map<String, List<Integer>> before = filled.holders();

        filled.cluster.stop(6);
        filled.run(20);
        filled.publish(20).run(12);
        filled.cluster.start(6);
        filled.settle().publish(20).settle().readAll();

        Map<String, List<Integer>> after = filled.holders();
        before.keySet().retainAll(after.keySet());
        assertThat(after).containsAllEntriesOf(before);
    }

    @Test
    void aLogAtItsLimitIsRepairedWholeAndThenShrinksToTheLimit() {
        FilledCluster filled = even(LIMIT);

        filled.destroy(6);
        filled.run(5);
        filled.cluster.awaitStatus("all is repaired", report -> report.underReplicatedSegments() == 0);
        filled.cluster
                .ids()
                .subList(0, 3)
                .forEach(node -> filled.cluster.machine(node).kill());
        filled.cluster.ids().subList(0, 3).forEach(filled.cluster::start);
        filled.publish(20).run(12);
        filled.readAll();

        filled.publish(4 * MESSAGES_FOR_A_PAIR).run(20);
        Status.Report report = filled.cluster.status();
        assertThat((report.end() - report.start()) * FilledCluster.MESSAGE_BYTES)
                .isBetween(1L << 20, 2L << 20);
    }

    /** The disks would hold a log at its limit, but not with the lost broker's copies besides. */
    @Test
    void copiesBeyondTheLimitGiveWayToPublishers() {
        FilledCluster filled = even("4MiB");
        BROKERS.forEach(node -> filled.disk(node).setCapacity(RESERVE + (5 << 20)));
        filled.destroy(6);
        filled.run(5);
        filled.cluster.awaitStatus("all is repaired", report -> report.underReplicatedSegments() == 0);

        for (int i = 0; i < 80; i++) {
            filled.publish(10).cluster.world().run(ofMillis(100));
        }

        Status.Report report = filled.cluster.status();
        assertThat((report.end() - report.start()) * FilledCluster.MESSAGE_BYTES)
                .isGreaterThan(3L << 20);
    }

    @Test
    void aDrainTrimsNothing() {
        FilledCluster filled = even(LIMIT);

        filled.cluster.await(filled.weft.admin().drain(6));
        filled.cluster.awaitStatus(
                "node 6 is drained", report -> report.nodes().get(5).segments() == 0);

        filled.destroy(6);
        filled.readAll();
    }

    @Test
    void publishersHaveRoomDuringAnOutageAndAllOfItAfterwards() {
        FilledCluster filled = even("unlimited");
        long usedBefore = filled.disk(4).usedBytes();
        BROKERS.forEach(node -> filled.disk(node).setCapacity(filled.disk(node).usedBytes() + RESERVE + (600 << 10)));

        filled.cluster.stop(6);
        filled.run(20);
        assertThat(filled.disk(4).usedBytes()).isGreaterThan(usedBefore + (200 << 10));
        assertThat(filled.takesAPublish()).isTrue();
        filled.cluster.start(6);
        filled.settle();

        assertThat(filled.disk(4).usedBytes()).isLessThan(usedBefore + (100 << 10));
        filled.publish(100).readAll();
    }

    @Test
    void repairThatLacksRoomIsShownAndGoesOnAsRoomComes() {
        FilledCluster filled = even("unlimited");
        long fullBytes = Math.max(filled.disk(4).usedBytes(), filled.disk(5).usedBytes()) + RESERVE;
        filled.destroy(6);

        List<Long> lacking = new ArrayList<>();
        // The last is what all copies take, with the sixteenth that repair leaves for publishers: 615 to 635 KiB.
        for (long kibibytes : List.of(100, 300, 640)) {
            BROKERS.forEach(node -> filled.disk(node).setCapacity(fullBytes + (kibibytes << 10)));
            filled.run(30);
            lacking.add(filled.cluster.status().underReplicatedSegments());
        }

        assertThat(lacking)
                .isSortedAccordingTo(Comparator.reverseOrder())
                .doesNotHaveDuplicates()
                .endsWith(0L);
    }

    /** The scrub is too slow to tell a broker that another has taken its copy. An idle cluster writes nothing. */
    private static FilledCluster even(String limit) {
        SimCluster cluster = FilledCluster.withBrokers(3)
                .set("retention.bytes", limit)
                .set("disk.reserved.bytes", "" + RESERVE)
                .set("scrub.rate", "1KiB")
                .set("shard.checkpoint.time", "1h")
                .set("repair.delay", "1h");
        FilledCluster filled = new FilledCluster(cluster);
        for (int node : BROKERS) {
            cluster.stop(node);
            filled.publish(MESSAGES_FOR_A_PAIR);
            cluster.start(node);
            filled.settle();
        }
        cluster.await(filled.weft.admin().changeSettings(Map.of("repair.delay", "1s")));
        assertThat(cluster.status().start()).isZero();
        return filled;
    }
}
