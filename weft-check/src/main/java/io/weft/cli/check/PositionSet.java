package io.weft.cli.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A set of positions, at 16 bytes for each run of them. Runs come in any order and are asked about only at the end, so they
 * are appended, and sorted and joined when their number has doubled or a question comes.
 */
final class PositionSet {
    private static final int LEAST_UNSORTED = 1024;

    private final LongArrayList starts = new LongArrayList(0);
    private final LongArrayList ends = new LongArrayList(0);
    /** So many runs are in order, and none of them touches another. */
    private int sorted;

    void add(long from, long to) {
        int last = ends.size() - 1;
        if (from >= to) {
            return;
        }
        if (last >= 0 && ends.getLong(last) == from) {
            ends.set(last, to);
            return;
        }
        sorted += sorted == ends.size() && (last < 0 || ends.getLong(last) < from) ? 1 : 0;
        starts.add(from);
        ends.add(to);
        if (ends.size() > 2L * sorted + LEAST_UNSORTED) {
            sort();
        }
    }

    /** The union does not depend on which end belongs to which start, so each list is sorted by itself. */
    private void sort() {
        int size = ends.size();
        if (sorted == size) {
            return;
        }
        long[] from = starts.elements();
        long[] to = ends.elements();
        Arrays.parallelSort(from, 0, size);
        Arrays.parallelSort(to, 0, size);
        sorted = 0;
        for (int run = 0; run < size; run++) {
            if (sorted == 0 || from[run] > to[sorted - 1]) {
                from[sorted++] = from[run];
            }
            to[sorted - 1] = to[run];
        }
        starts.size(sorted);
        ends.size(sorted);
    }

    private int firstEndingAfter(long position) {
        sort();
        int found = Arrays.binarySearch(ends.elements(), 0, sorted, position);
        return found >= 0 ? found + 1 : -found - 1;
    }

    /** The first member in the range, or {@code to} if it has none. */
    long firstPresent(long from, long to) {
        int run = firstEndingAfter(from);
        return run == sorted ? to : Math.min(to, Math.max(from, starts.getLong(run)));
    }

    /** The first position in the range that is not a member, or {@code to} if all are. */
    long firstAbsent(long from, long to) {
        int run = firstEndingAfter(from);
        return Math.min(to, run == sorted || starts.getLong(run) > from ? from : ends.getLong(run));
    }

    long size() {
        return sharedWith(this);
    }

    long sharedWith(PositionSet other) {
        sort();
        other.sort();
        long count = 0;
        for (int our = 0, their = 0; our < sorted && their < other.sorted; ) {
            long end = Math.min(ends.getLong(our), other.ends.getLong(their));
            count += Math.max(0, end - Math.max(starts.getLong(our), other.starts.getLong(their)));
            if (ends.getLong(our) == end) {
                our++;
            } else {
                their++;
            }
        }
        return count;
    }
}
