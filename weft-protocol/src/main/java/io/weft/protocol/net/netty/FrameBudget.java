package io.weft.protocol.net.netty;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that a node's clients may hold together in frames that they have not finished sending, or reading. */
final class FrameBudget {
    /** A frame this small always gets through, so that requests still do when the budget is spent. */
    static final int FREE_BYTES = 4 << 10;

    private final long bytes;
    private final AtomicLong leftBytes;

    FrameBudget(long bytes) {
        this.bytes = bytes;
        leftBytes = new AtomicLong(bytes);
    }

    long leftBytes() {
        return leftBytes.get();
    }

    boolean isHalfSpent() {
        return leftBytes.get() < bytes / 2;
    }

    /** Records that a connection's holding has changed, and returns false if it has grown beyond the budget. */
    boolean change(int fromBytes, int toBytes) {
        int growth = Math.max(toBytes, FREE_BYTES) - Math.max(fromBytes, FREE_BYTES);
        return growth == 0 || leftBytes.addAndGet(-growth) >= 0 || growth < 0;
    }
}
