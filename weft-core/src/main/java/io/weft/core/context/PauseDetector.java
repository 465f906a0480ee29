package io.weft.core.context;

import io.weft.protocol.net.Loop;
import java.util.ArrayDeque;

/**
 * How much a watcher's own thread keeps being held up, as when its machine is short of processors. Its peers are then likely to be as late, and it would
 * do their work no better, so it allows them longer. One or two stalls are an accident, and change nothing.
 */
public final class PauseDetector {
    private static final int LEAST_STALLS = 3;
    private static final int MOST_ALLOWED_TIMEOUTS = 8;
    private static final int MEMORY_TIMEOUTS = 60;

    /** Of the ticks that it has lost of late, peers are allowed one in so many. */
    private static final int LOST_FOR_ONE = 4;

    private final Loop loop;
    private final long tickNs;
    private final int timeoutTicks;
    private final ArrayDeque<Stall> stalls = new ArrayDeque<>();
    private long tickedNs;
    private long usualTicks;
    private long lostTicks;

    private record Stall(long endNs, long ticks) {}

    /** @param timeoutTicks the watcher's timeout where all run when they should */
    public PauseDetector(Loop loop, long tickNs, int timeoutTicks) {
        this.loop = loop;
        this.tickNs = tickNs;
        this.timeoutTicks = timeoutTicks;
        start();
    }

    /** Ticks begin, or begin again. */
    public void start() {
        tickedNs = loop.nowNs();
    }

    /** Returns how many ticks' time has passed since the last. Missing about a third of the timeout is a stall. */
    public long tick() {
        long nowNs = loop.nowNs();
        long missed = (nowNs - tickedNs) / tickNs - 1;
        tickedNs = nowNs;
        boolean changed = stalls.removeIf(stall -> nowNs - stall.endNs > MEMORY_TIMEOUTS * timeoutTicks * tickNs);
        if (10 * missed >= 3 * timeoutTicks) {
            changed = stalls.add(new Stall(nowNs, missed));
        }
        if (changed) {
            long[] lengths = stalls.stream().mapToLong(Stall::ticks).sorted().toArray();
            usualTicks = lengths.length < LEAST_STALLS ? 0 : lengths[lengths.length - LEAST_STALLS];
            lostTicks = stalls.stream()
                    .mapToLong(stall -> Math.min(stall.ticks, usualTicks))
                    .sum();
        }
        return missed + 1;
    }

    /** Twice its own usual stall, or {@link #starvedTicks} if that is more. It is 0 on a thread that runs when it should. */
    public int allowedTicks() {
        return Math.max(bounded(2 * usualTicks), starvedTicks());
    }

    /**
     * What a lasting shortage is worth. A process that gets a tenth of the processor it needs takes ten times as long to collect its garbage, which is
     * far longer than its usual stalls, and so does its successor to take over.
     */
    public int starvedTicks() {
        return bounded(lostTicks / LOST_FOR_ONE);
    }

    private int bounded(long ticks) {
        return (int) Math.min(ticks, MOST_ALLOWED_TIMEOUTS * timeoutTicks);
    }
}
