package io.weft.protocol.net;

import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One thread with its clock and its connections. A state machine lives on one loop and takes no locks.
 *
 * <p>Only {@link #execute}, {@link #nowNs}, {@link #wallMs} and {@link #allocator} may be called from another thread.
 * On a node, an exception that escapes a task stops the process, since its state can no longer be trusted.
 */
public interface Loop extends Executor {
    /** A monotonic clock. It may drive timeouts, never safety. */
    long nowNs();

    /** The time of day, which can step either way. */
    long wallMs();

    RandomGenerator random();

    ByteBufAllocator allocator();

    /** Runs a task on this loop, after those given earlier by the same thread. */
    @Override
    void execute(Runnable task);

    /** Runs a task once all input that is ready now has been handled, and before connections are flushed. */
    void afterTurn(Runnable task);

    /**
     * Runs a costly system call that must not hold up the frames of {@link #afterTurn}. From such a task it runs once connections
     * are flushed, and otherwise at once.
     */
    default void afterFrames(Runnable task) {
        task.run();
    }

    Timer schedule(long delayNs, Runnable task);

    /** Starts connecting. Frames may be sent at once. A failure arrives later, as {@link Receiver#onClose}. */
    Connection connect(Endpoint endpoint, Receiver receiver);

    /** Runs a task again and again, with the given pause between runs. */
    default Timer every(long periodNs, Runnable task) {
        return new RepeatingTimer(this, periodNs, task);
    }

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }
}
