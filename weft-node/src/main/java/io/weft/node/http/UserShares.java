package io.weft.node.http;

import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one user's POSTs from crowding out others'. They all go through one client, which serves them as they come, so in a full cluster each
 * user gets what it has under way there. While several users publish, each therefore has the same window, and its further requests wait in
 * order. Nor may one take all the memory for bodies. A user who is alone is not limited.
 */
final class UserShares {
    /** About what the API's one thread can parse during a commit. */
    private static final int WINDOW_BYTES = 2 << 20;

    private final Loop loop;

    /** The users that have batches under way. What waits in these is bounded by the memory for bodies. */
    private final Map<String, Window> windows = new HashMap<>();

    private final Map<Holder, Long> heldBytes = new HashMap<>();
    private @Nullable String lastUser;
    private long sharedUntilNs;

    /** One large batch would otherwise outweigh a whole window of small ones. */
    private int windowBytes = WINDOW_BYTES;

    /** A user's small bodies count apart, so that its large one does not shut them out. */
    record Holder(String user, boolean small) {}

    private record Turn(int bytes, CompletableFuture<Boolean> granted) {}

    private static final class Window {
        private final ArrayDeque<Turn> waiting = new ArrayDeque<>();
        private long usedBytes;
    }

    UserShares(Loop loop) {
        this.loop = loop;
        this.sharedUntilNs = loop.nowNs();
    }

    /** The brokers owe the node a share for each of these. */
    int storingUsers() {
        return windows.size();
    }

    void onRequest(String user) {
        if (lastUser != null && !lastUser.equals(user)) {
            sharedUntilNs = loop.nowNs() + Times.FORGET_NS;
        }
        lastUser = user;
    }

    void count(Holder holder, long moreBytes) {
        if (moreBytes != 0) {
            heldBytes.merge(holder, moreBytes, (held, more) -> held + more == 0 ? null : held + more);
        }
    }

    /** Whether a holder's other bodies have more than is left, and more than a quarter of all. */
    boolean hasTooMuch(Holder holder, long ownBytes, MemoryShare memory) {
        long mostBytes = Math.max(memory.limitBytes() / 4, memory.limitBytes() - memory.usedBytes());
        return isShared() && heldBytes.getOrDefault(holder, 0L) - ownBytes > mostBytes;
    }

    /** Stores a batch in its user's turn, which lasts until the result is there. */
    <T> CompletableFuture<T> inTurn(String user, int bytes, Supplier<CompletableFuture<T>> store) {
        Window window = windows.computeIfAbsent(user, unused -> new Window());
        Turn turn = new Turn(bytes, new CompletableFuture<>());
        windowBytes = Math.max(windowBytes, bytes);
        window.waiting.add(turn);
        serve(window);
        if (!turn.granted.isDone()) {
            limitWait(window, turn);
        }
        CompletableFuture<T> stored = turn.granted.thenCompose(granted -> store.get());
        stored.whenCompleteAsync(
                (position, thrown) -> {
                    if (!turn.granted.isCompletedExceptionally()) {
                        onStored(user, window, bytes);
                    }
                },
                loop);
        return stored;
    }

    private void limitWait(Window window, Turn turn) {
        Loop.Timer timer = loop.schedule(Deadline.PATIENCE.multipliedBy(3).toNanos(), () -> {
            window.waiting.remove(turn);
            turn.granted.completeExceptionally(
                    Problem.UNAVAILABLE.because("this user's earlier batches still wait on this node: try again"));
        });
        turn.granted.thenRun(timer::cancel);
    }

    private void onStored(String user, Window window, int bytes) {
        window.usedBytes -= bytes;
        serve(window);
        if (window.usedBytes == 0) {
            windows.remove(user, window);
            windowBytes = windows.isEmpty() ? WINDOW_BYTES : windowBytes;
        }
    }

    private void serve(Window window) {
        while (!window.waiting.isEmpty() && (window.usedBytes < windowBytes || !isShared())) {
            Turn turn = window.waiting.remove();
            window.usedBytes += turn.bytes;
            turn.granted.complete(true);
        }
    }

    private boolean isShared() {
        return windows.size() > 1 || loop.nowNs() - sharedUntilNs < 0;
    }
}
