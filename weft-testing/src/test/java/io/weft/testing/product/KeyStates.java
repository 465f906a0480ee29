package io.weft.testing.product;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.client.Message;
import io.weft.testing.product.Removal.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The table that a program builds from what one reader or group hands it, through all its restarts. In a compacted topic it ends on each
 * key's last message, or on nothing. It keeps an older value only if it was told of a loss after it got that.
 */
final class KeyStates {
    private final Stage stage;
    private final Ledger ledger;
    private final long createdNs;
    private final Map<List<String>, Held> table = new LinkedHashMap<>();
    private final List<Long> toldAt = new ArrayList<>();

    /** {@code notices} had come before it. */
    private record Held(long position, long gotNs, int notices) {}

    KeyStates(Stage stage, long createdNs) {
        this.stage = stage;
        this.ledger = stage.ledger;
        this.createdNs = createdNs;
    }

    /** A member that shares the keys may go on for a while after it has lost one, so what it repeats overwrites nothing. */
    void onMessage(Message message, boolean isShared) {
        table.merge(
                List.of(message.topic(), new String(message.key(), UTF_8)),
                new Held(message.position(), stage.world.nowNs(), toldAt.size()),
                (old, next) -> isShared && next.position <= old.position ? old : next);
    }

    void onTold(long position) {
        toldAt.add(position);
    }

    /** Call it when the reader has reached the end, and the ledger is settled. */
    Optional<String> findStale(Set<Long> skipped) {
        for (Held held : table.values()) {
            Sent value = ledger.messages.get(held.position);
            List<Sent> history = ledger.ofKey(value.topic(), value.key());
            Sent last = history.get(history.size() - 1);
            if (!value.isTombstone()
                    && last.position() > held.position
                    && !skipped.contains(last.position())
                    && !mayLack(last, held)) {
                return Optional.of("ends untold on %s, got at %d ms, where the last is %s. Its removals: %s"
                        .formatted(value, held.gotNs / 1_000_000, last, ledger.removalsOf(last, Path.NAMED_TOPICS)));
            }
        }
        return Optional.empty();
    }

    private boolean mayLack(Sent last, Held held) {
        boolean wasTold = toldAt.stream().skip(held.notices).anyMatch(position -> position <= last.position());
        List<Removal> removals = ledger.removalsOf(last, Path.NAMED_TOPICS);
        boolean isDestroyed = ledger.isGivenUp(last, Path.NAMED_TOPICS)
                || removals.stream().anyMatch(removal -> !removal.paths().contains(Path.FLOORS));
        // What a floor hides in a topic that is not compacted replaces nothing.
        long sinceNs = removals.stream().mapToLong(Removal::atNs).reduce(createdNs, Math::min);
        return wasTold || isDestroyed || !ledger.wasCompactedThroughout(last.topic(), sinceNs, held.gotNs);
    }
}
