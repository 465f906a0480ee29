package io.weft.protocol.net;

import java.util.random.RandomGenerator;

/** The pauses between attempts at something that keeps failing. They double from the first to the longest. */
public final class Backoff {
    private final long firstNs;
    private final long longestNs;
    private int failures;

    public Backoff(long firstNs, long longestNs) {
        this.firstNs = firstNs;
        this.longestNs = longestNs;
    }

    /** The pause after so many earlier failures, for a caller that counts them itself. */
    public static long pauseNs(long firstNs, long longestNs, int failures) {
        return failures < Long.numberOfLeadingZeros(firstNs) ? Math.min(firstNs << failures, longestNs) : longestNs;
    }

    /** Between half of a pause and all of it, so that those who failed together do not try again together. */
    public static long jitterNs(long pauseNs, RandomGenerator random) {
        return random.nextLong(pauseNs / 2, pauseNs + 1);
    }

    /** What {@link #nextNs()} would return. */
    public long peekNs() {
        return pauseNs(firstNs, longestNs, failures);
    }

    /** Counts a failure, and returns the pause that follows it. */
    public long nextNs() {
        long pauseNs = peekNs();
        failures = Math.min(failures + 1, Long.SIZE);
        return pauseNs;
    }

    /** The same, with jitter. */
    public long nextNs(RandomGenerator random) {
        return jitterNs(nextNs(), random);
    }

    public void reset() {
        failures = 0;
    }
}
