package io.weft.client.publish;

import io.weft.protocol.net.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A timer that is only ever moved earlier. Its task works out what is due and sets it again, so a deadline that keeps
 * moving away costs one comparison each time, and an owner with nothing to wait for has no timer at all.
 */
final class DeadlineTimer implements Runnable {
    static final long NEVER = Long.MAX_VALUE;

    private static final long LATE_NS = 20_000_000L;
    private static final long CATCH_UP_NS = 10_000_000L;

    private final Timers timers;
    private final Runnable task;
    private long dueNs = NEVER;
    private Loop.@Nullable Timer timer;
    private boolean catchingUp;

    DeadlineTimer(Timers timers, Runnable task) {
        this.timers = timers;
        this.task = task;
    }

    long touch() {
        return dueNs;
    }

    void ringBy(long atNs) {
        if (atNs != NEVER && atNs < dueNs) {
            cancel();
            dueNs = atNs;
            timer = timers.schedule(atNs, this);
        }
    }

    void cancel() {
        if (timer != null) {
            timer.cancel();
        }
        timer = null;
        dueNs = NEVER;
    }

    @Override
    public void run() {
        // After a pause of this process, what looks like others' silence may only be unread.
        catchingUp = !catchingUp && timers.nowNs() > dueNs + LATE_NS;
        if (catchingUp) {
            timer = timers.schedule(timers.nowNs() + CATCH_UP_NS, this);
            return;
        }
        timer = null;
        dueNs = NEVER;
        task.run();
    }
}
