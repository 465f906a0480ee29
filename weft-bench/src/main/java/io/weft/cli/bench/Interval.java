package io.weft.cli.bench;

/** The instants of a run, on {@link System#nanoTime}: load starts, measuring starts, and both stop. */
record Interval(long startNs, long fromNs, long toNs) {
    static final long SECOND_NS = 1_000_000_000L;

    boolean contains(long timeNs) {
        return timeNs >= fromNs && timeNs < toNs;
    }

    /** Seconds since measuring began, which are negative in the warm-up. */
    int second(long timeNs) {
        return (int) Math.floorDiv(timeNs - fromNs, SECOND_NS);
    }
}
