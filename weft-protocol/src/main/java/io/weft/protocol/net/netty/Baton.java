package io.weft.protocol.net.netty;

import io.weft.protocol.time.Times;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says which thread runs a loop: its own, a guest, or for a moment none. Whoever has it sees all that the last holder did.
 *
 * <p>While it is lent, the loop's own thread looks once a tick, and takes it back if it has lain idle for {@link #BRIEF_NS}. So a guest
 * that stays away delays the loop by a tick and that, once.
 */
final class Baton {
    static final long BRIEF_NS = Times.FAST_POLL_NS;

    private final Thread owner;
    private final AtomicReference<@Nullable Thread> holder;
    private volatile long idleSinceNs;

    Baton(Thread owner) {
        this.owner = owner;
        this.holder = new AtomicReference<>(owner);
    }

    boolean isWith(Thread thread) {
        return holder.get() == thread;
    }

    boolean isIdle() {
        return holder.get() == null;
    }

    boolean take() {
        return isIdle() && holder.compareAndSet(null, Thread.currentThread());
    }

    void putDown() {
        idleSinceNs = System.nanoTime();
        holder.set(null);
    }

    /** Wakes the loop's own thread, unless somebody runs the loop. A holder looks for work after it has put it down. */
    boolean recallIfIdle() {
        boolean idle = isIdle();
        if (idle) {
            LockSupport.unpark(owner);
        }
        return idle;
    }

    /** The loop's own thread sleeps until it has it again. */
    void awaitReturn(BooleanSupplier isNeeded) {
        while (true) {
            boolean overdue = isIdle() && System.nanoTime() - idleSinceNs >= BRIEF_NS;
            if ((overdue || isNeeded.getAsBoolean()) && take()) {
                return;
            }
            // A callback may have left it interrupted.
            Thread.interrupted();
            LockSupport.parkNanos(this, Times.TICK_NS);
        }
    }
}
