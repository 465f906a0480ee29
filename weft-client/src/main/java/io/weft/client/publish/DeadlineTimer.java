package io.weft.client.publish;

/**
 * A timer that is only ever moved earlier. Its task works out what is due and sets it again, so a deadline that keeps
 * moving away costs one comparison each time, and an owner with nothing to wait for has no timer at all.
 */
final class DeadlineTimer {
    static final long NEVER = Long.MAX_VALUE;

    private static final long LATE_NS = 20_000_000L;
    private static final long CATCH_UP_NS = 10_000_000L;

    private final Timers timers;
    private final Runnable task;
    private long dueNs = NEVER;
    private long ringNs = NEVER;
    private boolean catchingUp;

    DeadlineTimer(Timers timers, Runnable task) {
        this.timers = timers;
        this.task = task;
    }

    long touch() {
        return dueNs;
    }

    void ringBy(long atNs) {
        if (atNs < dueNs) {
            dueNs = atNs;
            ringNs = timers.schedule(atNs, this);
        }
    }

    void cancel() {
        dueNs = NEVER;
        ringNs = NEVER;
    }

    /** A time for which it was once set has come. */
    void ring(long setForNs) {
        if (setForNs != ringNs) {
            return;
        }
        // After a pause of this process, what looks like others' silence may only be unread.
        catchingUp = !catchingUp && timers.nowNs() > dueNs + LATE_NS;
        if (catchingUp) {
            ringNs = timers.schedule(timers.nowNs() + CATCH_UP_NS, this);
        } else {
            cancel();
            task.run();
        }
    }
}
