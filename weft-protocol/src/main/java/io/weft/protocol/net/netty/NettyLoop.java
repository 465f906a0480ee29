package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.time.Times;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Loop} on a real thread. A turn reads the sockets that are ready, then runs timers, tasks and the work that was
 * left for the end of the turn, and last writes to each connection once.
 *
 * <p>Input comes before timers, so a loop that was held up sees what arrived meanwhile before it times anything out.
 *
 * <p>While it is {@linkplain #lend lent}, a guest takes the same turns, but without the tasks.
 */
public final class NettyLoop implements Loop {
    private static final int TASKS_PER_TURN = 1024;
    /** For a turn's timers, and again for its tasks. Nothing is sent meanwhile, so a longer turn would look like a dead node. */
    static final long SHARE_OF_TURN_NS = 5_000_000;
    /** How often end-of-turn work may ask for more of its kind before the sockets get their turn. */
    private static final int ROUNDS_PER_TURN = 8;

    private static final long STOP_TIMEOUT_MS = 5_000;

    private final Transport transport;
    private final Thread thread;
    private final Baton baton;
    private final SocketLoop io;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> afterTurn = new ArrayDeque<>();
    private final Queue<Runnable> flushes = new ArrayDeque<>();
    private final Queue<Runnable> afterFrames = new ArrayDeque<>();
    /** The default seed comes from the clocks, and two processes must never draw the same nonce. */
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

    private final Slab slab = new Slab();
    private final UnfinishedDials unfinishedDials = new UnfinishedDials();
    private final Interludes interludes = new Interludes(this::finishWork);
    private volatile @Nullable Runnable onLent;
    private boolean endingTurn;
    private boolean stopping;

    NettyLoop(Transport transport, String name) {
        this.transport = transport;
        thread = new FastThreadLocalThread(this::run, name);
        thread.setDaemon(true);
        baton = new Baton(thread);
        io = new SocketLoop(baton, this::hasNoWork);
    }

    @Override
    public boolean isCurrent() {
        return baton.isWith(Thread.currentThread());
    }

    /** Has the name and the present stack of its thread, for a log. */
    public Throwable whereItIs() {
        Throwable place = new Throwable(thread.getName());
        place.setStackTrace(thread.getStackTrace());
        return place;
    }

    /** Netty's own view of this loop, for listeners that speak other protocols. */
    public EventLoop eventLoop() {
        return io;
    }

    @Override
    public long nowNs() {
        return System.nanoTime();
    }

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public ByteBufAllocator allocator() {
        return Transport.ALLOCATOR;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (!isCurrent()) {
            io.wake();
        }
    }

    @Override
    public void afterTurn(Runnable task) {
        requireCurrent();
        afterTurn.add(task);
    }

    @Override
    public void afterFrames(Runnable task) {
        requireCurrent();
        if (endingTurn) {
            afterFrames.add(task);
        } else {
            task.run();
        }
    }

    @Override
    public Timer schedule(long delayNs, Runnable task) {
        requireCurrent();
        Future<?> timer = io.schedule(() -> guarded(task), delayNs, TimeUnit.NANOSECONDS);
        return () -> timer.cancel(false);
    }

    @Override
    public Connection connect(Endpoint endpoint, Receiver receiver) {
        requireCurrent();
        Listener own = endpoint.alwaysDialed() ? null : transport.listenerAt(endpoint.address());
        if (own == null && endpoint.user() != Principal.TRUSTED) {
            throw new IllegalArgumentException("a node can act for a user only at its own address");
        }
        return own == null
                ? Dialer.dial(this, endpoint, transport.credentials(), receiver)
                : LocalConnection.open(this, own, endpoint, receiver);
    }

    @Override
    public Connection connectToPartner(Endpoint endpoint, Receiver receiver) {
        requireCurrent();
        return Dialer.dial(this, endpoint, transport.partnerCredentials(), receiver);
    }

    /** Netty's handler for NIO would swallow a guest's interrupt. */
    @Override
    public void lend(@Nullable Runnable whenLent) {
        requireCurrent();
        onLent = Sockets.usesEpoll() ? whenLent : null;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean borrow(Runnable whenLent, BooleanSupplier isDone, long timeoutNs) {
        if (onLent != whenLent || !staysLent() || !baton.take()) {
            return false;
        }
        try {
            long beganNs = nowNs();
            for (long tookNs = 0;
                    tookNs < timeoutNs
                            && onLent != null
                            && tasks.isEmpty()
                            && !isDone.getAsBoolean()
                            && !Thread.currentThread().isInterrupted();
                    tookNs = nowNs() - beganNs) {
                // While frames come often, timers run with them. No interrupt ends the wait itself.
                io.serve(2 * Baton.BRIEF_NS - tookNs, Math.min(Times.TICK_NS, timeoutNs - tookNs));
                endTurn();
            }
        } finally {
            endStay();
        }
        return true;
    }

    @Override
    public boolean visit(Runnable task) {
        if (!staysLent() || !baton.take()) {
            return false;
        }
        try {
            guarded(task);
            endTurn();
        } finally {
            endStay();
        }
        return true;
    }

    private void endStay() {
        onLent = hasNoWork() ? onLent : null;
        baton.putDown();
        if (!staysLent()) {
            baton.recallIfIdle();
        }
    }

    @Override
    public boolean isLent() {
        return onLent != null;
    }

    @Override
    public void recall() {
        if (isLent()) {
            execute(() -> {});
        }
    }

    private boolean staysLent() {
        return onLent != null && tasks.isEmpty() && !io.hasTasks();
    }

    private boolean hasNoWork() {
        return tasks.isEmpty() && afterTurn.isEmpty() && flushes.isEmpty();
    }

    Transport transport() {
        return transport;
    }

    Interludes interludes() {
        return interludes;
    }

    /** For input that is no socket's, and should not wait for a turn that a crowd makes long. See {@link Interludes}. */
    public void pollInLongTurns(Runnable poll) {
        requireCurrent();
        interludes.add(poll);
    }

    UnfinishedDials unfinishedDials() {
        return unfinishedDials;
    }

    Slab slab() {
        return slab;
    }

    /** Asks for a connection's flush, which comes last in the turn. */
    void flushLater(Runnable flush) {
        requireCurrent();
        flushes.add(flush);
    }

    void guarded(Runnable task) {
        try {
            task.run();
        } catch (Throwable thrown) {
            transport.escaped(thrown);
        }
    }

    void start() {
        thread.start();
    }

    void stop() {
        execute(() -> stopping = true);
    }

    void awaitStop() {
        try {
            if (Thread.currentThread() != thread) {
                thread.join(STOP_TIMEOUT_MS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void requireCurrent() {
        if (!isCurrent()) {
            throw new IllegalStateException("loop " + thread.getName() + " was used from "
                    + Thread.currentThread().getName());
        }
    }

    private void run() {
        Runnable turn = this::turn;
        io.begin();
        while (!stopping) {
            guarded(turn);
            Runnable lent = onLent;
            if (lent != null && hasNoWork() && !stopping) {
                baton.putDown();
                guarded(lent);
                baton.awaitReturn(() -> !staysLent());
                onLent = null;
            }
        }
        io.end();
        slab.release();
    }

    private void turn() {
        interludes.onTurn();
        io.serve(0, SocketLoop.FOR_EVER);
        finishWork();
    }

    private void finishWork() {
        long endNs = nowNs() + SHARE_OF_TURN_NS;
        for (int left = TASKS_PER_TURN; left > 0 && !tasks.isEmpty() && nowNs() - endNs < 0; left--) {
            onLent = null;
            guarded(tasks.remove());
        }
        endTurn();
    }

    private void endTurn() {
        endingTurn = true;
        for (int round = 0; round < ROUNDS_PER_TURN && !afterTurn.isEmpty(); round++) {
            runSome(afterTurn, afterTurn.size());
        }
        runSome(flushes, flushes.size());
        endingTurn = false;
        runSome(afterFrames, afterFrames.size());
    }

    private void runSome(Queue<Runnable> queue, int most) {
        for (int left = most; left > 0; left--) {
            Runnable task = queue.poll();
            if (task == null) {
                return;
            }
            guarded(task);
        }
    }
}
