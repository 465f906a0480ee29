package io.weft.protocol.net;

/** Peers that can do the same work for one loop, and the standard by which {@link PeerHealth} judges each of them. */
public final class PeerGroup {
    /** A delay that stays above the least is taken for the new least in about this time. */
    private static final double FORGETS_NS = 120e9;

    final long firstPauseNs;
    final long longestPauseNs;

    /** The least that any peer's smoothed delay has been, which is what it takes with no queue. */
    private double unqueuedNs;

    private long updatedNs;
    private double meanPressure;
    private double meanLogWeight;

    /** A peer that is avoided again and again is left alone for pauses that double from the first to the longest. */
    public PeerGroup(long firstPauseNs, long longestPauseNs) {
        this.firstPauseNs = firstPauseNs;
        this.longestPauseNs = longestPauseNs;
    }

    public long unqueuedNs() {
        return (long) unqueuedNs;
    }

    /** A longer delay than this shows a queue. */
    public long queuedNs() {
        return unqueuedNs() + DelayEstimator.MARGIN_NS;
    }

    void onDelay(long smoothedNs, long nowNs) {
        boolean isLeast = unqueuedNs == 0 || smoothedNs < unqueuedNs;
        unqueuedNs += (smoothedNs - unqueuedNs) * (isLeast ? 1 : Math.min(1, Math.abs(nowNs - updatedNs) / FORGETS_NS));
        updatedNs = nowNs;
    }

    /**
     * By how much an answer met a longer queue than the group's recent ones, as a logarithm. Weights that have all drifted one way count too,
     * so that they stay around 1.
     */
    double excessPressure(long tookNs, double logWeight) {
        // A quick peer gains only while its queue shows as shorter than the others', so little is put down to jitter
        // here.
        double pressure = StrictMath.log(Math.max(1, tookNs / (unqueuedNs + DelayEstimator.MARGIN_NS / 2.0)));
        meanPressure += (pressure - meanPressure) / 16;
        meanLogWeight += (logWeight - meanLogWeight) / 64;
        return pressure - meanPressure + meanLogWeight / 2;
    }
}
