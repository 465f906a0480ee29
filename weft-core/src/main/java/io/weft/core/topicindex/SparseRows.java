package io.weft.core.topicindex;

import java.util.Arrays;

/** Rows of longs by number, which are zero until they are set. They take memory by the page, so a wide and quiet topic is small. */
final class SparseRows {
    private static final int ARRAY_BYTES = 16;
    private static final long[][] NO_PAGES = {};

    private final int width;
    private final int pageBits;
    private long[][] pages = NO_PAGES;
    private int memoryBytes;

    SparseRows(int width, int pageBits) {
        this.width = width;
        this.pageBits = pageBits;
    }

    /** No row from here on is set. */
    int end() {
        return pages.length << pageBits;
    }

    int memoryBytes() {
        return memoryBytes;
    }

    long get(int row, int column) {
        long[] page = row < end() ? pages[row >> pageBits] : null;
        return page == null ? 0 : page[indexOf(row) + column];
    }

    /** The array that holds a row, from {@link #indexOf} on. */
    long[] pageOf(int row) {
        int number = row >> pageBits;
        if (number >= pages.length) {
            memoryBytes += (number + 1 - pages.length) * Integer.BYTES;
            pages = Arrays.copyOf(pages, number + 1);
        }
        if (pages[number] == null) {
            pages[number] = new long[width << pageBits];
            memoryBytes += ARRAY_BYTES + (width << pageBits) * Long.BYTES;
        }
        return pages[number];
    }

    int indexOf(int row) {
        return (row & (1 << pageBits) - 1) * width;
    }
}
