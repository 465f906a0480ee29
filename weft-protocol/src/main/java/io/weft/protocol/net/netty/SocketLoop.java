package io.weft.protocol.net.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Netty's view of a {@link NettyLoop}: its sockets, its timers and Netty's own tasks. It belongs to whichever thread has the loop's
 * {@link Baton}. Netty's own loops keep to one thread for as long as they have sockets.
 */
final class SocketLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
    static final long FOR_EVER = Long.MAX_VALUE;

    private final Baton baton;
    private final BooleanSupplier mayWait;
    private final IoHandler handler;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Promise<Void> ended = GlobalEventExecutor.INSTANCE.newPromise();
    private final Wait wait = new Wait();
    private volatile boolean ending;

    SocketLoop(Baton baton, BooleanSupplier mayWait) {
        this.baton = baton;
        this.mayWait = mayWait;
        this.handler = Sockets.handlers().newHandler(this);
    }

    void begin() {
        handler.initialize();
    }

    /**
     * Waits for sockets, tasks or a timer, and serves all three.
     *
     * @param quietNs for how long no timer ends the wait
     * @param mostNs the longest wait, or {@link #FOR_EVER}
     */
    void serve(long quietNs, long mostNs) {
        wait.quietNs = quietNs;
        wait.mostNs = mostNs;
        handler.run(wait);
        fetchFromScheduledTaskQueue(tasks);
        if (hasTasks()) {
            runTasks(NettyLoop.SHARE_OF_TURN_NS);
        }
    }

    /** Closes all sockets. No timer runs any more. */
    void end() {
        ending = true;
        runTasks(FOR_EVER);
        handler.prepareToDestroy();
        runTasks(FOR_EVER);
        cancelScheduledTasks();
        handler.destroy();
        runTasks(FOR_EVER);
        ended.setSuccess(null);
    }

    boolean hasTasks() {
        return !tasks.isEmpty();
    }

    /** From another thread, after it has left a task. */
    void wake() {
        if (!baton.recallIfIdle() && !ending) {
            handler.wakeup();
        }
    }

    private void runTasks(long mostNs) {
        long beganNs = getCurrentTimeNanos();
        while (hasTasks() && getCurrentTimeNanos() - beganNs < mostNs) {
            safeExecute(tasks.remove());
        }
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return baton.isWith(thread);
    }

    @Override
    public void execute(Runnable task) {
        if (isShutdown()) {
            throw new RejectedExecutionException("the loop has ended");
        }
        tasks.add(task);
        if (!inEventLoop()) {
            wake();
        }
    }

    @Override
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    public ChannelFuture register(ChannelPromise promise) {
        promise.channel().unsafe().register(this, promise);
        return promise;
    }

    @Deprecated
    @Override
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        return register(promise);
    }

    @Override
    public Future<IoRegistration> register(IoHandle handle) {
        if (!inEventLoop()) {
            return submit(() -> handler.register(handle));
        }
        try {
            return newSucceededFuture(handler.register(handle));
        } catch (Exception e) {
            return newFailedFuture(e);
        }
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return handler.isCompatible(type);
    }

    @Override
    public boolean isIoType(Class<? extends IoHandler> type) {
        return type.isInstance(handler);
    }

    @Override
    public IoEventLoop next() {
        return this;
    }

    @Override
    public @Nullable IoEventLoopGroup parent() {
        return null;
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException("a loop ends with its transport");
    }

    @Deprecated
    @Override
    public void shutdown() {
        shutdownGracefully();
    }

    @Override
    public Future<?> terminationFuture() {
        return ended;
    }

    @Override
    public boolean isShuttingDown() {
        return ending;
    }

    @Override
    public boolean isShutdown() {
        return ended.isDone();
    }

    @Override
    public boolean isTerminated() {
        return ended.isDone();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return ended.await(timeout, unit);
    }

    /** Tells the handler for how long it may wait. */
    private final class Wait implements IoHandlerContext {
        long quietNs;
        long mostNs;

        @Override
        public boolean canBlock() {
            return !hasTasks() && !hasScheduledTasks() && mayWait.getAsBoolean();
        }

        @Override
        public long delayNanos(long nowNs) {
            return Math.min(mostNs, Math.max(quietNs, SocketLoop.this.delayNanos(nowNs, mostNs)));
        }

        @Override
        public long deadlineNanos() {
            return mostNs == FOR_EVER
                    ? nextScheduledTaskDeadlineNanos()
                    : getCurrentTimeNanos() + delayNanos(System.nanoTime());
        }
    }
}
