package io.weft.kafka;

import io.weft.client.Log;
import io.weft.protocol.net.Loop;
import java.util.concurrent.CompletableFuture;

/** Asks for the log's end five times a second, on the control loop. Only a node that can reach the root is answered. */
final class Contact {
    private static final long PERIOD_NS = 200_000_000;

    private final Log log;
    private final CompletableFuture<Void> first = new CompletableFuture<>();
    private volatile long logEnd;
    private boolean asking;

    Contact(Loop loop, Log log) {
        this.log = log;
        loop.execute(() -> {
            tick();
            loop.every(PERIOD_NS, this::tick);
        });
    }

    /** From any thread. The log has reached at least this. */
    long logEnd() {
        return logEnd;
    }

    /** Completes at the first answer. */
    CompletableFuture<Void> first() {
        return first;
    }

    private void tick() {
        if (!asking) {
            asking = true;
            log.boundsAsync().whenComplete((bounds, thrown) -> {
                asking = false;
                if (thrown == null) {
                    logEnd = bounds.end();
                    first.complete(null);
                }
            });
        }
    }
}
