package io.weft.protocol.batch;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/**
 * Headers that stay as they were stored, so that millions of empty ones take little more memory than their bytes. Each is
 * made when it is asked for. It never changes.
 */
public final class PackedHeaders extends AbstractList<Header> implements RandomAccess {
    /** It notes where one in so many begins. */
    private static final int STEP = 8;

    private final int count;
    private final int[] starts;
    private final IntUnaryOperator after;
    private final IntFunction<Header> at;

    /**
     * The first header lies at index 0 of some bytes. Whatever the functions throw for malformed ones is thrown here.
     *
     * @param after gives the index at which the header at an index ends
     * @param at makes the header at an index
     */
    public PackedHeaders(int count, IntUnaryOperator after, IntFunction<Header> at) {
        this.count = count;
        this.after = after;
        this.at = at;
        starts = new int[count / STEP + 1];
        for (int header = 1, index = 0; header <= count; header++) {
            index = after.applyAsInt(index);
            if (header % STEP == 0) {
                starts[header / STEP] = index;
            }
        }
    }

    @Override
    public Header get(int header) {
        return at.apply(start(Objects.checkIndex(header, count)));
    }

    @Override
    public int size() {
        return count;
    }

    /** The index at which the last one ends. */
    public int end() {
        return start(count);
    }

    private int start(int header) {
        int index = starts[header / STEP];
        for (int left = header % STEP; left > 0; left--) {
            index = after.applyAsInt(index);
        }
        return index;
    }
}
