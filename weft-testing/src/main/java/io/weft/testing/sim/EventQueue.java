package io.weft.testing.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;

/**
 * A world's events, by time and then by the order of adding. Nearly all that wait are distant timers, while nearly all that
 * come and go are due within a millisecond. So only the current slot of time is kept sorted, and stays in the cache.
 */
final class EventQueue {
    private static final int SLOT_BITS = 20;

    private final PriorityQueue<Event> near = new PriorityQueue<>();
    private final TreeMap<Long, List<Event>> laterSlots = new TreeMap<>();
    private long nearSlot;

    void add(long atNs, long order, Runnable action) {
        Event event = new Event(atNs, order, action);
        if (atNs >> SLOT_BITS <= nearSlot) {
            near.add(event);
        } else {
            laterSlots
                    .computeIfAbsent(atNs >> SLOT_BITS, slot -> new ArrayList<>())
                    .add(event);
        }
    }

    /** When the first event is due, or the greatest time if there is none. */
    long firstNs() {
        if (near.isEmpty() && !laterSlots.isEmpty()) {
            Map.Entry<Long, List<Event>> next = laterSlots.pollFirstEntry();
            nearSlot = next.getKey();
            near.addAll(next.getValue());
        }
        return near.isEmpty() ? Long.MAX_VALUE : near.element().atNs;
    }

    /** Must follow {@link #firstNs}. */
    Runnable removeFirst() {
        return near.remove().action;
    }

    private record Event(long atNs, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(order, other.order);
        }
    }
}
