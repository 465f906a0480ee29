package io.weft.kafka;

import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections of all lanes that the listener has closed on its side, and still publishes from. What their clients send on new
 * connections must wait for that, to stay in order.
 */
final class HangUps {
    private final Set<HangUp> unfinished = ConcurrentHashMap.newKeySet();

    /** All that tells clients apart. The id is unknown before a connection's first request. */
    record Sender(String host, String user, @Nullable String clientId) {
        boolean mayBe(Sender earlier) {
            return host.equals(earlier.host)
                    && user.equals(earlier.user)
                    && (clientId == null || clientId.equals(earlier.clientId));
        }
    }

    private static final class HangUp {
        final Sender sender;
        final long atNs = System.nanoTime();
        final CompletableFuture<Void> finished = new CompletableFuture<>();
        long caughtUpNs;

        HangUp(Sender sender) {
            this.sender = sender;
        }

        void tick(boolean caughtUp) {
            caughtUpNs = caughtUp ? caughtUpNs + Times.HOUSEKEEPING_NS : 0;
            if (caughtUpNs >= Times.IDLE_NS) {
                finish();
            }
        }

        void finish() {
            finished.complete(null);
        }
    }

    /**
     * Returns what to run at the connection's end.
     *
     * @param caughtUp whether it is open with nothing unread. If that lasts, its client has not noticed the close, and nobody waits
     */
    Runnable add(Sender sender, Loop loop, BooleanSupplier caughtUp) {
        HangUp hangUp = new HangUp(sender);
        unfinished.add(hangUp);
        Loop.Timer ticks = loop.every(Times.HOUSEKEEPING_NS, () -> hangUp.tick(caughtUp.getAsBoolean()));
        hangUp.finished.thenRun(() -> {
            ticks.cancel();
            unfinished.remove(hangUp);
        });
        return hangUp::finish;
    }

    /** Completes, on any lane, once those have finished that a connection may have been opened to replace. */
    CompletableFuture<Void> before(Sender sender, long connectedNs) {
        return CompletableFuture.allOf(unfinished.stream()
                .filter(hangUp -> connectedNs - hangUp.atNs >= 0 && sender.mayBe(hangUp.sender))
                .map(hangUp -> hangUp.finished)
                .toArray(CompletableFuture<?>[]::new));
    }
}
