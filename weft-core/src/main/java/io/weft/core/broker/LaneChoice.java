package io.weft.core.broker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Gives each publishing connection its lane. Large batches are cheapest on few lanes, whose rounds are then large. But each connection of a crowd
 * costs its own system calls, which one thread cannot keep up with. So a broker opens further lanes as its connections grow. They have no log
 * head: their copies join the commits of the usual lanes. Any thread may call it.
 */
final class LaneChoice {
    /** A lane with fewer connections takes all that ask for it. */
    static final int CROWD = 256;

    private final int usualLanes;
    private final List<Runnable> openers = new ArrayList<>();
    private final AtomicIntegerArray connections;
    private final AtomicInteger opened;
    private volatile int open;

    LaneChoice(int usualLanes, int mostLanes) {
        this.usualLanes = usualLanes;
        this.connections = new AtomicIntegerArray(mostLanes);
        this.opened = new AtomicInteger(usualLanes);
        this.open = usualLanes;
    }

    /** Takes the lanes in their order, before any connection. A usual one is opened at once. */
    void add(Runnable opener) {
        openers.add(opener);
        if (openers.size() <= usualLanes) {
            opener.run();
        }
    }

    synchronized void onOpen(int lane) {
        open = Math.max(open, lane + 1);
    }

    /** Counts a connection in, with 1, or out, with -1. */
    void count(int lane, int sign) {
        connections.addAndGet(lane, sign);
    }

    int choose(int asked) {
        if (connections.get(asked % usualLanes) < CROWD) {
            return asked % usualLanes;
        }
        int lanes = open;
        int emptiest = IntStream.range(0, lanes)
                .boxed()
                .min(Comparator.comparingInt(connections::get))
                .orElseThrow();
        // Each lane adds its rounds to the disks and the root, so the next must be needed more.
        boolean areFull = connections.get(emptiest) >= CROWD * lanes * lanes / usualLanes / usualLanes;
        if (areFull && lanes < openers.size() && opened.compareAndSet(lanes, lanes + 1)) {
            openers.get(lanes).run();
        }
        return emptiest;
    }

    /** What part each lane gets of the room for open segments that the settings give one. */
    double roomShare() {
        return (double) usualLanes / open;
    }
}
