package io.weft.protocol.net;

import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread with its clock and its connections. A state machine lives on one loop and takes no locks.
 *
 * <p>Only {@link #execute}, {@link #nowNs}, {@link #wallMs}, {@link #allocator}, {@link #borrow} and {@link #recall} may be called from another thread.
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

    /** The same for a node of this cluster's primary or standby. A loop that has no credentials for that shows its own. */
    default Connection connectToPartner(Endpoint endpoint, Receiver receiver) {
        return connect(endpoint, receiver);
    }

    /** Whether the caller's thread is known to run this loop just now. Any thread may ask. */
    default boolean isCurrent() {
        return false;
    }

    /** Runs a task again and again, with the given pause between runs. */
    default Timer every(long periodNs, Runnable task) {
        return new RepeatingTimer(this, periodNs, task);
    }

    /**
     * Offers the turns after this one to a thread that would only wait for them, or with null takes that back. The next task from
     * {@link #execute} ends the offer too, and runs on the loop's own thread. A loop need not ever lend itself.
     *
     * @param onLent runs once the loop's own thread has stepped aside
     */
    default void lend(@Nullable Runnable onLent) {}

    /**
     * Runs a lent loop on the caller's thread, until a condition holds, the time is up, the thread is interrupted or the offer ends.
     * Returns false, at once, if the loop is not to be had. Another thread that makes the condition true must {@link #recall} it.
     *
     * @param onLent the one that was given to {@link #lend}, so that an offer has one taker
     */
    default boolean borrow(Runnable onLent, BooleanSupplier isDone, long timeoutNs) {
        return false;
    }

    /**
     * Runs a task on the caller's thread, if the loop is on offer and nobody runs it, and sends what that wrote. The offer stands, so what
     * comes back may lie unread for a tick. Returns false, and does nothing, if the loop is not to be had.
     */
    default boolean visit(Runnable task) {
        return false;
    }

    /** Whether it is on offer or borrowed. */
    default boolean isLent() {
        return false;
    }

    /** Has a lent loop go back to its own thread. */
    default void recall() {}

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }
}
