package io.weft.core.replica;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Lets only a few reads for readers that are behind use a lane's disk loops and memory at once, so that the others find both free.
 * The budget counts bytes, and cannot see that a disk is slow at scattered ones. Sessions take turns, and bound their own queues.
 */
final class ReplayReads<S> {
    private final Map<S, ArrayDeque<Runnable>> waiting = new LinkedHashMap<>();
    private final Consumer<S> onStillWaiting;
    private int free;

    /** {@code onStillWaiting} is called only while reads end, so a disk that hangs leaves its readers without word. */
    ReplayReads(int atOnce, Consumer<S> onStillWaiting) {
        this.free = atOnce;
        this.onStillWaiting = onStillWaiting;
    }

    /** {@link #onEnded} must follow once the read has been started, but not within that call. */
    void submit(S session, Runnable start) {
        if (free > 0) {
            free--;
            start.run();
        } else {
            waiting.computeIfAbsent(session, unused -> new ArrayDeque<>()).add(start);
        }
    }

    void onEnded() {
        if (waiting.isEmpty()) {
            free++;
            return;
        }
        S next = waiting.keySet().iterator().next();
        ArrayDeque<Runnable> its = Objects.requireNonNull(waiting.remove(next));
        Runnable start = its.remove();
        if (!its.isEmpty()) {
            waiting.put(next, its);
        }
        start.run();
        List.copyOf(waiting.keySet()).forEach(onStillWaiting);
    }
}
