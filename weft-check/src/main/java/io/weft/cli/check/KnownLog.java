package io.weft.cli.check;

import java.util.Arrays;

/**
 * The one log that all of a history's acknowledgements and reads have to agree on. It is kept as runs of consecutive
 * message ids at 12 bytes a run, so a second reader of the same positions costs no memory. The first claim to a position
 * stands.
 */
final class KnownLog {
    /** What {@link #messageAt} gives for a position that nobody has claimed. */
    static final long UNCLAIMED = -1;

    private static final int PAGE_BITS = 10;
    private static final int PAGE = 1 << PAGE_BITS;

    interface RunVisitor {
        void visit(long position, int count, long firstMessage);
    }

    private final Pages<Page> pages = new Pages<>(Page::new);

    /** Puts consecutive messages at consecutive positions. Returns the first that holds another message, or -1. */
    long claim(long position, int count, long firstMessage) {
        long conflict = -1;
        long end = position + count;
        for (long from = position; from < end; from = (from & -PAGE) + PAGE) {
            long base = from & -PAGE;
            int offset = pages.findOrAdd(from >>> PAGE_BITS)
                    .claim((int) (from - base), (int) Math.min(PAGE, end - base), firstMessage - position);
            if (offset >= 0 && conflict < 0) {
                conflict = base + offset;
            }
        }
        return conflict;
    }

    long messageAt(long position) {
        Page page = pages.find(position >>> PAGE_BITS);
        if (page == null) {
            return UNCLAIMED;
        }
        int offset = (int) (position & (PAGE - 1));
        int run = page.firstEndingAfter(offset);
        return run < page.runs && page.starts[run] <= offset ? page.shifts[run] + position : UNCLAIMED;
    }

    /** Visits the runs in position order. */
    void forEach(RunVisitor visitor) {
        pages.inOrder().forEach((number, page) -> {
            for (int run = 0; run < page.runs; run++) {
                long position = (number << PAGE_BITS) + page.starts[run];
                visitor.visit(position, page.ends[run] - page.starts[run], page.shifts[run] + position);
            }
        });
    }

    /** Sorted runs that do not overlap. A run's shift is its message id minus its position, the same all along it. */
    private static final class Page {
        short[] starts = new short[4];
        short[] ends = new short[4];
        long[] shifts = new long[4];
        int runs;

        int claim(int from, int to, long shift) {
            int conflict = -1;
            for (int run = firstEndingAfter(from); from < to; run++) {
                if (run == runs || from < starts[run]) {
                    insert(run, from, run == runs ? to : Math.min(to, starts[run]), shift);
                } else if (shifts[run] != shift && conflict < 0) {
                    conflict = from;
                }
                from = ends[run];
            }
            return conflict;
        }

        int firstEndingAfter(int offset) {
            int found = Arrays.binarySearch(ends, 0, runs, (short) (offset + 1));
            return found >= 0 ? found : -found - 1;
        }

        private void insert(int run, int from, int to, long shift) {
            if (runs == starts.length) {
                starts = Arrays.copyOf(starts, 2 * runs);
                ends = Arrays.copyOf(ends, 2 * runs);
                shifts = Arrays.copyOf(shifts, 2 * runs);
            }
            System.arraycopy(starts, run, starts, run + 1, runs - run);
            System.arraycopy(ends, run, ends, run + 1, runs - run);
            System.arraycopy(shifts, run, shifts, run + 1, runs - run);
            starts[run] = (short) from;
            ends[run] = (short) to;
            shifts[run] = shift;
            runs++;
        }
    }
}
