package io.weft.kafka.produce;

import java.util.concurrent.TimeUnit;

/**
 * Has one connection's kafkajs fetch metadata after an upgrade, since it may still know a leader for each partition.
 *
 * <p>Only an error makes it do that. It then sends everything again to its home, unless the home has acknowledged a part of
 * that send. So two answers lose nothing, whatever other listeners do: the home's refusal, and another listener's error for
 * records that it has stored. Times decide only which requests get those answers.
 */
final class StaleLeaders {
    /** The error waits for this long, so that the listener which is then asked has heard of the upgrade's end too. */
    private static final long HOLD_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The same for a client that was busy. What it has under way elsewhere must be stored before the home fences that. */
    private static final long BUSY_HOLD_NS = TimeUnit.SECONDS.toNanos(4);

    /** Six times as long as kafkajs keeps metadata by default. */
    private static final long WATCH_MS = TimeUnit.MINUTES.toMillis(30);

    /** Other sends are under way while the client fetches. Its own retry comes later than this. */
    private static final long FETCH_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A request this close to the upgrade's end may belong to a send whose part the home has acknowledged before it. */
    private static final long UNSETTLED_MS = TimeUnit.SECONDS.toMillis(4);

    /** Longer than all of kafkajs's retries by default. */
    private static final long MOVE_NS = TimeUnit.SECONDS.toNanos(15);

    /** A retry that takes longer may have waited in vain for metadata from a listener that hangs, so it gets the error again. */
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(2);

    private static final int MORE_ROUNDS = 3;

    private boolean begun;
    private int roundsLeft;
    private long endNs;
    private long retryNs = RETRY_NS;

    /** What is done with a request. */
    enum Step {
        ANSWER,
        REFUSE,
        STORE_AND_FAIL
    }

    /** {@code sinceUpgradeMs} goes by two nodes' clocks, so it may be negative. */
    static boolean isWatched(long sinceUpgradeMs) {
        return Math.abs(sinceUpgradeMs) < WATCH_MS;
    }

    /** From now on a retry is refused again only if the client's own pauses cannot explain its delay. */
    void allowLongPauses() {
        retryNs = MOVE_NS;
    }

    Step next(boolean atHome, long sinceUpgradeMs, long nowNs) {
        if (!begun && isWatched(sinceUpgradeMs)) {
            begun = true;
            boolean busy = sinceUpgradeMs < UNSETTLED_MS;
            // A busy client soon gets the home's error, and needs no other.
            boolean spared = busy && !atHome;
            endNs = spared ? nowNs : nowNs + (busy ? BUSY_HOLD_NS : HOLD_NS) + FETCH_NS;
            roundsLeft = spared ? 0 : MORE_ROUNDS;
        } else if (roundsLeft > 0 && nowNs - endNs > retryNs) {
            roundsLeft--;
            endNs = nowNs + HOLD_NS + FETCH_NS;
        }
        if (!begun || nowNs - endNs >= 0) {
            roundsLeft = 0;
            return Step.ANSWER;
        }
        return atHome ? Step.REFUSE : Step.STORE_AND_FAIL;
    }

    /**
     * Whether the client may still be on its way home. Its connection must not be closed for its age meanwhile, since that can
     * fail the fetch of metadata, or make kafkajs mix up its brokers.
     */
    boolean isMoving(long nowNs) {
        return begun && nowNs - endNs < MOVE_NS;
    }

    /** How long the error for a request that arrives now has to wait. */
    long holdNs(long nowNs) {
        return Math.max(0, endNs - FETCH_NS - nowNs);
    }
}
