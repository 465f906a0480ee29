package io.weft.core.catalog;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The closed segments among 256 successive ids, which are its <em>rows</em>. Those that exist lie side by side in <em>cells</em>, in
 * the order of their rows. So a file of the archive that outlives its neighbours keeps none of their room.
 */
final class SegmentPage {
    static final int ROW_BITS = 8;
    static final int ROWS = 1 << ROW_BITS;

    private static final int CELL_BYTES = 32;

    /** The headers of its arrays, and its place in the table. */
    private static final int FIXED_BYTES = 256;

    long[] marks = {};
    int[] lengths = {};
    int[] orderedBytes = {};
    long[] firstEpochs = {};
    byte[] kinds = {};
    byte[] lanes = {};

    @Nullable
    Holders[] holders = {};

    /** The {@link Holder#bits} of a cell's holders, from the lowest node up. */
    short[] holderBits = {};

    /** The page as the last snapshot holds it, unless it has changed since. */
    byte @Nullable [] encoded;

    private final long[] present = new long[ROWS / Long.SIZE];
    private int size;

    int size() {
        return size;
    }

    long memoryBytes() {
        return size == 0 ? 0 : FIXED_BYTES + (long) CELL_BYTES * marks.length;
    }

    boolean has(int row) {
        return (present[row / Long.SIZE] & 1L << row) != 0;
    }

    /** How many rows exist below this one. */
    int cell(int row) {
        int cell = Long.bitCount(present[row / Long.SIZE] & ((1L << row) - 1));
        for (int word = 0; word < row / Long.SIZE; word++) {
            cell += Long.bitCount(present[word]);
        }
        return cell;
    }

    /** Adds a row that is absent, and returns its cell for the caller to fill. */
    int insert(int row) {
        if (size == marks.length) {
            fit(size + 1);
        }
        int cell = cell(row);
        shift(cell, cell + 1);
        present[row / Long.SIZE] |= 1L << row;
        size++;
        return cell;
    }

    void setTally(int cell, Tally tally) {
        orderedBytes[cell] = tally.bytes();
        firstEpochs[cell] = tally.firstEpoch();
        encoded = null;
    }

    /** The row must exist. */
    void delete(int row) {
        int cell = cell(row);
        shift(cell + 1, cell);
        present[row / Long.SIZE] &= ~(1L << row);
        holders[--size] = null;
        if (2 * size < marks.length) {
            fit(size);
        }
    }

    private void shift(int from, int to) {
        for (Object column :
                new Object[] {marks, lengths, orderedBytes, firstEpochs, kinds, lanes, holders, holderBits}) {
            System.arraycopy(column, from, column, to, size - from);
        }
    }

    private void fit(int cells) {
        int length = Math.min(ROWS, cells + cells / 2);
        marks = Arrays.copyOf(marks, length);
        lengths = Arrays.copyOf(lengths, length);
        orderedBytes = Arrays.copyOf(orderedBytes, length);
        firstEpochs = Arrays.copyOf(firstEpochs, length);
        kinds = Arrays.copyOf(kinds, length);
        lanes = Arrays.copyOf(lanes, length);
        holders = Arrays.copyOf(holders, length);
        holderBits = Arrays.copyOf(holderBits, length);
    }
}
