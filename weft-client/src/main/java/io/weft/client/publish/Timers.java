package io.weft.client.publish;

import io.netty.util.collection.LongObjectHashMap;
import io.weft.protocol.net.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * The timers of one loop's publishers and links. Every busy one of those has a deadline, which nearly always finds nothing to
 * do. So each is rounded up by at most an eighth of its wait, and those that then fall together share one timer of the loop.
 */
final class Timers {
    private static final long LONGEST_TICK_NS = 1L << 21;

    private final Loop loop;
    private final LongObjectHashMap<List<DeadlineTimer>> byTime = new LongObjectHashMap<>();

    Timers(Loop loop) {
        this.loop = loop;
    }

    long nowNs() {
        return loop.nowNs();
    }

    /** When to ring for a deadline that should be met closely: a little early, so that the last wait is short and hardly rounded. */
    static long approachNs(long atNs, long nowNs) {
        return atNs - LONGEST_TICK_NS > nowNs ? atNs - LONGEST_TICK_NS : atNs;
    }

    /** Returns the time with which the timer will be {@linkplain DeadlineTimer#ring rung}. That cannot be undone. */
    long schedule(long atNs, DeadlineTimer timer) {
        long nowNs = loop.nowNs();
        long waitNs = Math.max(atNs, nowNs) - nowNs;
        long tickNs = Math.min(Long.highestOneBit(waitNs / 8 + 1), LONGEST_TICK_NS);
        long ringNs = (nowNs + waitNs + tickNs - 1) & -tickNs;
        // The map does not scatter its keys, and these end in zeros. An odd factor keeps them distinct.
        long key = ringNs * 0x9E3779B97F4A7C15L;
        List<DeadlineTimer> together = byTime.get(key);
        if (together == null) {
            together = new ArrayList<>();
            byTime.put(key, together);
            loop.schedule(ringNs - nowNs, () -> ring(byTime.remove(key), ringNs));
        }
        together.add(timer);
        return ringNs;
    }

    /** If a task throws, the rest still run. */
    private void ring(List<DeadlineTimer> timers, long ringNs) {
        int next = 0;
        try {
            while (next < timers.size()) {
                timers.get(next++).ring(ringNs);
            }
        } finally {
            if (next < timers.size()) {
                List<DeadlineTimer> rest = timers.subList(next, timers.size());
                loop.execute(() -> ring(rest, ringNs));
            }
        }
    }
}
