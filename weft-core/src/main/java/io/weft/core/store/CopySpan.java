package io.weft.core.store;

/** The bytes of a copy, between two offsets of its segment, that one extent holds. It starts with a block of the copy's file. */
record CopySpan(Extent extent, int start, int end) {
    int length() {
        return end - start;
    }

    /**
     * The part that may be written to the copy's file: whole blocks of it, and the last one of a copy that ends here. Any other
     * partial block is the next span's, so each block is written once.
     */
    CopySpan ownBlocks(int copyEnd) {
        return new CopySpan(extent, start, end >= copyEnd ? copyEnd : SegmentFiles.blockStart(end));
    }
}
