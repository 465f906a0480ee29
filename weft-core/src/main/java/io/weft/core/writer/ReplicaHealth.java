package io.weft.core.writer;

import io.weft.protocol.net.Backoff;

/**
 * One writer's verdict on one replica. It affects only speed.
 *
 * <pre>
 * HEALTHY  → LATE      it has owed a sync for longer than the writer's patience
 * LATE     → HEALTHY   it has caught up
 * either   → AVOIDED   its debt has passed the tolerance, and the writer can do without it
 * AVOIDED  → HEALTHY   a pause has passed, which doubles each time, or the writer cannot do without it
 * any      → REFUSING  it refused an append or lost its connection; AVOIDED once it has room
 * any      → FULL      its disk is full; HEALTHY once it has room
 * </pre>
 *
 * <p>Each append adds to its debt the time that it took beyond 1.5 times a rival's, and takes off what it took less. The rival
 * is the slowest other replica, or a detour around it. So nobody is blamed when all are slow or the writer itself is, and
 * a slow sync now and then is soon paid off.
 */
final class ReplicaHealth {
    /** The least debt for which a replica is avoided. */
    static final long TOLERANCE_NS = 100_000_000;

    private static final long FIRST_PAUSE_NS = 10_000_000_000L;
    private static final long LONGEST_PAUSE_NS = 120_000_000_000L;

    enum State {
        HEALTHY,
        /** New records go around it where they can. */
        LATE,
        /** It is in no new segment while there are enough others. */
        AVOIDED,
        REFUSING,
        FULL
    }

    /** Hears of each change of state. */
    interface Listener {
        void onChange(State from, State to);
    }

    private final Listener listener;
    private final Backoff pauses = new Backoff(FIRST_PAUSE_NS, LONGEST_PAUSE_NS);
    private State state = State.HEALTHY;
    private long debtNs;
    private long avoidedUntilNs;

    ReplicaHealth(long nowNs, Listener listener) {
        this.listener = listener;
        this.avoidedUntilNs = nowNs;
    }

    State state() {
        return state;
    }

    boolean isUsable() {
        return state == State.HEALTHY || state == State.LATE;
    }

    long avoidedUntilNs() {
        return avoidedUntilNs;
    }

    void onLate(boolean late) {
        if (isUsable()) {
            enter(late ? State.LATE : State.HEALTHY);
        }
    }

    /** It has synced an append. Returns whether it should be avoided, which takes more than one slow sync. */
    boolean onSynced(long tookNs, long rivalNs, long toleranceNs) {
        long owedNs = debtNs + Math.min(excessNs(tookNs, rivalNs), toleranceNs / 2);
        debtNs = Math.max(0, Math.min(owedNs, toleranceNs));
        return owedNs > toleranceNs;
    }

    /** Whether it should be avoided because it still owes an append, so long after a detour around it began. */
    boolean isOutrun(long waitNs, long detourNs, long toleranceNs) {
        return debtNs + excessNs(waitNs, detourNs) > toleranceNs;
    }

    void avoid(long nowNs) {
        if (isUsable()) {
            pause(nowNs);
            enter(State.AVOIDED);
        }
    }

    void onRefusal(boolean full, long nowNs) {
        if (!full && isUsable()) {
            pause(nowNs);
        }
        enter(full ? State.FULL : State.REFUSING);
    }

    void onRoom(long nowNs) {
        if (state == State.REFUSING || state == State.FULL) {
            enter(avoidedUntilNs - nowNs > 0 ? State.AVOIDED : State.HEALTHY);
        }
    }

    /** It comes back on trial, in debt, so finding that it is still slow costs little. */
    void onTick(long nowNs) {
        if (state == State.AVOIDED && nowNs - avoidedUntilNs >= 0) {
            debtNs = TOLERANCE_NS;
            enter(State.HEALTHY);
        }
    }

    /** The writer cannot do without it. */
    void pardon() {
        if (state == State.AVOIDED) {
            enter(State.HEALTHY);
        }
    }

    private static long excessNs(long tookNs, long rivalNs) {
        return tookNs - rivalNs * 3 / 2 - HedgeDelay.MARGIN_NS / 2;
    }

    private void pause(long nowNs) {
        if (nowNs - avoidedUntilNs > LONGEST_PAUSE_NS / 4) {
            pauses.reset();
        }
        avoidedUntilNs = nowNs + pauses.nextNs();
        debtNs = 0;
    }

    private void enter(State next) {
        State last = state;
        state = next;
        if (next != last) {
            listener.onChange(last, next);
        }
    }
}
