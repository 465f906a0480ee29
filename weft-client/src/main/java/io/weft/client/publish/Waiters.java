package io.weft.client.publish;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Publishers that wait to send, one batch for each turn. Those that had no backlog take every other turn, so a quiet
 * publisher does not wait for a whole round of busy ones.
 */
final class Waiters {
    interface Waiter {
        /** Something has changed, so it should look again. */
        void wake();

        /** The batch that it would send now, if it still has one. */
        @Nullable
        Batch nextBatch(long nowNs);

        /** It may send that batch on this link. */
        void onTurn(Batch batch, Link link, long nowNs);
    }

    /** With the units that each had waiting when it came. */
    private final Map<Waiter, Integer> fresh = new LinkedHashMap<>(0);

    private final Map<Waiter, Integer> backlogged = new LinkedHashMap<>(0);
    /** It keeps its turn until it has sent, or small batches would use up the credit for a large one. */
    private @Nullable Waiter first;

    private long units;
    private boolean freshIsNext;

    boolean isEmpty() {
        return fresh.isEmpty() && backlogged.isEmpty();
    }

    boolean hasBacklog() {
        return !backlogged.isEmpty();
    }

    int size() {
        return fresh.size() + backlogged.size();
    }

    /** About how much they have to send. */
    long units() {
        return units;
    }

    boolean contains(Waiter waiter) {
        return fresh.containsKey(waiter) || backlogged.containsKey(waiter);
    }

    void add(Waiter waiter, boolean hasBacklog, int waitingUnits) {
        if (!contains(waiter)) {
            (hasBacklog ? backlogged : fresh).put(waiter, waitingUnits);
            units += waitingUnits;
        }
    }

    void remove(Waiter waiter) {
        Integer had = fresh.containsKey(waiter) ? fresh.remove(waiter) : backlogged.remove(waiter);
        units -= had == null ? 0 : had;
        first = waiter.equals(first) ? null : first;
    }

    /** The publisher whose turn it is. There must be one. */
    Waiter first() {
        if (first == null) {
            freshIsNext = !freshIsNext;
            first = (backlogged.isEmpty() || (freshIsNext && !fresh.isEmpty()) ? fresh : backlogged)
                    .keySet()
                    .iterator()
                    .next();
        }
        return first;
    }

    void wakeAll() {
        while (!isEmpty()) {
            Waiter waiter = first();
            remove(waiter);
            waiter.wake();
        }
    }
}
