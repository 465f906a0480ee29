package io.weft.core.summary;

/** How many positions one step of reading the log takes on, so that it lasts about a second. */
final class StepSize {
    private static final long MOST = 1 << 22;

    /** It must be far more than it takes to begin a step, or they would never grow. */
    private static final long STEP_NS = 1_000_000_000;

    private final long least;
    private long positions;

    StepSize(long least) {
        this.least = least;
        this.positions = least;
    }

    long positions() {
        return positions;
    }

    void onStep(long taken, boolean done, long tookNs) {
        boolean quick = done && tookNs < STEP_NS;
        positions = Math.max(least, Math.min(MOST, quick ? Math.max(positions, 2 * taken) : positions / 2));
    }
}
