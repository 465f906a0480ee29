package io.weft.core.writer;

/**
 * How long a writer waits for a replica before it goes around it. It follows the usual time of an append on all replicas but
 * the slowest, so one slow replica cannot raise it. A busy cluster does, and so does a detour that was no quicker.
 */
final class HedgeDelay {
    /** Covers the jitter of threads and timers, which fast disks do not show in their usual times. */
    static final long MARGIN_NS = 2_000_000;

    private static final long OVERDUE_NS = 50_000_000;
    private static final long SILENT_NS = 10_000_000;
    private static final long DETOUR_HALF_LIFE_NS = 1_000_000_000;

    private boolean timed;
    private long meanNs;
    private long deviationNs;
    private long detourNs;
    private long detourAtNs;

    /** @param firstNs what is taken as usual until something has been timed */
    HedgeDelay(long firstNs) {
        this.meanNs = firstNs;
    }

    /** One long stall counts for little. */
    void onUsual(long tookNs) {
        long errorNs = Math.min(tookNs, overdueNs(meanNs + 4 * deviationNs)) - meanNs;
        meanNs += timed ? errorNs / 8 : errorNs;
        deviationNs = timed ? deviationNs + (Math.abs(errorNs) - deviationNs) / 8 : meanNs / 2;
        timed = true;
    }

    /** A wait that hurrying would not have shortened, such as a detour's own. */
    void onUnavoidable(long tookNs, long nowNs) {
        detourNs = Math.max(recentDetourNs(nowNs), tookNs);
        detourAtNs = nowNs;
    }

    long usualNs() {
        return meanNs;
    }

    /** After this, a replica that is behind another is late. */
    long lateNs(long nowNs) {
        return Math.max(meanNs + 4 * deviationNs, 2 * recentDetourNs(nowNs)) + MARGIN_NS;
    }

    /** After this, a replica is late whatever the others do. */
    static long overdueNs(long lateNs) {
        return 2 * lateNs + OVERDUE_NS;
    }

    /** After this, a replica that has not answered a probe is taken for frozen. */
    static long silentNs(long lateNs) {
        return 2 * lateNs + SILENT_NS;
    }

    private long recentDetourNs(long nowNs) {
        return (long) (detourNs / (1 + (double) Math.abs(nowNs - detourAtNs) / DETOUR_HALF_LIFE_NS));
    }
}
