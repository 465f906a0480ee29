package io.weft.protocol.summary;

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

    /** How many messages lie at or after a position. Those of a run that it cuts are taken to be evenly spread. */
    public long countFrom(long position) {
        long count = 0;
        for (int run = runAt(position); run < runs(); run++) {
            count += position <= first(run)
                    ? count(run)
                    : 1 + Math.round((count(run) - 2.0) * (last(run) - position) / Math.max(1, inner(run)));
        }
        return count;
    }

    /** Where the run ends that a position cuts so that {@link #countFrom} must guess. Otherwise that position. */
    public long endOfDoubt(long position) {
        int run = runAt(position);
        boolean cut = run < runs() && first(run) < position && position < last(run);
        return cut && count(run) > 2 && widestGap(run) > 0 ? last(run) + 1 : position;
    }

    /** The first position from this one on that may hold a message as late as a time, or the largest long. */
    long next(long position, long timeMs) {
        for (int run = runAt(position); run < runs(); run++) {
            if (latestMs(run) >= timeMs) {
                return Math.max(position, first(run));
            }
        }
        return Long.MAX_VALUE;
    }

    private long inner(int run) {
        return last(run) - first(run) - 1;
    }
}
