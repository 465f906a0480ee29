package io.weft.protocol.net.netty;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.weft.protocol.time.Times;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of TLS handshakes on a few threads of its own, in the order that wastes least. Any thread may use it.
 *
 * <ul>
 *   <li>A handshake that has begun goes on before another begins.
 *   <li>Each origin has a line, and the shortest is next, so that a crowd keeps no probe and no lone client out.
 *   <li>A line's newest and oldest take turns. The oldest may be about to give up, but with only the newest a patient one
 *       could wait for as long as others keep trying.
 *   <li>While nobody is {@linkplain #onAdmitted admitted}, handshakes only lead to refusals, and get a small part of one core.
 * </ul>
 */
final class HandshakeQueue {
    private static final int PARTS_OF_A_CORE = 10;

    private final Executor threads;
    private final int mostThreads;
    private final boolean rests;
    private final Queue<Runnable> begun = new ArrayDeque<>();
    private final Map<Object, Line> lines = new HashMap<>();
    private final TreeSet<Line> order = new TreeSet<>(Comparator.<Line>comparingInt(line -> line.waiting.size())
            .thenComparingLong(line -> -line.waiting.lastKey()));
    private long arrivals;
    private int running;

    /** No handshake begins before this. What lies in the past is saved up, so that a few at a time never wait. */
    private long dueNs;

    /** A first step's place in the queue. */
    record Place(Object origin, long arrival) {}

    private static final class Line {
        final TreeMap<Long, Runnable> waiting = new TreeMap<>();
        final Object origin;
        boolean servedNewest;

        Line(Object origin) {
            this.origin = origin;
        }
    }

    /** @param rests whether it slows down while nobody is admitted */
    HandshakeQueue(String name, int mostThreads, boolean rests) {
        this.threads = Executors.newCachedThreadPool(new DefaultThreadFactory(name, true));
        this.mostThreads = mostThreads;
        this.rests = rests;
        dueNs = System.nanoTime() - Times.HOUSEKEEPING_NS;
    }

    /** No step may throw. */
    synchronized Place begin(Object origin, Runnable step) {
        Line line = lines.computeIfAbsent(origin, Line::new);
        if (!line.waiting.isEmpty()) {
            order.remove(line);
        }
        line.waiting.put(++arrivals, step);
        order.add(line);
        addThread();
        return new Place(origin, arrivals);
    }

    synchronized void goOn(Runnable step) {
        begun.add(step);
        notifyAll();
        addThread();
    }

    /** Takes a step out of the queue. Returns it, or null if it has had its turn. */
    synchronized @Nullable Runnable remove(Place place) {
        Line line = lines.get(place.origin);
        if (line == null) {
            return null;
        }
        order.remove(line);
        Runnable step = line.waiting.remove(place.arrival);
        if (line.waiting.isEmpty()) {
            lines.remove(place.origin);
        } else {
            order.add(line);
        }
        return step;
    }

    synchronized void onAdmitted() {
        dueNs = System.nanoTime() - Times.HOUSEKEEPING_NS;
        notifyAll();
    }

    private void addThread() {
        if (running < mostThreads) {
            running++;
            threads.execute(this::work);
        }
    }

    private void work() {
        for (Runnable step = next(); step != null; step = next()) {
            long beganNs = System.nanoTime();
            step.run();
            charge(System.nanoTime() - beganNs);
        }
    }

    /** A rest is at most a tick, since a step can also be long because it loads classes, or the process stands still. */
    private synchronized void charge(long tookNs) {
        long nowNs = System.nanoTime();
        long aheadNs = Math.max(dueNs - (nowNs - tookNs), -Times.HOUSEKEEPING_NS) + (PARTS_OF_A_CORE - 1) * tookNs;
        dueNs = nowNs + Math.min(aheadNs, Times.TICK_NS);
    }

    private synchronized @Nullable Runnable next() {
        try {
            while (rests && begun.isEmpty() && !order.isEmpty() && dueNs - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, dueNs - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        if (!begun.isEmpty()) {
            return begun.remove();
        } else if (order.isEmpty()) {
            running--;
            return null;
        }
        Line line = order.first();
        line.servedNewest = !line.servedNewest;
        return remove(new Place(line.origin, line.servedNewest ? line.waiting.lastKey() : line.waiting.firstKey()));
    }
}
