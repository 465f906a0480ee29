package io.weft.protocol.memory;

/**
 * Tells a peer that is slow from one that is stuck or only trickles, while it holds memory that others want.
 *
 * <p>A peer must move what it holds within a minute. It has a few seconds of slack, since TCP stands still after a loss:
 * each tick uses some up, and each byte that moves earns some back. So a link may be as thin as a megabit a second for a
 * frame of 8 MB, and one that stops is found within seconds. Counting ticks keeps the node's own pause from being held
 * against the peer.
 */
public final class Pace {
    public static final long TICK_NS = 250_000_000;

    private static final double TICKS_FOR_ALL = 240;
    private static final double FIRST_SLACK_TICKS = 8;
    private static final double MOST_SLACK_TICKS = 16;

    private double slackTicks = FIRST_SLACK_TICKS;
    private long lastMovedBytes;

    /** The time in which a peer must move what it holds. */
    public static long longestHoldNs() {
        return (long) TICKS_FOR_ALL * TICK_NS;
    }

    /** Whether anything has moved since the last tick. {@code movedBytes} never falls. */
    public boolean hasMoved(long movedBytes) {
        return movedBytes != lastMovedBytes;
    }

    /** Counts a tick, and returns whether the peer has used up its slack. It loses none while nobody wants the memory. */
    public boolean isTooSlow(long movedBytes, long heldBytes, boolean isWanted) {
        if (heldBytes == 0) {
            slackTicks = FIRST_SLACK_TICKS;
        } else {
            double earnedTicks = TICKS_FOR_ALL * (movedBytes - lastMovedBytes) / heldBytes;
            slackTicks = Math.min(MOST_SLACK_TICKS, slackTicks + earnedTicks - (isWanted ? 1 : 0));
        }
        lastMovedBytes = movedBytes;
        return slackTicks <= 0;
    }
}
