package io.weft.core.summary;

/**
 * How much a scan may ask for at once: what the last one got in a tenth of a second. More would wait in the node's link, ahead of
 * its votes and heartbeats, and a leader that reads would be deposed as slow.
 */
final class ReadAhead {
    private static final int LEAST_BYTES = 128 << 10;
    private static final int MOST_BYTES = 2 << 20;
    private static final double QUEUE_NS = 100_000_000;

    private int bytes = LEAST_BYTES;

    int bytes() {
        return bytes;
    }

    /** A scan that got less than it could ask for says nothing about the link. */
    void onScanned(long gotBytes, long tookNs) {
        if (gotBytes >= bytes) {
            bytes = (int) Math.max(LEAST_BYTES, Math.min(MOST_BYTES, gotBytes * QUEUE_NS / Math.max(1, tookNs)));
        }
    }
}
