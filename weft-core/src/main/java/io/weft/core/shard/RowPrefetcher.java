package io.weft.core.shard;

import io.weft.protocol.front.Buckets;

/**
 * Reads the rows of the next hundred or so publishers ahead of their use, so that their cache misses overlap. Each loop
 * follows one pointer for all of them, and is short so that many of its reads are in flight at once. It changes nothing.
 */
final class RowPrefetcher {
    private final BucketRange buckets;
    private final Publishers table;
    private final int[] rows = new int[128];
    private int count;
    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    RowPrefetcher(BucketRange buckets) {
        this.buckets = buckets;
        this.table = buckets.publishers;
    }

    void clear() {
        count = 0;
    }

    boolean hasRoom() {
        return count < rows.length;
    }

    /** Returns false, and adds nothing, for a publisher outside the range. */
    boolean add(long publisher) {
        boolean inRange = buckets.has(Buckets.ofPublisher(publisher));
        int row = inRange ? table.rowOf(publisher) : -1;
        if (row >= 0) {
            rows[count++] = row;
        }
        return inRange;
    }

    /** Reads the rows, and the rings of the publishers that have several outcomes, which are the ones that it keeps. */
    void readRowsAndOutcomes() {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += table.touchRow(rows[i]);
        }
        int busy = 0;
        for (int i = 0; i < count; i++) {
            rows[busy] = rows[i];
            busy += (1 - table.kept(rows[i]) | -table.holds(rows[i])) >>> 31;
        }
        count = busy;
        for (int i = 0; i < count; i++) {
            sum += table.touchRing(rows[i]);
        }
        sink = sum;
    }

    void readHolds(Holds holds) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += holds.touch(table.holds(rows[i]));
        }
        sink = sum;
    }
}
