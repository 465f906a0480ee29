package io.weft.core.shard;

import java.util.Arrays;

/**
 * Room for rings of outcomes, in one array. A ring has two words for each of its places, whose number is a power of two.
 * The one that was given back last is taken first, since it is likely to be in the processor's cache. The array only
 * grows, so its owner moves to a new one after a burst.
 */
final class Rings {
    long[] words = {};

    /** For each logarithm of a size, one more than the index of the first free ring, whose first word has the next. */
    private final int[] free = new int[Integer.SIZE];

    private int end;
    private int usedWords;

    /** Returns the index of a ring's first word. */
    int take(int capacity) {
        int size = Integer.numberOfTrailingZeros(capacity);
        int start = free[size] - 1;
        if (start >= 0) {
            free[size] = (int) words[start];
        } else {
            start = end;
            end += 2 * capacity;
            if (end > words.length) {
                words = Arrays.copyOf(words, end + end / 2);
            }
        }
        usedWords += 2 * capacity;
        return start;
    }

    void giveBack(int start, int capacity) {
        int size = Integer.numberOfTrailingZeros(capacity);
        words[start] = free[size];
        free[size] = start + 1;
        usedWords -= 2 * capacity;
    }

    boolean isMostlyFree() {
        return end / 8 > usedWords + 1024;
    }
}
