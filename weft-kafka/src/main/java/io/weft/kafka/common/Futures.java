package io.weft.kafka.common;

import io.weft.client.WeftException;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.SharedQuestion;
import io.weft.protocol.wire.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Small helpers for answers that come later. */
public final class Futures {
    private Futures() {}

    /** Completes the target as the source completes, and then the result, which never fails. */
    public static <T> CompletableFuture<Boolean> pipe(
            CompletableFuture<? extends T> source, CompletableFuture<T> target) {
        return source.handle((value, thrown) ->
                thrown == null ? target.complete(value) : target.completeExceptionally(cause(thrown)));
    }

    /** Makes a {@link SharedQuestion} of one that is answered by a future, on the loop that uses the result. */
    public static <T> Supplier<CompletableFuture<T>> shared(Supplier<CompletableFuture<T>> question) {
        SharedQuestion<CompletableFuture<T>> shared = new SharedQuestion<>(onAnswer -> {
            CompletableFuture<T> asked = question.get();
            asked.whenComplete((value, thrown) -> onAnswer.accept(asked));
        });
        return () -> {
            CompletableFuture<T> answer = new CompletableFuture<>();
            shared.ask(asked -> pipe(asked, answer));
            return answer;
        };
    }

    /** Starts some work on a loop. Cancelling the result, as a closing connection does, cancels the work's future. */
    public static <T> CompletableFuture<T> on(Loop loop, Supplier<CompletableFuture<? extends T>> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> {
            try {
                CompletableFuture<? extends T> started = work.get();
                pipe(started, result);
                result.whenCompleteAsync((value, thrown) -> started.cancel(false), loop::execute);
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    /** Completes on the loop, after a pause. */
    public static CompletableFuture<Void> after(Loop loop, long pauseNs) {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        loop.schedule(pauseNs, () -> paused.complete(null));
        return paused;
    }

    public static Throwable cause(Throwable thrown) {
        return thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
    }

    /** Whether this is a refusal of that kind by the cluster. A standby's refusal says nothing of the request, and is of no kind. */
    public static boolean is(Throwable thrown, Failure.Code code) {
        return cause(thrown) instanceof WeftException refusal
                && refusal.code() == code
                && !Pairing.isRefusal(String.valueOf(refusal.getMessage()));
    }
}
