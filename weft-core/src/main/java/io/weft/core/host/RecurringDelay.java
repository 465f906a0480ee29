package io.weft.core.host;

/**
 * The delay that keeps coming back while readers are held near their floor, as on a disk that stalls several times a second. An
 * average hides it. It is the lesser of the peaks of two stretches, so a single stall does not count.
 */
final class RecurringDelay {
    private static final long STRETCH_NS = 500_000_000;

    /** After this it has to be seen again, with readers back near their floor. */
    private static final long MEMORY_NS = 5_000_000_000L;

    private long watchedNs;
    private long lastExcessNs;
    private long peakNs;
    private long lastPeakNs;
    private long delayNs;
    private long seenNs;

    /** By how much the delay was above the usual in an interval, which took so long, with readers near their floor. */
    void add(long excessNs, long tookNs, long nowNs) {
        // One stall can fall into two intervals.
        peakNs = Math.max(peakNs, excessNs + lastExcessNs);
        lastExcessNs = Math.max(0, excessNs);
        watchedNs += tookNs;
        if (watchedNs >= STRETCH_NS) {
            delayNs = Math.min(peakNs, lastPeakNs);
            seenNs = nowNs;
            lastPeakNs = peakNs;
            peakNs = 0;
            watchedNs = 0;
        }
    }

    boolean explains(long excessNs, long nowNs) {
        return nowNs - seenNs < MEMORY_NS && excessNs <= delayNs + delayNs / 4;
    }
}
