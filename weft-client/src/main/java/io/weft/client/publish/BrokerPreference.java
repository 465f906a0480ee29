package io.weft.client.publish;

/**
 * The order in which a light load fills a run of brokers. All clients work it out from the time of day, so they agree
 * without talking, and a wrong clock only costs a few syncs. Each minute another broker comes first and the others move
 * down, so disks fill evenly and the load changes hands gradually.
 */
final class BrokerPreference {
    /** How many brokers are preferred. A load that they cannot take is worth spreading over all. */
    static final int RANKS = 4;

    private static final long TURN_MS = 60_000;
    /** Up to this many brokers share one order. More are cut into blocks of at least half as many. */
    private static final int MOST_IN_A_BLOCK = 15;

    private BrokerPreference() {}

    static long turn(long wallMs) {
        return Math.floorDiv(wallMs, TURN_MS);
    }

    /** The index of the broker of some rank, in the block that holds the broker {@code near}. */
    static int brokerAt(long turn, int rank, int near, int brokers) {
        int blocks = blocks(brokers);
        int block = blockOf(near, brokers);
        int first = (block * brokers + blocks - 1) / blocks;
        int size = ((block + 1) * brokers + blocks - 1) / blocks - first;
        return first + Math.floorMod((turn - rank) * stride(size), size);
    }

    static int blockOf(int broker, int brokers) {
        return broker * blocks(brokers) / brokers;
    }

    private static int blocks(int brokers) {
        return (brokers + MOST_IN_A_BLOCK - 1) / MOST_IN_A_BLOCK;
    }

    /** Neighbours keep each other's copies, so ranks lie apart. A prime that does not divide the size visits all. */
    private static int stride(int size) {
        return size % 3 != 0 ? 3 : size % 5 != 0 ? 5 : 7;
    }
}
