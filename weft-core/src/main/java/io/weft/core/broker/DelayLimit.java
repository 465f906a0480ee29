package io.weft.core.broker;

/**
 * The most that a connection may have in a lane, steered so that the lane's delay stays near its target. Overload then
 * waits in the clients, where quiet publishers go first, and not here, where nobody can.
 *
 * <p>It acts on the least delay of a period, so a burst or one slow sync closes nothing. It closes in proportion to its
 * size and opens by the square root, so lanes that share a disk or a link end up with like limits. If closing has cost
 * half of the lane's rate and the delay is still there, that is no queue: it becomes the target.
 */
final class DelayLimit {
    private static final long NONE = Long.MAX_VALUE;
    /** So many batches in a row must be late. Near capacity a few often are, and closing then would leave links idle. */
    private static final int LEAST_SAMPLES = 8;

    private static final double MOST_CLOSING = 0.6;
    /** The opening is scaled by what the lane can carry in this time, so that it suits fast and slow machines alike. */
    private static final long STEP_NS = 800_000L;

    /** A lane this fast is held up by its disks, which reach their peak only with syncs of several MiB. */
    private static final double FAST_BYTES_PER_NS = 0.128;
    /** So it keeps this much of its traffic queued, and a slower lane less in proportion. */
    private static final long FAST_QUEUE_NS = 60_000_000L;

    private static final long RATE_WINDOW_NS = 200_000_000L;
    /** Another lane's queue on a shared link drains in less. A window at a fifth of the rate counts three times. */
    private static final int MOST_STARVED_WINDOWS = 9;

    private final LaneDelay delay;
    private final int mostUnits;
    private final double leastStepUnits;
    private final double fastUnitsPerNs;
    private double units;
    private double bestUnitsPerNs;

    // The current period.
    private long leastNs = NONE;
    private int samples;
    private int peakUnitsOfOne;
    private long periodEndNs = Long.MIN_VALUE;

    // The current window over which the rate is taken, which is one or more periods.
    private long windowStartNs;
    private long passedUnits;
    private boolean throttled;
    private int starvedWindows;

    DelayLimit(LaneDelay delay, int mostUnits, int unitBytes) {
        this.delay = delay;
        this.mostUnits = mostUnits;
        this.leastStepUnits = Math.max(1, 2048.0 / unitBytes);
        this.fastUnitsPerNs = FAST_BYTES_PER_NS / Math.min(unitBytes, 1024);
        this.units = mostUnits;
    }

    double units() {
        return units;
    }

    boolean isOpen() {
        return units >= mostUnits;
    }

    void onStored(long delayNs) {
        leastNs = Math.min(leastNs, delayNs);
        samples++;
    }

    void onLeft(int leftUnits) {
        passedUnits += leftUnits;
    }

    /** Takes the most that one connection has held in the lane since the last call, and how many have held any. */
    void steer(int heldUnitsOfOne, int connections, long nowNs) {
        peakUnitsOfOne = Math.max(peakUnitsOfOne, heldUnitsOfOne);
        double fullness = samples == 0 ? 0 : (double) leastNs / delay.targetNs();
        boolean tooSoon = samples == 0 ? heldUnitsOfOne > 0 : fullness > 1 && samples < LEAST_SAMPLES;
        if (tooSoon || nowNs < periodEndNs) {
            return;
        }
        throttled &= fullness > 1 && 2 * peakUnitsOfOne > units;
        if (fullness > 1) {
            units = Math.min(units, peakUnitsOfOne) * Math.max(MOST_CLOSING, (1 + 1 / fullness) / 2);
        } else if (fullness < 0.5) {
            units *= 1.5 - fullness;
        }
        double stepUnits = Math.max(leastStepUnits, bestUnitsPerNs * STEP_NS / Math.max(1, connections));
        double keptUnits = bestUnitsPerNs * FAST_QUEUE_NS * Math.min(1, bestUnitsPerNs / fastUnitsPerNs);
        units = Math.min(
                mostUnits, Math.max(1 + keptUnits / Math.max(1, connections), units + Math.sqrt(units * stepUnits)));
        reviewRate(fullness, nowNs);
        // Clients hear of a change late, so the next one waits until this one can have had its effect.
        periodEndNs = nowNs + (samples == 0 ? 0 : 2 * leastNs);
        leastNs = NONE;
        samples = 0;
        peakUnitsOfOne = 0;
    }

    private void reviewRate(double fullness, long nowNs) {
        if (Math.abs(nowNs - windowStartNs) < RATE_WINDOW_NS) {
            return;
        }
        double unitsPerNs = (double) passedUnits / Math.abs(nowNs - windowStartNs);
        boolean starved = throttled && unitsPerNs < bestUnitsPerNs / 2;
        starvedWindows = starved ? starvedWindows + (unitsPerNs < bestUnitsPerNs / 5 ? 3 : 1) : 0;
        if (starvedWindows >= MOST_STARVED_WINDOWS) {
            // No further than this, or it would take over what it shares with other lanes, and starve them in turn.
            delay.raiseTarget(leastNs);
        }
        bestUnitsPerNs = Math.max(unitsPerNs, fullness > 1 ? bestUnitsPerNs : bestUnitsPerNs * 63 / 64);
        windowStartNs = nowNs;
        passedUnits = 0;
        throttled = true;
    }
}
