package io.weft.core.shard;

import io.weft.protocol.front.Buckets;
import java.util.Arrays;

/**
 * The memory of one shard's publishers: a row of eight words for each slot of each bucket.
 *
 * <p>A bucket's slots lie in runs that double in length, and the runs of all buckets are cut from a few large arrays. So
 * a row never moves, and all that leads to it is small enough to stay in the processor's cache. At most half of the
 * memory is room to grow.
 */
final class PublisherRows {
    static final int WORDS = 8;

    private static final int FIRST_RUN_BITS = 2;
    private static final int RUNS = Buckets.SLOT_BITS - FIRST_RUN_BITS + 1;
    private static final int ARRAY_BITS = 20;
    private static final int MOST_WORDS = 1 << ARRAY_BITS;
    private static final int NO_RUN = Integer.MIN_VALUE;

    private final int firstBucket;
    private final int buckets;
    /** The first row of each run of each bucket. A row is an array's number and an index into it. */
    private final int[] runs;

    private long[][] arrays = {{}};
    private int usedOfLast;
    private int allocatedWords;

    PublisherRows(int firstBucket, int endBucket) {
        this.firstBucket = firstBucket;
        this.buckets = endBucket - firstBucket;
        this.runs = new int[RUNS * buckets];
        Arrays.fill(runs, NO_RUN);
    }

    /** The row of a slot, or a negative number if it has none yet. */
    int at(int bucket, int slot) {
        int length = runLength(slot);
        return runs[run(bucket, length)] + (slot + (1 << FIRST_RUN_BITS) - length) * WORDS;
    }

    /** The row of a slot, which is made, with zeros, if need be. */
    int make(int bucket, int slot) {
        int length = runLength(slot);
        if (runs[run(bucket, length)] == NO_RUN) {
            runs[run(bucket, length)] = cut(length * WORDS);
        }
        return at(bucket, slot);
    }

    long get(int row, int word) {
        return arrays[row >>> ARRAY_BITS][(row & (MOST_WORDS - 1)) + word];
    }

    void set(int row, int word, long value) {
        arrays[row >>> ARRAY_BITS][(row & (MOST_WORDS - 1)) + word] = value;
    }

    private static int runLength(int slot) {
        return Integer.highestOneBit(slot + (1 << FIRST_RUN_BITS));
    }

    private int run(int bucket, int length) {
        return (Integer.numberOfTrailingZeros(length) - FIRST_RUN_BITS) * buckets + bucket - firstBucket;
    }

    private int cut(int words) {
        if (usedOfLast + words > arrays[arrays.length - 1].length) {
            int size = Math.max(words, Math.min(MOST_WORDS, allocatedWords / 4));
            arrays = Arrays.copyOf(arrays, arrays.length + 1);
            arrays[arrays.length - 1] = new long[size];
            allocatedWords += size;
            usedOfLast = 0;
        }
        usedOfLast += words;
        return (arrays.length - 1) << ARRAY_BITS | (usedOfLast - words);
    }
}
