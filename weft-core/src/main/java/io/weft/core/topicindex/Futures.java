package io.weft.core.topicindex;

import io.weft.core.host.Steps;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the indexer needs besides {@link Steps}. */
final class Futures {
    private Futures() {}

    /** Ends when all have, even if one fails. */
    static <T> CompletableFuture<List<T>> all(List<? extends CompletableFuture<? extends T>> parts) {
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        done -> parts.stream().<T>map(CompletableFuture::join).toList());
    }

    /** Runs one of two callbacks in a later task. An exception that is no {@link Failure} escapes there, like any other bug. */
    static <T> void await(Loop loop, CompletableFuture<T> future, Consumer<T> onValue, Consumer<Failure> onFailure) {
        future.whenComplete((value, thrown) -> loop.execute(() -> {
            if (thrown == null) {
                onValue.accept(value);
            } else if (thrown instanceof Steps.Stopped || thrown.getCause() instanceof Steps.Stopped) {
                onFailure.accept(Steps.cause(thrown));
            } else {
                throw new IllegalStateException("the indexer has failed", thrown);
            }
        }));
    }
}
