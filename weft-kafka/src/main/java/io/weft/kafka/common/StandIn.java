package io.weft.kafka.common;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The idempotent producers of {@link KafkaJs} that a listener has met since it began to lead under another node's id. Any thread
 * may use it.
 *
 * <p>It closes the connection of each one's first request, which makes kafkajs choose its seed broker anew. Otherwise the seed can be
 * the very broker that it sends to, known by the leader's id alone. When the home returns, kafkajs may give that broker the
 * listener's own id in the middle of a request. It then never releases the leader's lock, and sends nothing more.
 */
public final class StandIn {
    /** Beyond this many, the earliest has its connection closed once more. */
    private static final int MAX_PRODUCERS = 1 << 14;

    private final Set<Long> met = new LinkedHashSet<>();
    private boolean active;

    synchronized void set(boolean standsIn) {
        active = standsIn;
        if (!active) {
            met.clear();
        }
    }

    /** Notes a request of a producer, and returns whether its connection must be closed. */
    public synchronized boolean turnsAway(long producerId) {
        boolean first = active && met.add(producerId);
        if (met.size() > MAX_PRODUCERS) {
            met.remove(met.iterator().next());
        }
        return first;
    }
}
