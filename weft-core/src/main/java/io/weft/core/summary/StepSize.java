package io.weft.core.summary;

/**
 * How many positions one step of reading the log takes on, so that it lasts about a second. It takes the rest of its
 * last batch too. Messages can be far larger than those before them, so a step of more than the least size is given up after five, and steps begin small again.
 */
final class StepSize {
    static final long LONGEST_NS = 5_000_000_000L;

    /** Even messages of the largest size are then read in a moment. */
    private static final long LEAST = 8;

    private static final long MOST = 1 << 22;

    /** It must be far more than it takes to begin a step, or they would never grow. */
    private static final long STEP_NS = 1_000_000_000;

    private long positions = LEAST;

    long positions() {
        return positions;
    }

    /** Only the smallest step is waited for however long it takes. The rest of its last batch does not count. */
    static boolean mayBeGivenUp(long wanted) {
        return wanted > LEAST;
    }

    void onStep(long taken, boolean done, long tookNs) {
        boolean quick = done && tookNs < STEP_NS;
        long next = quick ? Math.max(positions, 2 * taken) : tookNs < LONGEST_NS ? positions / 2 : LEAST;
        positions = Math.max(LEAST, Math.min(MOST, next));
    }
}
