package io.weft.testing.sim;

import io.netty.buffer.ByteBufAllocator;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Receiver;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A simulated thread. It takes its tasks in turns, and what it does after waiting for a disk happens that much later. So does what
 * follows work that is charged, for which it also keeps one of the machine's {@link SimCores}.
 */
final class SimLoop implements Loop {
    private static final long WAKE_NS = 10_000;
    private static final int MOST_TASKS_AFTER_TURN = 1_000_000;

    private final SimWorld world;
    private final SimHost host;
    private final String name;
    private final RandomGenerator random;
    private final Queue<Runnable> inbox = new ArrayDeque<>();
    private final Queue<Runnable> afterTurn = new ArrayDeque<>();
    private final Runnable turn = this::turn;
    private boolean turnScheduled;
    private long busyUntilNs;

    /** The tasks that are left of a turn whose slice has run out. */
    private int leftInTurn;

    /** Work that has been done, and for which no core has been kept yet. */
    private long owedNs;

    SimLoop(SimWorld world, SimHost host, String name) {
        this.world = world;
        this.host = host;
        this.name = name;
        this.random = world.random().split();
    }

    SimHost host() {
        return host;
    }

    boolean isOfALane() {
        return name.startsWith("lane-");
    }

    long freeAtNs() {
        return Math.max(world.nowNs(), busyUntilNs);
    }

    void block(long durationNs) {
        busyUntilNs = freeAtNs() + durationNs;
    }

    void work(ToLongFunction<WorkCosts> cost) {
        SimCores cores = host.machine().cores();
        if (cores != null) {
            long durationNs = cost.applyAsLong(cores.costs());
            owedNs += durationNs;
            block(durationNs);
        }
    }

    @Override
    public long nowNs() {
        return world.localNs() + host.monotonicOriginNs();
    }

    @Override
    public long wallMs() {
        return host.machine().wallMs();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public ByteBufAllocator allocator() {
        return host.allocator();
    }

    @Override
    public void execute(Runnable task) {
        world.at(world.localNs(), () -> deliver(task));
    }

    @Override
    public void afterTurn(Runnable task) {
        afterTurn.add(task);
        wake();
    }

    @Override
    public Timer schedule(long delayNs, Runnable task) {
        SimTimer timer = new SimTimer(task);
        world.at(world.localNs() + Math.min(delayNs, Long.MAX_VALUE / 2), () -> {
            if (timer.task != null) {
                deliver(timer);
            }
        });
        return timer;
    }

    @Override
    public Connection connect(Endpoint endpoint, Receiver receiver) {
        host.countConnect();
        world.work(WorkCosts::connectionNs);
        if (host.shakesHands()) {
            deliver(receiver::onArriving);
        }
        return SimConnection.open(world, this, endpoint, receiver);
    }

    void deliver(Runnable task) {
        if (host.isAlive()) {
            inbox.add(task);
            wake();
        }
    }

    void wake() {
        if (!turnScheduled) {
            turnScheduled = true;
            world.at(host.machine().scheduledNs(freeAtNs()) + world.vary(WAKE_NS), turn);
        }
    }

    private void turn() {
        SimCores cores = host.machine().cores();
        if (cores == null) {
            runTasks();
            turnScheduled = false;
        } else {
            cores.use(this::takeSlice, this::afterSlice);
        }
    }

    private long takeSlice() {
        if (owedNs == 0) {
            runTasks();
        }
        long usedNs = Math.min(owedNs, SimCores.SLICE_NS);
        owedNs = host.isAlive() ? owedNs - usedNs : 0;
        return usedNs;
    }

    private void afterSlice() {
        if (owedNs > 0) {
            turn();
            return;
        }
        turnScheduled = false;
        if (mayRun() && !(inbox.isEmpty() && afterTurn.isEmpty())) {
            wake();
        }
    }

    private boolean mayRun() {
        return host.isAlive() && !host.isPaused();
    }

    private void runTasks() {
        if (!mayRun()) {
            return;
        }
        world.setRunning(this);
        if (leftInTurn == 0) {
            leftInTurn = inbox.size();
            host.machine().countTurn();
            work(WorkCosts::turnNs);
        }
        try {
            while (leftInTurn > 0) {
                leftInTurn--;
                run(inbox.remove());
                if (owedNs >= SimCores.SLICE_NS) {
                    break;
                }
            }
            for (int done = 0; leftInTurn == 0 && !afterTurn.isEmpty(); done++) {
                if (done == MOST_TASKS_AFTER_TURN) {
                    throw new IllegalStateException("a turn that never ends");
                }
                run(afterTurn.remove());
            }
        } catch (SimHost.Stopped e) {
            inbox.clear();
        }
        world.setRunning(null);
    }

    private void run(Runnable task) {
        SimCores cores = host.machine().cores();
        if (cores == null || cores.costs().measured() == 0) {
            task.run();
        } else {
            long realNs = world.stopwatch().time(name, task);
            work(costs -> (long) (realNs * costs.measured()));
        }
    }

    @Override
    public String toString() {
        return host.machine() + "/" + name;
    }

    private static final class SimTimer implements Timer, Runnable {
        private @Nullable Runnable task;

        SimTimer(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }

        @Override
        public void cancel() {
            task = null;
        }
    }
}
