package io.weft.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Has one client's changes to a subject take turns, from any thread. One that has to ask again would otherwise overwrite a later
 * one.
 */
final class ChangeTurns {
    /** The end of the last change, for each subject that has one under way. */
    private final Map<String, CompletableFuture<Boolean>> lastTurns = new ConcurrentHashMap<>();

    <R> CompletableFuture<R> take(String subject, Supplier<CompletableFuture<R>> change) {
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        CompletableFuture<Boolean> before = lastTurns.put(subject, turn);
        return (before == null ? completedFuture(true) : before)
                .thenCompose(ended -> change.get())
                .whenComplete((made, thrown) -> {
                    lastTurns.remove(subject, turn);
                    turn.complete(true);
                })
                .copy(); // A caller that cancels must not keep the turn from ending.
    }
}
