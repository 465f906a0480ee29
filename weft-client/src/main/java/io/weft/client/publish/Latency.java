package io.weft.client.publish;

/** How long acknowledgements take on one loop, and the waits that follow from it. They grow when the cluster is busy. */
final class Latency {
    private static final long MS = 1_000_000L;

    private long smoothedNs = 10 * MS;
    /** Follows the quicker samples, so that one slow broker does not set the standard that it is judged by. */
    private long usualNs = 10 * MS;

    private long patientUntilNs = Long.MIN_VALUE;

    /** A broker that was left for its silence has spoken. The patience grows until that happens about once a second. */
    void onFalseAlarm(long nowNs) {
        patientUntilNs = Math.min(Math.max(patientUntilNs, nowNs) + 1_000 * MS, nowNs + 16_000 * MS);
    }

    void add(long sampleNs) {
        smoothedNs += (sampleNs - smoothedNs) / (sampleNs > smoothedNs ? 16 : 64);
        usualNs += (sampleNs - usualNs) / (sampleNs > usualNs ? 128 : 16);
    }

    /** How far apart a publisher with batches on their way sends unfilled ones. */
    long paceNs() {
        return Math.min(usualNs / 8, 2 * MS);
    }

    /** How long a broker may say nothing, not even to a ping. */
    long silenceNs(long nowNs) {
        return Math.min(90 * MS + 2 * usualNs, 150 * MS) + (Math.max(patientUntilNs, nowNs) - nowNs) / 32;
    }

    /** How long to wait before asking about a batch that later ones are known to wait for. */
    long gapNs() {
        return Math.max(60 * MS, 4 * smoothedNs);
    }

    /** How long to wait before asking about a batch that has been tried a number of times. */
    long overdueNs(int tries, boolean overtaken) {
        long leastNs = Math.min(200 * MS << Math.min(tries - 1, 3), 1_000 * MS);
        return overtaken ? leastNs : Math.max(leastNs, Math.min(6 * smoothedNs, 5_000 * MS));
    }

    boolean isLate(long linkLatencyNs) {
        return linkLatencyNs > usualNs + 2 * MS;
    }

    /** Leaving a broker out altogether throws its load on the others at once, so that is only for the extreme. */
    boolean isSlow(long linkLatencyNs) {
        return linkLatencyNs > 8 * usualNs + 10 * MS;
    }
}
