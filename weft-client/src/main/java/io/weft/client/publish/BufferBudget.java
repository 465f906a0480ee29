package io.weft.client.publish;

import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that the batches of one loop's publishers take. Callers' threads add to it, and the loop frees it. */
final class BufferBudget {
    private final long maxBytes;
    private final Runnable checkMayBlock;
    private final AtomicLong usedBytes = new AtomicLong();
    private final OncePerTurn countFreed;
    private long freedBytes;

    /** @param checkMayBlock throws on a thread that must not wait for room */
    BufferBudget(Loop loop, long maxBytes, Runnable checkMayBlock) {
        this.maxBytes = maxBytes;
        this.checkMayBlock = checkMayBlock;
        this.countFreed = new OncePerTurn(loop, this::countFreed);
    }

    void checkMayBlock() {
        checkMayBlock.run();
    }

    long freeBytes() {
        return maxBytes - usedBytes.get();
    }

    void add(long bytes) {
        usedBytes.addAndGet(bytes);
    }

    /** The count is shared with the callers' threads, so it is lowered once in a turn, or when one of them waits. */
    void onFreed(long bytes) {
        freedBytes += bytes;
        countFreed.request();
    }

    void countFreed() {
        if (freedBytes > 0) {
            usedBytes.addAndGet(-freedBytes);
            freedBytes = 0;
        }
    }
}
