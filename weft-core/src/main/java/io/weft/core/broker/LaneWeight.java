package io.weft.core.broker;

import io.weft.protocol.publish.BrokerOutcomes;
import java.util.function.LongToDoubleFunction;

/**
 * The weight that a lane offers publishers: what part of their batches it wants when it is one of the preferred brokers.
 * A sync and a frame cost the same however little they carry, so a light load is cheapest on few writers.
 *
 * <p>The weight starts near nothing, where the lane learns its delay with an even share of the load. It grows while most
 * batches are no later than that and the rate stays under a ceiling. Lateness lowers the ceiling, so a slow machine finds
 * its own. Delay that was there before, as from a disk that other nodes share, does not count. The weight also falls while
 * {@linkplain io.weft.core.replica.ReaderLoad readers take much} from the broker.
 */
final class LaneWeight {
    /** At this rate a sync carries tens of KiB, and a larger one saves little more. */
    private static final double MOST_BYTES_PER_NS = 0.064;
    /** What a batch costs besides its bytes. */
    private static final int BATCH_BYTES = 256;

    private static final long INTERVAL_NS = 100_000_000L;
    private static final long IDLE_NS = 20 * INTERVAL_NS;
    private static final long JITTER_NS = 1_000_000L;
    private static final double FIRST_WEIGHT = 1.0 / 256;
    private static final double WEIGHT_GROWTH = 1.25;
    private static final double CEILING_GROWTH = 1.01;
    private static final double CEILING_CUT = 0.7;

    private final LongToDoubleFunction roomForReaders;
    private double ceiling = MOST_BYTES_PER_NS;
    private double weight = FIRST_WEIGHT;
    /** The mean delay with an even share, or 0 while that is not known. */
    private long evenDelayNs;

    // The current interval.
    private long startNs;
    private long bytes;
    private long delaysNs;
    private int samples;
    private int lateSamples;

    /** {@code roomForReaders} gives, for a time, the factor by which readers let its part grow. */
    LaneWeight(long nowNs, LongToDoubleFunction roomForReaders) {
        this.roomForReaders = roomForReaders;
        this.startNs = nowNs;
    }

    void onBatch(int batchBytes) {
        bytes += BATCH_BYTES + batchBytes;
    }

    void onStored(long delayNs) {
        delaysNs += delayNs;
        samples++;
        lateSamples += evenDelayNs > 0 && delayNs > evenDelayNs + evenDelayNs / 4 + JITTER_NS ? 1 : 0;
    }

    /** Out of {@link BrokerOutcomes#FULL_WEIGHT}. A burst ends the interval early. */
    int weight(long nowNs) {
        long elapsedNs = nowNs - startNs;
        if (elapsedNs >= (samples > 0 ? INTERVAL_NS : IDLE_NS) || bytes > 2 * MOST_BYTES_PER_NS * INTERVAL_NS) {
            steer(Math.max(1, elapsedNs), roomForReaders.applyAsDouble(nowNs));
            startNs = nowNs;
            bytes = 0;
            delaysNs = 0;
            samples = 0;
            lateSamples = 0;
        }
        return (int) (weight * BrokerOutcomes.FULL_WEIGHT);
    }

    private void steer(long elapsedNs, double readersRoom) {
        double rate = (bytes + 1.0) / elapsedNs;
        double intervals = (double) elapsedNs / INTERVAL_NS;
        steerCeilingByDelay(rate, intervals);
        double room = Math.min(ceiling / rate, readersRoom);
        if (room < 1) {
            // The part of its rate that is an even share stays, so the weight must fall by more than the excess.
            weight *= room * room;
            weight = weight < FIRST_WEIGHT / 2 ? 0 : weight;
        } else if (elapsedNs >= IDLE_NS) {
            // Its code and caches go cold, so it takes a load only by degrees.
            weight = Math.max(FIRST_WEIGHT, weight / StrictMath.pow(WEIGHT_GROWTH, intervals));
        } else {
            weight = Math.min(1, Math.max(FIRST_WEIGHT, weight * Math.min(WEIGHT_GROWTH, room)));
        }
    }

    private void steerCeilingByDelay(double rate, double intervals) {
        ceiling = Math.min(MOST_BYTES_PER_NS, ceiling * StrictMath.pow(CEILING_GROWTH, intervals));
        if (weight <= 2 * FIRST_WEIGHT && samples > 0) {
            evenDelayNs += (delaysNs / samples - evenDelayNs) / (evenDelayNs == 0 ? 1 : 4);
        } else if (lateSamples > 4 + samples / 2) {
            ceiling = Math.min(ceiling, CEILING_CUT * rate);
        }
    }
}
