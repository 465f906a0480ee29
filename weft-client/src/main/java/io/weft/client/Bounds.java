package io.weft.client;

import io.weft.protocol.wire.Failure;

/**
 * The positions that the log holds.
 *
 * @param start the first position that is kept
 * @param end the next position to be given out
 */
public record Bounds(long start, long end) {
    static long checkPosition(long position) {
        if (position < 0) {
            throw new IllegalArgumentException("position " + position + " is negative");
        }
        return position;
    }

    /** Returns a position from which the log can be read, the end included, and throws for any other. */
    public long check(long position) {
        return check(position, start, false);
    }

    long check(long position, long clear, boolean lossIsCertain) {
        if (position < start) {
            throw new TrimmedException(position, start, clear, lossIsCertain);
        }
        if (position > end) {
            throw new WeftException(
                    Failure.Code.INVALID,
                    "position " + position + " is past the end of the log: use one from " + start + " to " + end);
        }
        return position;
    }
}
