package io.weft.protocol.net.netty;

import io.weft.protocol.time.Times;

/**
 * Spaces out the turns of a loop that hears from a crowd of connections, as a network card moderates its interrupts. Each frame would
 * otherwise wake the loop, at a cost to both ends, and the batches of such short turns would share nothing.
 *
 * <p>It counts connections and not reads, so a few busy peers, or one that awaits each answer, never wait. Nor does a loop whose turns are
 * long enough by themselves. See {@code journal/crowds-of-small-batches.md}.
 */
final class TurnSpacing {
    /** From the start of one turn to that of the next. A round of a writer or of the root takes four times as long. */
    static final long PERIOD_NS = Times.FIRST_RETRY_NS / 4;

    static final int PERIODS_IN_A_WINDOW = 10;
    /** So many different connections in a window make a crowd. */
    static final int CROWD = 64;

    /** Linux may end a sleep this much late, so a shorter one is not worth taking. */
    private static final long SLACK_NS = PERIOD_NS / 10;

    private int window = 1;
    private long windowFromNs;
    private int heard;
    private boolean crowded;
    private long turnFromNs;

    TurnSpacing(long nowNs) {
        windowFromNs = nowNs;
        turnFromNs = nowNs;
    }

    /** Counts a read. The connection keeps the result, which is at first 0, and gives it with its next read. */
    int onRead(int lastWindow) {
        heard += lastWindow == window ? 0 : 1;
        return window;
    }

    /** For how long the loop should sleep, deaf to its sockets, before the turn that it is about to begin. */
    long pauseNs(long nowNs) {
        long windowNs = nowNs - windowFromNs;
        if (windowNs >= PERIODS_IN_A_WINDOW * PERIOD_NS) {
            crowded = heard * PERIODS_IN_A_WINDOW * PERIOD_NS >= CROWD * windowNs;
            heard = 0;
            window++;
            windowFromNs = nowNs;
        }
        long pauseNs = turnFromNs + PERIOD_NS - SLACK_NS - nowNs;
        pauseNs = crowded && pauseNs > SLACK_NS ? pauseNs : 0;
        turnFromNs = nowNs + pauseNs;
        return pauseNs;
    }
}
