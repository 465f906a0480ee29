package io.weft.testing.group;

import io.weft.client.GroupListener;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/** A member that polls, works and commits, in one of the loops that the manual describes. */
final class OrderlyMember implements GroupListener {
    enum Style {
        EACH_POLL,
        EACH_MESSAGE,
        LAST_OF_EACH_POLL,
        IN_THE_HANDLER,
        WHEN_REVOKED,
        EACH_RECEIPT
    }

    final Reader reader;
    final List<CompletableFuture<Void>> commits = new ArrayList<>();
    int losses;
    private final Scene scene;
    private final Style style;
    private final IntSupplier workMs;
    private final List<Long> seen;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private boolean closing;

    /** Its session timeout is one second. It adds the position of each message that it works on to {@code seen}. */
    OrderlyMember(Scene scene, String name, Style style, IntSupplier workMs, List<Long> seen) {
        this.scene = scene;
        this.style = style;
        this.workMs = workMs;
        this.seen = seen;
        reader = scene.app(
                        name,
                        builder -> builder.group("g")
                                .sharedByKey()
                                .sessionTimeout(Duration.ofSeconds(1))
                                .listener(this))
                .polling(false)
                .reader;
        poll();
    }

    /** It closes once it has finished the poll in hand. */
    CompletableFuture<Void> close() {
        closing = true;
        return closed;
    }

    @Override
    public void onRevoked(Reader revoked, Set<Integer> slots) {
        if (style == Style.WHEN_REVOKED) {
            commits.add(closing ? revoked.commitAsync(revoked.receipt()) : revoked.commitAsync());
        }
    }

    @Override
    public void onLost(Reader loser, Set<Integer> slots) {
        losses++;
    }

    private void poll() {
        if (closing) {
            reader.closeAsync().thenRun(() -> closed.complete(null));
            return;
        }
        List<Message> messages = style == Style.IN_THE_HANDLER ? List.of() : reader.poll(Duration.ZERO);
        if (style == Style.IN_THE_HANDLER) {
            reader.poll(Duration.ZERO, view -> {
                seen.add(view.position());
                commits.add(reader.commitAsync(view.position() + 1));
            });
        }
        scene.cluster.world().after(Duration.ofMillis(workMs.getAsInt()), () -> finish(messages));
    }

    private void finish(List<Message> messages) {
        for (Message message : messages) {
            seen.add(message.position());
            boolean last = message.equals(messages.get(messages.size() - 1));
            if (style == Style.EACH_MESSAGE || (style == Style.LAST_OF_EACH_POLL && last)) {
                commits.add(reader.commitAsync(message.position() + 1));
            } else if (style == Style.EACH_RECEIPT) {
                commits.add(reader.commitAsync(message.receipt()));
            }
        }
        if (style == Style.EACH_POLL) {
            commits.add(reader.commitAsync());
        }
        poll();
    }
}
