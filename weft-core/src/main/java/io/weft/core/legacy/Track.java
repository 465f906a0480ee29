package io.weft.core.legacy;

/**
 * Where some of the log's messages lie, such as one topic's: runs of positions, in order and apart. A run begins and ends
 * with one of those messages, and none lies between two runs. It never changes.
 *
 * @param fields for each run: its first and last position, its number of messages, and upper bounds for the most positions
 *     in a row that belong to others and for its timestamps
 */
public record Track(long[] fields) {
    public static final int FIELDS = 5;
    public static final Track EMPTY = new Track(new long[0]);

    public Track {
        if (fields.length % FIELDS != 0) {
            throw new IllegalArgumentException("a run has " + FIELDS + " fields");
        }
    }

    /** One run of every position in a range, with any timestamps. */
    public static Track of(long from, long to) {
        return from < to ? new Track(new long[] {from, to - 1, to - from, 0, Long.MAX_VALUE}) : EMPTY;
    }

    public int runs() {
        return fields.length / FIELDS;
    }

    public long first(int run) {
        return fields[run * FIELDS];
    }

    public long last(int run) {
        return fields[run * FIELDS + 1];
    }

    public long count(int run) {
        return fields[run * FIELDS + 2];
    }

    public long widestGap(int run) {
        return fields[run * FIELDS + 3];
    }

    public long latestMs(int run) {
        return fields[run * FIELDS + 4];
    }

    /** One past its last message, or 0. */
    public long end() {
        return runs() == 0 ? 0 : last(runs() - 1) + 1;
    }

    /** The first run that ends at or after a position, or the number of runs. */
    public int runAt(long position) {
        int low = 0;
        for (int high = runs(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (last(middle) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
