package io.weft.core.archive;

import io.weft.core.host.Steps;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Notices on one loop that the object store has stopped answering, long before its requests fail. */
final class StoreSilence {
    private static final Failure SILENT = new Failure(Failure.Code.UNAVAILABLE, "the object store does not answer");

    private final Loop loop;
    private int open;

    /** When the store last answered, or had nothing to answer. */
    private long heardNs;

    StoreSilence(Loop loop) {
        this.loop = loop;
    }

    <T> CompletableFuture<T> watch(CompletableFuture<T> request) {
        heardNs = open++ == 0 ? loop.nowNs() : heardNs;
        return request.whenComplete((value, thrown) -> {
            open--;
            heardNs = thrown == null ? loop.nowNs() : heardNs;
        });
    }

    /** Fails once the store has answered no request for a second. The work goes on, and {@code discard} then gets its result. */
    <T> CompletableFuture<T> endsWaitFor(CompletableFuture<T> work, Consumer<T> discard) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Loop.Timer checks = loop.every(Times.TICK_NS, () -> {
            if (open > 0 && loop.nowNs() - heardNs > Times.CALL_NS) {
                Steps.failing(result).accept(SILENT);
            }
        });
        work.whenComplete((value, thrown) -> {
            checks.cancel();
            if (thrown != null) {
                result.completeExceptionally(thrown);
            } else if (!result.complete(value)) {
                discard.accept(value);
            }
        });
        return result;
    }
}
