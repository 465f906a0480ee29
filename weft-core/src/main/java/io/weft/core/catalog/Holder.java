package io.weft.core.catalog;

/**
 * A node that holds a closed segment, and how it came by its copy.
 *
 * @param standIn repair made the copy, so it gives way to a node that comes back with its own
 * @param uncounted {@code retention.bytes} leaves the copy out, since a recovery wrote it, only a later commit keeps it, or the log would have been trimmed sooner for it
 */
record Holder(int node, boolean standIn, boolean uncounted) {
    /** How many {@link #bits} there are. */
    static final int BITS = 2;

    static Holder of(int node, int bits) {
        return new Holder(node, (bits & 1) != 0, (bits & 2) != 0);
    }

    int bits() {
        return (standIn ? 1 : 0) | (uncounted ? 2 : 0);
    }
}
