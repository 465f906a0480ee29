package io.weft.core.broker;

/**
 * How long a lane takes from admitting a batch to having it synced on f+1 nodes, from a sample of its batches. Admission
 * and publishers both steer by it. It leaves out ordering, whose stalls no choice of broker would help.
 */
final class LaneDelay {
    private static final long HALF_LIFE_NS = 100_000_000L;

    private long smoothedNs;
    private long progressNs;
    private int writing;

    void onAdmitted(long nowNs) {
        if (writing == 0) {
            smoothedNs = currentNs(nowNs);
            progressNs = nowNs;
        }
        writing++;
    }

    void onStored(long delayNs, long nowNs) {
        writing--;
        progressNs = nowNs;
        smoothedNs += (delayNs - smoothedNs) / (writing == 0 ? 2 : 4);
    }

    /** What a batch would wait now. It grows while nothing gets stored, and fades while nothing waits to be. */
    long currentNs(long nowNs) {
        long sinceNs = Math.max(0, nowNs - progressNs);
        return writing > 0 ? Math.max(smoothedNs, sinceNs) : smoothedNs >> Math.min(sinceNs / HALF_LIFE_NS, 63);
    }
}
