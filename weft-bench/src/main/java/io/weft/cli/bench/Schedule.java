package io.weft.cli.bench;

import java.util.SplittableRandom;

/**
 * When batches fall due, whatever the cluster does. Each falls at a random instant in a slot of its own, so the rate is
 * exact even in a short run, and nothing keeps step with a timer. Bursts squeeze and stretch the slots.
 */
final class Schedule {
    private final SplittableRandom random;
    private final double slotNs;
    private final long periodNs;
    private final long burstNs;
    private final double quietSpeed;
    private final double burstSpeed;
    private long slot;

    Schedule(Workload workload, double batchesPerSecond, SplittableRandom random) {
        this.random = random;
        slotNs = 1e9 / batchesPerSecond;
        periodNs = workload.get(Workload.BURST_EVERY);
        burstNs = workload.get(Workload.BURST_LENGTH);
        double factor = workload.get(Workload.BURST_FACTOR);
        quietSpeed = periodNs / (factor * burstNs + periodNs - burstNs);
        burstSpeed = factor * quietSpeed;
    }

    /** The time from the start of the run to the next batch. */
    long nextNs() {
        long evenNs = (long) ((slot++ + random.nextDouble()) * slotNs);
        long intoPeriodNs = evenNs % periodNs;
        double inBurstNs = Math.min(intoPeriodNs, burstNs * burstSpeed);
        return evenNs - intoPeriodNs + (long) (inBurstNs / burstSpeed + (intoPeriodNs - inBurstNs) / quietSpeed);
    }
}
