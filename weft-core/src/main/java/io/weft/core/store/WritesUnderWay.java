package io.weft.core.store;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts a broker's synced writes as they begin and end, on any loop. A disk <em>hangs</em> while writes wait and none of them has
 * ended for some looks in a row. So a deep queue that moves is no hang, and nor is a pause of the process, in which nobody looks.
 */
public final class WritesUnderWay {
    private static final int LOOKS_FOR_A_HANG = 4;

    private final AtomicLong begun = new AtomicLong();
    private final AtomicLong ended = new AtomicLong();
    /** How many had ended when a hang was last found. */
    private volatile long hungAt = -1;

    private long endedAtLastLook;
    private int looksWithoutAnEnd;

    public void onBegin() {
        begun.incrementAndGet();
    }

    public void onEnd() {
        ended.incrementAndGet();
    }

    /** One loop calls this at a steady pace. */
    public void look() {
        long waited = begun.get();
        long now = ended.get();
        looksWithoutAnEnd = waited > now && now == endedAtLastLook ? looksWithoutAnEnd + 1 : 0;
        endedAtLastLook = now;
        if (looksWithoutAnEnd >= LOOKS_FOR_A_HANG) {
            hungAt = now;
        }
    }

    /** It never blocks, and turns false as soon as any write ends. */
    boolean hang() {
        return ended.get() == hungAt;
    }
}
