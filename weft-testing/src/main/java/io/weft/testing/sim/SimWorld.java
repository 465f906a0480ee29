package io.weft.testing.sim;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A simulated world of machines on one thread. Time moves only from event to event, and all chance comes from the seed,
 * so the same seed and the same calls give the same run.
 */
public final class SimWorld {
    private final long seed;
    private final SplittableRandom random;
    private final EventQueue events = new EventQueue();
    private final Map<String, SimMachine> machines = new LinkedHashMap<>();
    private final Map<String, String> names = new HashMap<>();
    private final SimNetwork network = new SimNetwork(this);
    private final Map<String, SimObjectStore> objectStores = new TreeMap<>();
    private final Stopwatch stopwatch = new Stopwatch();
    private ToIntFunction<byte[]> weigher = body -> body.length;
    private long nowNs;
    private long eventCount;
    private @Nullable SimLoop running;

    public SimWorld(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
    }

    public long seed() {
        return seed;
    }

    public long nowNs() {
        return nowNs;
    }

    public SplittableRandom random() {
        return random;
    }

    public SimObjectStore objectStore() {
        return objectStore("");
    }

    /** The one that nodes with this {@code archive.endpoint} reach. */
    public SimObjectStore objectStore(String endpoint) {
        return objectStores.computeIfAbsent(endpoint, key -> new SimObjectStore(this));
    }

    public SimNetwork network() {
        return network;
    }

    /** How many events have been scheduled. Two runs that agree on this and on the time have hardly diverged. */
    public long eventCount() {
        return eventCount;
    }

    /** The machine with a {@code host:port} address, which is created on first use. */
    public SimMachine machine(String address) {
        return machines.computeIfAbsent(names.getOrDefault(address, address), key -> new SimMachine(this, key));
    }

    /** Has new connections to an address lead to a machine, as a record in the DNS does. */
    public void name(String address, SimMachine machine) {
        names.put(address, machine.address());
    }

    /** Runs a step of a test later, outside any loop. */
    public void after(Duration delay, Runnable step) {
        at(nowNs + delay.toNanos(), step);
    }

    public void run(Duration duration) {
        runWhile(() -> true, duration);
    }

    /** Runs until a condition holds, and fails if it does not within the limit. */
    public void runUntil(String what, Duration limit, BooleanSupplier condition) {
        runWhile(() -> !condition.getAsBoolean(), limit);
        if (!condition.getAsBoolean()) {
            throw new AssertionError(where() + "waited " + limit + " in vain until " + what);
        }
    }

    private void runWhile(BooleanSupplier condition, Duration limit) {
        long endNs = nowNs + limit.toNanos();
        while (condition.getAsBoolean()) {
            if (events.firstNs() > endNs) {
                nowNs = endNs;
                return;
            }
            nowNs = events.firstNs();
            try {
                events.removeFirst().run();
            } catch (RuntimeException e) {
                throw new AssertionError(where() + e, e);
            }
        }
    }

    String where() {
        return "seed " + seed + " at " + nowNs / 1_000_000 + " ms" + (running == null ? "" : " on " + running) + ": ";
    }

    void at(long atNs, Runnable action) {
        events.add(Math.max(atNs, nowNs), eventCount++, action);
    }

    /** The time as the running code sees it, which is ahead of the world's while that code waits for a disk. */
    long localNs() {
        return running == null ? nowNs : running.freeAtNs();
    }

    /** Makes the running loop wait. */
    void block(long durationNs) {
        if (running != null) {
            running.block(durationNs);
        }
    }

    /** Charges the running loop for work, if its machine's {@linkplain SimMachine#limitCores cores are limited}. */
    public void work(ToLongFunction<WorkCosts> cost) {
        if (running != null) {
            running.work(cost);
        }
    }

    /** Has the work on a frame charged for so many bytes as its body stands for, in a test whose messages are scaled down. */
    public void weighFrames(ToIntFunction<byte[]> bytesOfBody) {
        weigher = bytesOfBody;
    }

    int weigh(byte[] body) {
        return weigher.applyAsInt(body);
    }

    /** What tasks really took, on machines whose costs are {@linkplain WorkCosts#measured measured}. */
    public Stopwatch stopwatch() {
        return stopwatch;
    }

    /** Any call of a real disk can take seconds, so a lane's loop must make none. */
    void requireMayBlock() {
        if (running != null && running.isOfALane()) {
            throw new IllegalStateException(running + " must not wait for a disk");
        }
    }

    SimHost runningHost() {
        return Objects.requireNonNull(running, "only a loop may make this call").host();
    }

    void setRunning(@Nullable SimLoop loop) {
        running = loop;
    }

    /** A delay that is mostly near the usual one, and now and then several times longer. */
    long vary(long usualNs) {
        long delayNs = usualNs / 2 + random.nextLong(usualNs + 1);
        return random.nextInt(50) == 0 ? delayNs * (2 + random.nextInt(8)) : delayNs;
    }
}
