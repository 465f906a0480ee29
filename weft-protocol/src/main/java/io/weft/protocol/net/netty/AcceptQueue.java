package io.weft.protocol.net.netty;

import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The sockets that are on their way to one loop. A loop that waits for a hung disk takes none and sees none close, so they
 * would use up the process's files. The accepting loop adds, and the other takes.
 */
final class AcceptQueue {
    private static final int FEW = 16;
    private static final long PATIENCE_NS = 2_000_000_000L;

    private final Queue<Long> sinceNs = new LinkedBlockingQueue<>();

    /** Whether no more are to be sent: several wait, and the first has for long. */
    boolean isStuck(long nowNs) {
        Long first = sinceNs.peek();
        return first != null && nowNs - first > PATIENCE_NS && sinceNs.size() >= FEW;
    }

    void add(long nowNs) {
        sinceNs.add(nowNs);
    }

    void take() {
        sinceNs.remove();
    }
}
