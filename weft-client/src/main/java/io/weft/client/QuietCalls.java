package io.weft.client;

import io.weft.client.context.BoundLoop;
import io.weft.client.context.Call;
import io.weft.protocol.wire.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Starts a reader's commits. While its application has never waited for one, nor given one a callback, the thread that polls sends each on
 * the {@linkplain io.weft.protocol.net.Loop#lend lent} loop, and its next poll reads the answer. That saves waking the loop's own thread
 * for the commit, for its answer and for the next frame.
 *
 * <p>The first commit that somebody cares about after all may be answered a tick late. Its callbacks still run on the loop's own thread, and
 * all later commits are sent from there.
 */
final class QuietCalls {
    private enum Care {
        UNKNOWN,
        NONE,
        SHOWN
    }

    private final BoundLoop loop;
    private volatile Care care = Care.UNKNOWN;

    QuietCalls(BoundLoop loop) {
        this.loop = loop;
    }

    CompletableFuture<Void> start(Call<?> call) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        CompletableFuture<Void> result = answered.thenAccept(done -> {});
        Consumer<Failure> onFailure = cause -> answered.completeExceptionally(new WeftException(cause));
        loop.failOnStop(answered, onFailure);
        Consumer<Executor> send = home -> call.start(
                done -> end(result, home, () -> answered.complete(true)),
                cause -> end(result, home, () -> onFailure.accept(cause)));
        if (care != Care.NONE || !loop.visit(() -> send.accept(loop))) {
            loop.execute(() -> send.accept(Runnable::run));
        }
        return result;
    }

    /** A thread that waits counts as a dependent too. {@code home} leads to the loop's own thread. */
    private void end(CompletableFuture<Void> result, Executor home, Runnable complete) {
        if (result.getNumberOfDependents() > 0) {
            care = Care.SHOWN;
            home.execute(complete);
        } else {
            care = care == Care.UNKNOWN ? Care.NONE : care;
            complete.run();
        }
    }
}
