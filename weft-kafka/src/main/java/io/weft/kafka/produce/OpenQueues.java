package io.weft.kafka.produce;

import io.weft.protocol.memory.LruMap;
import io.weft.protocol.memory.MemoryShare;

/** One loop's queues that may have a publisher. When memory is short it closes idle ones, whose state is in the cluster. */
public final class OpenQueues {
    static final String NO_ROOM = "this listener has too many partitions in flight";

    /** With its publisher, its name and a few {@link LateRequestFilter}. */
    private static final int QUEUE_BYTES = 2 << 10;

    private final LruMap<AppendQueue, Runnable> queues;

    public OpenQueues(MemoryShare share, long limitBytes) {
        queues = new LruMap<>(share, limitBytes, (queue, close) -> {
            boolean idle = queue.isIdle();
            if (idle) {
                close.run();
            }
            return idle;
        });
    }

    /** Returns whether the queue is counted already, and if so notes that it is used. */
    boolean touch(AppendQueue queue) {
        return queues.get(queue) != null;
    }

    /** Returns false if all the others are busy. */
    boolean add(AppendQueue queue, Runnable close) {
        boolean fits = queues.makeRoom(QUEUE_BYTES);
        if (fits) {
            queues.put(queue, close, QUEUE_BYTES);
        }
        return fits;
    }

    void remove(AppendQueue queue) {
        queues.remove(queue);
    }
}
