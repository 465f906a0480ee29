package io.weft.protocol.net;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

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
    private final LongSupplier longestRestNs;
    private final IntSupplier round;
    private final OncePerTurn running;
    private Loop.@Nullable Timer alarm;
    private long ranNs;
    private long restNs;

    /** {@code round} returns how many it woke. */
    public ThrottledTask(Loop loop, LongSupplier longestRestNs, IntSupplier round) {
        this.loop = loop;
        this.longestRestNs = longestRestNs;
        this.round = round;
        this.running = new OncePerTurn(loop, this::run);
    }

    /** Has a round run at the end of this turn, or of the rest. A rest in which nobody asks wakes nothing. */
    public void request() {
        if (alarm == null) {
            running.request();
        }
    }

    /** Has a round run at the end of this turn. */
    public void endRest() {
        if (alarm != null) {
            alarm.cancel();
            alarm = null;
        }
        restNs = 0;
        running.request();
    }

    private void run() {
        long leftNs = restNs == 0 ? 0 : ranNs + restNs - loop.nowNs();
        if (leftNs > 0) {
            alarm = loop.schedule(leftNs, this::endRest);
            return;
        }
        ranNs = loop.nowNs();
        int woken = round.getAsInt();
        restNs = woken > FEW ? Math.min(longestRestNs.getAsLong(), woken * REST_FOR_EACH_NS) : 0;
    }
}
