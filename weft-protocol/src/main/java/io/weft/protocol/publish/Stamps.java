package io.weft.protocol.publish;

/**
 * The stamp of a temporary name's open: an hour that the messages themselves determine, so that a resend has the same
 * one. It rides in the open's nonce, after a mark and before 38 random bits, where any node passes it on and stores it.
 */
public final class Stamps {
    public static final int NONE = 0;
    public static final long HOUR_MS = 3_600_000;

    private static final int BITS = 20;
    private static final int RANDOM_BITS = 38;
    private static final long MARK = 0b10_1101;

    /** An hour of the year 2089. */
    public static final int MAX = (1 << BITS) - 1;

    private Stamps() {}

    /** A nonce with this stamp, or with none. */
    public static long nonce(long random, int stamp) {
        return stamp == NONE ? random >>> 1 : (MARK << BITS | stamp) << RANDOM_BITS | random & (1L << RANDOM_BITS) - 1;
    }

    public static int of(long nonce) {
        return nonce >>> RANDOM_BITS + BITS == MARK ? (int) (nonce >>> RANDOM_BITS) & MAX : NONE;
    }

    /** The nonce, with its stamp raised to this one if it is lower. */
    public static long atLeast(long nonce, int stamp) {
        return stamp > of(nonce) ? nonce(nonce, stamp) : nonce;
    }
}
