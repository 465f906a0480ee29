package io.weft.protocol.topicindex;

import io.weft.protocol.wire.Sized;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How a topic's partitions number their records. Inside a range of positions a record's offset is its position. After a
 * range, offsets are consecutive from its end, and before the first they are consecutive from 0.
 *
 * <p>No offset exceeds its position. So a new range only raises offsets, and a consumer with an older one repeats records
 * and skips none.
 *
 * @param ranges the first position and the end of each, in rising order and apart. From format 5 on, one may be empty
 */
@Sized
public record Numbering(long[] ranges) {
    public static final Numbering DENSE = new Numbering(new long[0]);

    /** The offset of a partition's record at a position. {@code next} is one past the offset of the record before it, or 0. */
    public long offsetAt(long position, long next) {
        return isByPosition(position) ? position : Math.max(next, baseAt(position));
    }

    /** The offset of a record that was stored with one, perhaps before a range came to cover it. */
    public long offsetOfStored(long position, long stored) {
        return isByPosition(position) ? position : stored;
    }

    public boolean isByPosition(long position) {
        return startOfRange(position) >= 0;
    }

    /** The first position of the range that has a position, or -1. */
    public long startOfRange(long position) {
        for (int i = 0; i < ranges.length; i += 2) {
            if (position >= ranges[i] && position < ranges[i + 1]) {
                return ranges[i];
            }
        }
        return -1;
    }

    /** The end of the last range that lies wholly below a position, or 0. */
    public long baseAt(long position) {
        for (int i = ranges.length - 1; i > 0; i -= 2) {
            if (ranges[i] <= position) {
                return ranges[i];
            }
        }
        return 0;
    }

    /** The end of the last range, or 0. */
    public long base() {
        return baseAt(Long.MAX_VALUE);
    }

    /** With one more range, which is joined to those that it touches. */
    public Numbering plus(long from, long to) {
        return from >= to ? this : joining(from, to);
    }

    /** With an empty range. Offsets go on from its position, and the records below keep theirs. */
    public Numbering withBaseAt(long position) {
        return joining(position, position);
    }

    private Numbering joining(long from, long to) {
        int below = 0;
        while (below < ranges.length && ranges[below + 1] < from) {
            below += 2;
        }
        int above = below;
        while (above < ranges.length && ranges[above] <= to) {
            above += 2;
        }
        long[] all = new long[ranges.length - (above - below) + 2];
        System.arraycopy(ranges, 0, all, 0, below);
        all[below] = above > below ? Math.min(from, ranges[below]) : from;
        all[below + 1] = above > below ? Math.max(to, ranges[above - 1]) : to;
        System.arraycopy(ranges, above, all, below + 2, ranges.length - above);
        return new Numbering(all);
    }

    public Numbering plus(Numbering more) {
        Numbering all = this;
        for (int i = 0; i < more.ranges.length; i += 2) {
            all = all.joining(more.ranges[i], more.ranges[i + 1]);
        }
        return all;
    }

    /** Without the ranges that had ended by a position. */
    public Numbering after(long position) {
        int first = 0;
        while (first < ranges.length && ranges[first + 1] <= position) {
            first += 2;
        }
        return first == 0 ? this : new Numbering(Arrays.copyOfRange(ranges, first, ranges.length));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Numbering numbering && Arrays.equals(ranges, numbering.ranges);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(ranges);
    }

    @Override
    public String toString() {
        return "by position in " + Arrays.toString(ranges);
    }
}
