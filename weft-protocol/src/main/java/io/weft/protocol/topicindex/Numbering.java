package io.weft.protocol.topicindex;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How a topic's partitions number their records. Inside a range of positions a record's offset is its position. After a
 * range, offsets are consecutive from its end, and before the first they are consecutive from 0.
 *
 * <p>No offset exceeds its position. So a new range only raises offsets, and a consumer with an older one repeats records
 * and skips none.
 *
 * @param ranges the first position and the end of each, in rising order and apart
 */
public record Numbering(long[] ranges) {
    public static final Numbering DENSE = new Numbering(new long[0]);

    /** The offset of a partition's record at a position. {@code next} is one past the offset of the record before it, or 0. */
    public long offsetAt(long position, long next) {
        return isByPosition(position) ? position : Math.max(next, baseAt(position));
    }

    public boolean isByPosition(long position) {
        for (int i = 0; i < ranges.length; i += 2) {
            if (position >= ranges[i] && position < ranges[i + 1]) {
                return true;
            }
        }
        return false;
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

    /** With one more range, which is joined to those that it touches. */
    public Numbering plus(long from, long to) {
        if (from >= to) {
            return this;
        }
        LongArrayList all = new LongArrayList();
        int i = 0;
        for (; i < ranges.length && ranges[i + 1] < from; i += 2) {
            all.addElements(all.size(), ranges, i, 2);
        }
        long first = from;
        long end = to;
        for (; i < ranges.length && ranges[i] <= to; i += 2) {
            first = Math.min(first, ranges[i]);
            end = Math.max(end, ranges[i + 1]);
        }
        all.add(first);
        all.add(end);
        all.addElements(all.size(), ranges, i, ranges.length - i);
        return new Numbering(all.toLongArray());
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
