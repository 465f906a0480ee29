package io.weft.protocol.net;

import java.util.function.IntSupplier;

/**
 * Work that wakes many receivers, on one loop. Waking one costs more than the few messages that it gets, so after each round
 * the task rests in proportion to their number, and the next round carries more for each. A round that wakes only a few
 * is followed by no rest.
 */
public final class ThrottledTask {
    /** About three times what it costs both sides to send a frame and wake its reader. */
    private static final long REST_FOR_EACH_NS = 300_000;

    public static final int FEW = 4;

    private final Loop loop;
    private final long longestRestNs;
    private final IntSupplier round;
    private final OncePerTurn running;
    private boolean resting;
    private boolean requested;

    /** {@code round} returns how many it woke. */
    public ThrottledTask(Loop loop, long longestRestNs, IntSupplier round) {
        this.loop = loop;
        this.longestRestNs = longestRestNs;
        this.round = round;
        this.running = new OncePerTurn(loop, this::run);
    }

    /** Has a round run at the end of this turn, or of the rest. */
    public void request() {
        requested = true;
        if (!resting) {
            running.request();
        }
    }

    private void run() {
        if (resting || !requested) {
            return;
        }
        requested = false;
        int woken = round.getAsInt();
        if (woken > FEW) {
            resting = true;
            loop.schedule(Math.min(longestRestNs, woken * REST_FOR_EACH_NS), () -> {
                resting = false;
                running.request();
            });
        }
    }
}
