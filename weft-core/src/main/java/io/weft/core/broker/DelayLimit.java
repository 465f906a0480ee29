package io.weft.core.broker;

/**
 * The size of a lane's {@link CreditPool}, steered so that the lane's queue stays short. Overload then waits in the
 * clients, where quiet publishers go first, and not here, where nobody can.
 *
 * <p>It acts on the least delay of a period, so a burst or one slow sync closes nothing. It closes in proportion to its
 * size and opens by the square root, so lanes that share a disk or a link end up with like limits.
 *
 * <p>Only a queue can be shortened by sending less. So the target follows what a sync and a ping take now, and slow disks
 * or long links close nothing. A disk's own queue looks like a slow sync, and is cut only once it is both long and large,
 * since disks reach their peak only with syncs of several MiB.
 */
final class DelayLimit {
    private static final long NONE = Long.MAX_VALUE;
    /** So many batches in a row must be late. Near capacity a few often are, and closing then would leave links idle. */
    private static final int LEAST_SAMPLES = 8;

    /** Batches come at random, so a link that is to stay busy needs this many under way however long each takes. */
    private static final int LEAST_BATCHES = 24;
    /** Of batches so large that fewer fill a disk's queue: one that is called, one that arrives and one that is copied. */
    private static final int LEAST_LARGE_BATCHES = 3;
    /** Small batches get so much at least, since a queue of less is not worth a call. */
    private static final double LEAST_BYTES = 64 << 10;
    /** It opens no further than this many times what is used, or an idle lane would be flooded when its clients return. */
    private static final int HEADROOM = 3;

    private static final double MOST_CLOSING = 0.25;
    /** The opening is scaled by what the lane gets through in this time, so that it suits fast and slow machines alike. */
    private static final long STEP_NS = 800_000L;
    /** The queue that is allowed whatever the hardware, so that the jitter of fast disks does not count as one. */
    private static final long ALLOWED_NS = 1_000_000L;

    private static final long DISK_QUEUE_NS = 48_000_000L;
    private static final double DISK_QUEUE_BYTES = 4 << 20;

    private final int mostUnits;
    private final double leastStepUnits;
    private final double leastUnits;
    private final double diskQueueUnits;
    private double units;
    private long leastEverNs = NONE;

    // The current period.
    private long leastNs = NONE;
    private double meanBatchUnits;
    private int samples;
    private long firstSampleNs = NONE;
    private int peakUnits;
    private long periodEndNs = Long.MIN_VALUE;

    DelayLimit(int mostUnits, int unitBytes) {
        this.mostUnits = mostUnits;
        this.leastStepUnits = Math.max(1, 2048.0 / unitBytes);
        this.leastUnits = LEAST_BYTES / unitBytes;
        this.diskQueueUnits = DISK_QUEUE_BYTES / unitBytes;
        // A whole ring that is called for at once would take a thin link many seconds.
        this.units = Math.min(mostUnits, diskQueueUnits);
    }

    double units() {
        return units;
    }

    boolean isOpen() {
        return units >= mostUnits;
    }

    void onStored(long delayNs, int batchUnits) {
        meanBatchUnits += (batchUnits - meanBatchUnits) / 16;
        leastNs = Math.min(leastNs, delayNs);
        leastEverNs = Math.min(leastEverNs, delayNs);
        samples++;
    }

    /**
     * Takes the most that the pool has had in use since the last call.
     *
     * @param unqueuedNs what storing takes now, leaving out the queues of links
     */
    void steer(int heldUnits, long unqueuedNs, long nowNs) {
        peakUnits = Math.max(peakUnits, heldUnits);
        double fullness = samples == 0 ? 0 : fullness(heldUnits, unqueuedNs);
        firstSampleNs = samples == 0 ? NONE : Math.min(firstSampleNs, nowNs);
        // One late packet makes many batches late together. Only those that were admitted after it can show a queue.
        boolean lasts = samples >= LEAST_SAMPLES && nowNs - firstSampleNs >= 2 * unqueuedNs;
        boolean tooSoon = samples == 0 ? heldUnits > 0 : fullness > 1 && !lasts;
        if (tooSoon || nowNs < periodEndNs) {
            return;
        }
        double ceiling = Math.min(mostUnits, Math.max(units, HEADROOM * peakUnits));
        if (fullness > 1) {
            units = Math.min(units, peakUnits) * Math.max(MOST_CLOSING, 1 / fullness);
        } else if (fullness < 0.5) {
            units *= 1.5 - fullness;
        }
        double stepUnits = Math.max(leastStepUnits, (double) peakUnits * STEP_NS / Math.max(STEP_NS, leastNs));
        units = Math.min(mostUnits, Math.max(floorUnits(), Math.min(ceiling, units + Math.sqrt(units * stepUnits))));
        // Clients hear of a change late, so the next one waits until this one can have had its effect.
        periodEndNs = nowNs + (samples == 0 ? 0 : 2 * leastNs);
        leastNs = NONE;
        samples = 0;
        firstSampleNs = NONE;
        peakUnits = 0;
    }

    /** For a stall, which brings no samples to steer by. */
    void closeTo(double fewerUnits) {
        units = Math.min(units, Math.max(floorUnits(), fewerUnits));
    }

    private double floorUnits() {
        double batches = Math.min(LEAST_BATCHES, Math.max(LEAST_LARGE_BATCHES, diskQueueUnits / meanBatchUnits));
        return Math.max(leastUnits, 1 + batches * meanBatchUnits);
    }

    /** Above 1, the queue is too long. */
    private double fullness(int heldUnits, long unqueuedNs) {
        double ofLinks = (double) leastNs / (2 * Math.max(leastEverNs, unqueuedNs) + ALLOWED_NS);
        return Math.max(ofLinks, Math.min((double) leastNs / DISK_QUEUE_NS, heldUnits / diskQueueUnits));
    }
}
