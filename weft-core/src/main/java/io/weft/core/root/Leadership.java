package io.weft.core.root;

import io.weft.core.host.Steps;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One unbroken leader term of this node as the root's leader. The state holds all that earlier leaders committed. */
public interface Leadership {
    /** The root's loop. */
    Loop loop();

    /** False once this leader term has ended. True may be out of date: only a commit or a barrier proves it. */
    boolean isActive();

    /** Puts a command in the log. One callback follows, later. A passing failure leaves its fate unknown. */
    <R> void submit(Request<R> command, Consumer<R> onApplied, Consumer<Failure> onFailure);

    /** Submits a command whose outcome will be seen in the state, by work that tries again if it must. */
    default void submit(Request<?> command) {
        submit(command, reply -> {}, failure -> {});
    }

    /** The same as a step of a chain. */
    default <R> CompletableFuture<R> commit(Request<R> command) {
        CompletableFuture<R> applied = new CompletableFuture<>();
        submit(command, applied::complete, Steps.failing(applied));
        return applied;
    }

    /** {@code onDone} gets true if this node still led, and held all that was committed, at some time after the call. */
    void barrier(Consumer<Boolean> onDone);

    /** How much longer than usual costly work that can wait should do so, because the leader's recent remedies were in vain. */
    default long heldBackNs() {
        return 0;
    }

    /** Runs a task again and again until this leader term ends. */
    default void every(long periodNs, Runnable task) {
        onEnd(loop().every(periodNs, task)::cancel);
    }

    /** Runs after entries that changed the view, once a turn, until this leader term ends. It may submit commands. */
    void onViewChange(Runnable task);

    void onEnd(Runnable task);
}
