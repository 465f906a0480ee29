package io.weft.cli.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** A set of positions, at 8 bytes for each run of them. */
final class PositionSet {
    /** Runs arrive out of order from many readers, and each insertion moves the rest of its page. */
    private static final int PAGE_BITS = 12;

    private static final int PAGE = 1 << PAGE_BITS;

    /** A page is its edges in order: a run begins at each even index, and ends before the next edge. */
    private final Pages<IntArrayList> pages = new Pages<>(() -> new IntArrayList(2));

    void add(long from, long to) {
        while (from < to) {
            long base = from & -PAGE;
            add(pages.findOrAdd(from >>> PAGE_BITS), (int) (from - base), (int) Math.min(PAGE, to - base));
            from = base + PAGE;
        }
    }

    private static void add(IntArrayList edges, int from, int to) {
        int first = edgesUpTo(edges, from - 1);
        int end = edgesUpTo(edges, to);
        edges.removeElements(first, end);
        if (end % 2 == 0) {
            edges.add(first, to);
        }
        if (first % 2 == 0) {
            edges.add(first, from);
        }
    }

    /** Odd if the offset is a member. */
    private static int edgesUpTo(IntArrayList edges, int offset) {
        int found = Arrays.binarySearch(edges.elements(), 0, edges.size(), offset);
        return found >= 0 ? found + 1 : -found - 1;
    }

    /** The first member in the range, or {@code to} if it has none. */
    long firstPresent(long from, long to) {
        for (var page = pages.inOrder().ceilingEntry(from >>> PAGE_BITS);
                page != null && page.getKey() << PAGE_BITS < to;
                page = pages.inOrder().higherEntry(page.getKey())) {
            long base = page.getKey() << PAGE_BITS;
            IntArrayList edges = page.getValue();
            int offset = (int) Math.max(0, from - base);
            int next = edgesUpTo(edges, offset);
            if (next < edges.size()) {
                return Math.min(to, base + (next % 2 == 1 ? offset : edges.getInt(next)));
            }
        }
        return to;
    }

    /** The first position in the range that is not a member, or {@code to} if all are. */
    long firstAbsent(long from, long to) {
        while (from < to) {
            IntArrayList edges = pages.find(from >>> PAGE_BITS);
            long base = from & -PAGE;
            int next = edges == null ? 0 : edgesUpTo(edges, (int) (from - base));
            if (edges == null || next % 2 == 0) {
                return from;
            }
            from = base + edges.getInt(next);
        }
        return to;
    }

    long sharedWith(PositionSet other) {
        long count = 0;
        for (var page : pages.inOrder().entrySet()) {
            IntArrayList theirs = other.pages.find(page.getKey());
            count += theirs == null ? 0 : shared(page.getValue(), theirs);
        }
        return count;
    }

    private static int shared(IntArrayList ours, IntArrayList theirs) {
        int count = 0;
        int our = 0;
        int their = 0;
        while (our < ours.size() && their < theirs.size()) {
            int end = Math.min(ours.getInt(our + 1), theirs.getInt(their + 1));
            count += Math.max(0, end - Math.max(ours.getInt(our), theirs.getInt(their)));
            if (ours.getInt(our + 1) == end) {
                our += 2;
            } else {
                their += 2;
            }
        }
        return count;
    }
}
