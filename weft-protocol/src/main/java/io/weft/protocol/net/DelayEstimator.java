package io.weft.protocol.net;

/**
 * The usual time of an answer, and how long to wait for a peer before going around it. It follows the mean and the deviation, as TCP does. Give it
 * times that one slow peer cannot raise. A busy cluster does raise it, and so does a detour that was no quicker.
 */
public final class DelayEstimator {
    /** Covers the jitter of threads and timers, which fast disks do not show in their usual times. */
    public static final long MARGIN_NS = 2_000_000;

    private static final long OVERDUE_NS = 25 * MARGIN_NS;
    private static final long SILENT_NS = 5 * MARGIN_NS;
    private static final long DETOUR_HALF_LIFE_NS = 500 * MARGIN_NS;

    private boolean timed;
    private long meanNs;
    private long deviationNs;
    private long detourNs;
    private long detourAtNs;

    /** @param firstNs what is taken as usual until something has been timed */
    public DelayEstimator(long firstNs) {
        this.meanNs = firstNs;
    }

    /** One long stall counts for little. */
    public void onUsual(long tookNs) {
        long errorNs = Math.min(tookNs, overdueNs(meanNs + 4 * deviationNs)) - meanNs;
        meanNs += timed ? errorNs / 8 : errorNs;
        deviationNs = timed ? deviationNs + (Math.abs(errorNs) - deviationNs) / 8 : meanNs / 2;
        timed = true;
    }

    /** A wait that hurrying would not have shortened, such as a detour's own. */
    public void onUnavoidable(long tookNs, long nowNs) {
        detourNs = Math.max(recentDetourNs(nowNs), tookNs);
        detourAtNs = nowNs;
    }

    public long usualNs() {
        return meanNs;
    }

    /** After this, a peer that is behind another is late. */
    public long lateNs(long nowNs) {
        return Math.max(meanNs + 4 * deviationNs, 2 * recentDetourNs(nowNs)) + MARGIN_NS;
    }

    /** After this, a peer is late whatever the others do. */
    public static long overdueNs(long lateNs) {
        return 2 * lateNs + OVERDUE_NS;
    }

    /** After this, a peer that has not answered a probe is taken for frozen. */
    public static long silentNs(long lateNs) {
        return 2 * lateNs + SILENT_NS;
    }

    private long recentDetourNs(long nowNs) {
        return (long) (detourNs / (1 + (double) Math.abs(nowNs - detourAtNs) / DETOUR_HALF_LIFE_NS));
    }
}
