package io.weft.core.host;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Repeats a request a few times after a passing failure. Stores throttle now and then, and a job or a read needs many requests to succeed.
 * It does not wait out most of a silence twice, so that a store that hangs is soon reported.
 */
public record RetryingStore(Loop loop, FileStore store) implements FileStore {
    private static final int TRIES = 5;

    @Override
    public CompletableFuture<Done> put(String name, ByteBuf bytes) {
        return repeat(() -> store.put(name, bytes.retainedDuplicate())).whenComplete((done, thrown) -> bytes.release());
    }

    @Override
    public CompletableFuture<ByteBuf> get(String name, long offset, int length) {
        return repeat(() -> store.get(name, offset, length));
    }

    @Override
    public CompletableFuture<Done> delete(String name) {
        return repeat(() -> store.delete(name));
    }

    @Override
    public CompletableFuture<List<String>> list(String prefix, String after) {
        return repeat(() -> store.list(prefix, after));
    }

    private <T> CompletableFuture<T> repeat(Supplier<CompletableFuture<T>> request) {
        long beganNs = loop.nowNs();
        CompletableFuture<T> result = request.get();
        for (int failures = 0; failures < TRIES - 1; failures++) {
            long pauseNs = Backoff.pauseNs(Times.SHORT_RETRY_NS, Times.LONGEST_BACKOFF_NS, failures);
            Executor later = task -> loop.schedule(loop.random().nextLong(pauseNs / 2, pauseNs), task);
            result = result.exceptionallyCompose(
                    thrown -> Steps.cause(thrown).isPassing() && loop.nowNs() - beganNs < SILENCE.toNanos() / 2
                            ? completedFuture(request).thenComposeAsync(Supplier::get, later)
                            : failedFuture(thrown));
        }
        return result;
    }
}
