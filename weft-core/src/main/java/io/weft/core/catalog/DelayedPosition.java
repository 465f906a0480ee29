package io.weft.core.catalog;

import java.util.ArrayDeque;

/** Tells how far a position has been wanted for some time. It is a leader's own, and holds one sample for each tick of that time. */
public final class DelayedPosition {
    private final long delayNs;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private long delayed;

    private record Sample(long atNs, long position) {}

    /** {@code earlier} counts as wanted for long enough already. */
    public DelayedPosition(long delayNs, long earlier) {
        this.delayNs = delayNs;
        this.delayed = earlier;
    }

    /** Takes the position that is wanted now, and returns how much of it was wanted the delay ago too. */
    public long next(long nowNs, long position) {
        samples.add(new Sample(nowNs, position));
        while (nowNs - samples.element().atNs > delayNs) {
            delayed = samples.remove().position;
        }
        return Math.min(delayed, position);
    }
}
