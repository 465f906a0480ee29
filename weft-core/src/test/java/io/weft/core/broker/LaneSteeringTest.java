package io.weft.core.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.publish.BrokerOutcomes;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lane's two controllers, each against a model of what its delay depends on. */
class LaneSteeringTest {
    private static final long MS = 1_000_000;
    private static final int MOST_UNITS = 16_384;

    private final DelayLimit limit = new DelayLimit(MOST_UNITS, 1024);
    private long nowNs;

    @Test
    void aQueueIsHeldNearTheTargetForGood() {
        limit.onStored(MS, 4);

        assertThat(overload(60_000, units -> 1, units -> units / 10)).isBetween(5.0, 15.0);
    }

    /** The target is 3 ms: twice the disk's time, and 1 ms more. A limit that closes as far as it can holds 2 ms. */
    @Test
    void soIsOneThatGrowsATenthAsFast() {
        limit.onStored(MS, 4);

        assertThat(overload(60_000, units -> 1, units -> units / 100)).isBetween(3.0, 7.5);
    }

    @Test
    void aFastLaneKeepsEnoughQueuedForLargeSyncs() {
        assertThat(overload(10_000, units -> 1 + units / 200, units -> 0)).isBetween(50.0, 65.0);
    }

    @Test
    void aDiskThatHasBecomeSlowIsNotTakenForAQueue() {
        overload(500, units -> 1, units -> 0);
        overload(1_000, units -> 30, units -> 0);

        assertThat(limit.isOpen()).isTrue();
    }

    @Test
    void oneSlowSyncClosesNothing() {
        overload(100, units -> 1, units -> 0);
        overload(3, units -> 200, units -> 0);

        assertThat(limit.isOpen()).isTrue();
    }

    /** The lane is the first of twelve. Its delay is a fixed part, divided by what is left of its capacity. */
    @ParameterizedTest
    @CsvSource({
        "5, 1, 1000, 1.0, 1.0",
        "5, 9, 1000, 1.0, 1.0",
        "128, 1, 1000, 0.4, 0.5",
        "1000, 1, 1000, 0, 0",
        "20, 4, 10, 0.01, 0.3"
    })
    void theWeightTakesWhatTheLaneHasRoomFor(
            int clusterMbPerS, int fixedMs, int laneMbPerS, double least, double most) {
        LaneWeight laneWeight = new LaneWeight(0, nowNs -> Double.POSITIVE_INFINITY);
        for (int ms = 0; ms < 30_000; ms++) {
            double weight = (double) laneWeight.weight(ms * MS) / BrokerOutcomes.FULL_WEIGHT;
            double mbPerS = clusterMbPerS * (weight + (1 - weight) / 12);
            laneWeight.onBatch((int) (mbPerS * 1000));
            laneWeight.onStored((long) (fixedMs * MS / Math.max(0.01, 1 - mbPerS / laneMbPerS)));

            assertThat(ms < 20_000 ? least : weight).isBetween(least, most);
        }
    }

    /** Keeps the limit full of batches of 4 units, and returns the last delay in milliseconds. */
    private double overload(int ms, DoubleUnaryOperator diskMsAtUnits, DoubleUnaryOperator linkMsAtUnits) {
        double delayMs = 0;
        for (int i = 0; i < ms; i++) {
            nowNs += MS;
            int units = (int) limit.units();
            double diskMs = diskMsAtUnits.applyAsDouble(units);
            delayMs = diskMs + linkMsAtUnits.applyAsDouble(units);
            limit.onStored((long) (delayMs * MS), 4);
            limit.steer(units, (long) (diskMs * MS), nowNs);
        }
        return delayMs;
    }
}
