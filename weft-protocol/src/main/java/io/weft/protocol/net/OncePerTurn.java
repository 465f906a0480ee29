package io.weft.protocol.net;

import java.util.function.Consumer;

/** Runs a task once at the end of the loop's turn, however often it was requested. This is how work is batched. */
public final class OncePerTurn {
    private final Consumer<Runnable> defer;
    private final Runnable run;
    private boolean requested;

    public OncePerTurn(Loop loop, Runnable task) {
        this((Consumer<Runnable>) loop::afterTurn, task);
    }

    /** For work that is batched up to some other moment, at which {@code defer} runs what it was given. */
    public OncePerTurn(Consumer<Runnable> defer, Runnable task) {
        this.defer = defer;
        this.run = () -> {
            requested = false;
            task.run();
        };
    }

    public void request() {
        if (!requested) {
            requested = true;
            defer.accept(run);
        }
    }
}
