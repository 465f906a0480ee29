package io.weft.client.publish;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Publishers that wait to send, one batch for each turn. Those that had no backlog take every other turn, so a quiet
 * publisher does not wait for a whole round of busy ones. A publisher waits in one place at a time.
 */
final class Waiters {
    abstract static class Waiter {
        @Nullable
        Waiters waitsIn;

        /** Something has changed, so it should look again. */
        abstract void wake();

        /** It may send one batch on the link that it waits for. */
        abstract void onTurn();
    }

    private final ArrayDeque<Waiter> fresh = new ArrayDeque<>(0);
    private final ArrayDeque<Waiter> backlogged = new ArrayDeque<>(0);
    private boolean freshIsNext;

    boolean isEmpty() {
        return fresh.isEmpty() && backlogged.isEmpty();
    }

    int size() {
        return fresh.size() + backlogged.size();
    }

    void add(Waiter waiter, boolean hasBacklog) {
        if (waiter.waitsIn != this) {
            waiter.waitsIn = this;
            (hasBacklog ? backlogged : fresh).add(waiter);
        }
    }

    /** The publisher whose turn it is, or null if that one has since gone to wait elsewhere. */
    @Nullable
    Waiter next() {
        freshIsNext = !freshIsNext;
        Waiter waiter = (backlogged.isEmpty() || (freshIsNext && !fresh.isEmpty()) ? fresh : backlogged).remove();
        if (waiter.waitsIn != this) {
            return null;
        }
        waiter.waitsIn = null;
        return waiter;
    }

    void wakeAll() {
        while (!isEmpty()) {
            Waiter waiter = next();
            if (waiter != null) {
                waiter.wake();
            }
        }
    }
}
