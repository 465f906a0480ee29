package io.weft.core.consensus;

import static io.weft.core.consensus.RaftContext.TIMEOUT_TICKS;

import io.weft.protocol.net.Loop;
import java.util.ArrayDeque;

/**
 * How long this voter's own thread keeps being held up, as when its machine is short of processors. Such a voter would lead no better than
 * one that is as late, so it allows its peers twice that long. One or two stalls are an accident, and change nothing.
 */
final class PauseDetector {
    private static final int LEAST_STALLS = 3;
    private static final int SHORTEST_TICKS = 3;
    private static final int MOST_ALLOWED_TICKS = 8 * TIMEOUT_TICKS;
    private static final int MEMORY_TICKS = 60 * TIMEOUT_TICKS;

    private final Loop loop;
    private final long tickNs;
    private final ArrayDeque<Stall> stalls = new ArrayDeque<>();
    private long tickedNs;
    private int allowedTicks;

    private record Stall(long endNs, long ticks) {}

    PauseDetector(Loop loop, long tickNs) {
        this.loop = loop;
        this.tickNs = tickNs;
    }

    /** Ticks begin, or begin again. */
    void start() {
        tickedNs = loop.nowNs();
    }

    /** Returns how many ticks' time has passed since the last. */
    long tick() {
        long nowNs = loop.nowNs();
        long missed = (nowNs - tickedNs) / tickNs - 1;
        tickedNs = nowNs;
        boolean changed = stalls.removeIf(stall -> nowNs - stall.endNs > MEMORY_TICKS * tickNs);
        if (missed >= SHORTEST_TICKS) {
            changed = stalls.add(new Stall(nowNs, missed));
        }
        if (changed) {
            long[] lengths = stalls.stream().mapToLong(Stall::ticks).sorted().toArray();
            long usual = lengths.length < LEAST_STALLS ? 0 : lengths[lengths.length - LEAST_STALLS];
            allowedTicks = (int) Math.min(2 * usual, MOST_ALLOWED_TICKS);
        }
        return missed + 1;
    }

    /** It is 0 on a voter that runs when it should. */
    int allowedTicks() {
        return allowedTicks;
    }
}
