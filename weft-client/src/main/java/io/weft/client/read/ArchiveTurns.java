package io.weft.client.read;

import io.weft.protocol.batch.Batches;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Decides when one loop's readers may ask the archive for more. An answer's size is known only once it has come, and a request may wait
 * long for the store. So a request holds no memory, which the log's readers could use. Instead few are open at once, and none begins
 * while the share is spent. It has one entry for each request that waits.
 */
final class ArchiveTurns {
    private static final int LEAST_OPEN = 4;

    private final Loop loop;
    private final ReadContext context;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int open;
    private boolean awaitsRoom;
    private long movedNs;

    ArchiveTurns(ReadContext context) {
        this.context = context;
        this.loop = context.loop();
        this.movedNs = loop.nowNs();
    }

    /** Runs a request now, or in its turn. One call of {@link #giveBack} must follow. */
    void take(Runnable request) {
        waiting.add(request);
        serve();
    }

    /** The next turn begins after the answer, if there is one, has been counted. */
    void giveBack() {
        open--;
        if (!waiting.isEmpty()) {
            loop.execute(this::serve);
        }
    }

    void onAnswer() {
        movedNs = loop.nowNs();
    }

    /** How much of the time since then the line has stood for memory, or behind requests that were answered. */
    long movingSince(long sinceNs) {
        return Math.max(0, (awaitsRoom ? loop.nowNs() : movedNs) - sinceNs);
    }

    private void serve() {
        MemoryShare memory = context.memory();
        long mostOpen = Math.max(LEAST_OPEN, memory.limitBytes() / (Batches.MAX_BYTES / 2));
        while (!waiting.isEmpty() && open < mostOpen && !awaitsRoom) {
            awaitsRoom = !memory.takeOrWait(1, loop, () -> {
                awaitsRoom = false;
                movedNs = loop.nowNs();
                beginNext();
                serve();
            });
            if (!awaitsRoom) {
                beginNext();
            }
        }
    }

    private void beginNext() {
        context.memory().giveBack(1);
        open++;
        waiting.remove().run();
    }
}
