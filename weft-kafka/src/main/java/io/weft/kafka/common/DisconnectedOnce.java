package io.weft.kafka.common;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The idempotent producers of {@link KafkaJs} whose connections a listener has closed since it became their home, so that it does
 * that only once. Any thread may use it.
 */
public final class DisconnectedOnce {
    /** Beyond this many, the earliest has its connection closed once more. */
    private static final int MAX_PRODUCERS = 1 << 14;

    private final Set<Long> met = new LinkedHashSet<>();

    synchronized void clear() {
        met.clear();
    }

    /** Notes a producer, and returns whether it is new. */
    public synchronized boolean add(long producerId) {
        boolean first = met.add(producerId);
        if (met.size() > MAX_PRODUCERS) {
            met.remove(met.iterator().next());
        }
        return first;
    }
}
