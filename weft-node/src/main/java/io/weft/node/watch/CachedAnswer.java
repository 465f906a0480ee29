package io.weft.node.watch;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An answer that many watchers share. One inquiry runs at a time, so watchers cannot multiply the cluster's work. */
final class CachedAnswer<T> {
    private static final long FRESH_NS = 400_000_000;
    private static final long PATIENCE_MS = 3000;

    private final Supplier<CompletableFuture<T>> inquire;
    private final T unknown;
    private final long keptNs;
    private @Nullable CompletableFuture<T> answer;
    private long askedNs;
    private T last;
    private long lastNs = System.nanoTime();

    /** {@code unknown} stands in for an answer that fails, or is late. */
    CachedAnswer(Supplier<CompletableFuture<T>> inquire, T unknown) {
        this(inquire, unknown, 0);
    }

    /** For a late answer the one before stands in, if that came less than {@code keptNs} ago. */
    CachedAnswer(Supplier<CompletableFuture<T>> inquire, T unknown, long keptNs) {
        this.keptNs = keptNs;
        this.last = unknown;
        this.inquire = inquire;
        this.unknown = unknown;
    }

    synchronized CompletableFuture<T> get() {
        if (answer == null || answer.isDone() && System.nanoTime() - askedNs > FRESH_NS) {
            askedNs = System.nanoTime();
            answer = inquire.get().exceptionally(failure -> unknown).thenApply(this::keep);
        }
        return answer.copy()
                .completeOnTimeout(
                        System.nanoTime() - lastNs < keptNs ? last : unknown, PATIENCE_MS, TimeUnit.MILLISECONDS);
    }

    private synchronized T keep(T answered) {
        last = answered;
        lastNs = System.nanoTime();
        return answered;
    }
}
