package io.weft.core.host;

import java.util.Arrays;

/**
 * How high a delay usually gets, which is what a tail latency is made of. An average would hide a disk that stalls several
 * times a second. It is the second highest of the last stretches' peaks, so a single stall does not count.
 */
final class UsualPeak {
    private static final long STRETCH_NS = 500_000_000;

    private final long[] peaksNs = new long[6];
    private int next;
    private long watchedNs;
    private long risingNs;
    private long peakNs;

    /** The mean delay of an interval that took so long, and in which background work added nothing. */
    void add(long meanNs, long tookNs) {
        risingNs = Math.max(risingNs, meanNs);
        watchedNs += tookNs;
        if (watchedNs >= STRETCH_NS) {
            peaksNs[next] = risingNs;
            next = (next + 1) % peaksNs.length;
            peakNs = Arrays.stream(peaksNs).sorted().toArray()[peaksNs.length - 2];
            risingNs = 0;
            watchedNs = 0;
        }
    }

    /** The same for an interval to which background work may have added. It can show that the peak has fallen, and nothing else. */
    void addAtMost(long meanNs, long tookNs) {
        if (peakNs > 0) {
            add(Math.min(meanNs, peakNs), tookNs);
        }
    }

    /** Zero until it has watched for a second. */
    long ns() {
        return peakNs;
    }
}
