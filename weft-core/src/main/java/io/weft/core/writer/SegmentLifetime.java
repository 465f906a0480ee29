package io.weft.core.writer;

import io.weft.protocol.time.Times;

/**
 * When a writer ends a segment that is not full. Every closed segment takes room in the catalog, however little it holds. So idleness
 * ends only a few small ones in a row, and then one for each longest age.
 */
final class SegmentLifetime {
    private static final long MAX_AGE_NS = 600_000_000_000L;
    private static final int SMALL_IN_A_ROW = 2;
    private static final int SMALL_SHARE = 16;

    private long maxAgeNs = MAX_AGE_NS;
    private int smallBytes;

    /** Each small segment that is ended for idleness moves this on by {@link #MAX_AGE_NS}. */
    private long paidUntilNs;

    SegmentLifetime(long nowNs) {
        paidUntilNs = nowNs;
    }

    void follow(int segmentBytes, long retentionNs) {
        smallBytes = segmentBytes / SMALL_SHARE;
        maxAgeNs = Math.min(MAX_AGE_NS, retentionNs / 4);
    }

    /** The caller must end the segment if this is true. */
    boolean ends(OpenSegment segment, long nowNs) {
        return nowNs - segment.openedNs > maxAgeNs
                || (nowNs - segment.lastAppendNs > Times.LONG_IDLE_NS
                        && (segment.length >= smallBytes || payForSmall(nowNs)));
    }

    private boolean payForSmall(long nowNs) {
        long owedNs = Math.max(0, paidUntilNs - nowNs) + MAX_AGE_NS;
        if (owedNs > SMALL_IN_A_ROW * MAX_AGE_NS) {
            return false;
        }
        paidUntilNs = nowNs + owedNs;
        return true;
    }
}
