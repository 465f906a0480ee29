package io.weft.core.catalog;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A set of nodes, and the closed segments that exactly those nodes hold. Replicas come from fixed groups, so there are
 * few of these, and questions about nodes are answered without looking at segments.
 *
 * <p>Segments mostly come at the high end and go at the low end, and both are cheap.
 */
final class Holders {
    /** In rising order. */
    final IntList nodes;

    /** The state of the members under which the leader last found that they are enough. It is not replicated. */
    @Nullable
    Object wholeUnder;

    private long[] ids = new long[4];
    private int first;
    private int end;

    Holders(IntList nodes) {
        this.nodes = nodes;
    }

    int size() {
        return end - first;
    }

    /** The segments are in rising order. */
    long segment(int index) {
        return ids[first + index];
    }

    void add(long segment) {
        if (end == ids.length) {
            ids = Arrays.copyOfRange(ids, first, end + size() / 2 + 4);
            end -= first;
            first = 0;
        }
        int at = after(segment);
        System.arraycopy(ids, at, ids, at + 1, end++ - at);
        ids[at] = segment;
    }

    void remove(long segment) {
        int at = after(segment) - 1;
        if (at - first < end - at) {
            System.arraycopy(ids, first, ids, first + 1, at - first);
            first++;
        } else {
            System.arraycopy(ids, at + 1, ids, at, --end - at);
        }
    }

    /** The lowest segments above a given one. */
    long[] segmentsAfter(long segment, int most) {
        int from = after(segment);
        return Arrays.copyOfRange(ids, from, from + Math.min(most, end - from));
    }

    private int after(long segment) {
        if (end == first || ids[end - 1] <= segment) {
            return end;
        }
        int index = Arrays.binarySearch(ids, first, end, segment);
        return index >= 0 ? index + 1 : -index - 1;
    }
}
