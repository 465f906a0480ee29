package io.weft.testing.sim;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/** A machine's processors. Threads that are ready wait in one line, and each keeps a core for one slice at most. */
final class SimCores {
    static final long SLICE_NS = 3_000_000;

    private final SimWorld world;
    private final WorkCosts costs;
    private final Queue<Use> line = new ArrayDeque<>();
    private int idle;
    private long busyNs;

    private record Use(LongSupplier work, Runnable then) {}

    SimCores(SimWorld world, int count, WorkCosts costs) {
        this.world = world;
        this.idle = count;
        this.costs = costs;
    }

    WorkCosts costs() {
        return costs;
    }

    long busyNs() {
        return busyNs;
    }

    /** Runs {@code work} once a core is free, keeps the core for as long as that returns, and runs {@code then}. */
    void use(LongSupplier work, Runnable then) {
        line.add(new Use(work, then));
        serve();
    }

    private void serve() {
        if (idle > 0 && !line.isEmpty()) {
            idle--;
            Use use = line.remove();
            long usedNs = use.work.getAsLong();
            busyNs += usedNs;
            world.at(world.nowNs() + usedNs, () -> {
                idle++;
                serve();
                use.then.run();
            });
        }
    }
}
