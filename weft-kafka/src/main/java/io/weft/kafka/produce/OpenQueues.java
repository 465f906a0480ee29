package io.weft.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.weft.protocol.memory.LruMap;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One loop's queues that may have a publisher. When memory is short it closes idle ones, whose state is in the cluster. While all are
 * busy, new ones wait in order, and hold only their requests' batches.
 */
public final class OpenQueues {
    /** With its publisher, its name and a few {@link LateRequestFilter}. */
    private static final int QUEUE_BYTES = 2 << 10;

    private final LruMap<AppendQueue, Runnable> queues;

    /** Those that have no room yet, each with what closes it. */
    private final Map<AppendQueue, Runnable> waiting = new LinkedHashMap<>();

    private final OncePerTurn admitting;

    public OpenQueues(Loop loop, MemoryShare share, long limitBytes) {
        admitting = new OncePerTurn(loop, this::admit);
        queues = new LruMap<>(share, limitBytes, (queue, close) -> {
            boolean idle = queue.isIdle();
            if (idle) {
                close.run();
            }
            return idle;
        });
    }

    /** Notes that the queue is used. */
    void touch(AppendQueue queue) {
        queues.get(queue);
    }

    /** Takes a new queue, which must get a batch at once. It is held until it has room. */
    void add(AppendQueue queue, Runnable close) {
        if (waiting.isEmpty() && queues.makeRoom(QUEUE_BYTES)) {
            queues.put(queue, close, QUEUE_BYTES);
        } else {
            queue.waiting = true;
            waiting.put(queue, close);
        }
    }

    void remove(AppendQueue queue) {
        waiting.remove(queue);
        queues.remove(queue);
        onProgress();
    }

    /** A queue may have become idle. */
    void onProgress() {
        if (!waiting.isEmpty()) {
            admitting.request();
        }
    }

    private void admit() {
        while (!waiting.isEmpty() && queues.makeRoom(QUEUE_BYTES)) {
            AppendQueue first = waiting.keySet().iterator().next();
            queues.put(first, requireNonNull(waiting.remove(first)), QUEUE_BYTES);
            first.waiting = false;
            first.pump();
        }
    }
}
