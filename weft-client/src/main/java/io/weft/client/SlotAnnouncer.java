package io.weft.client;

import io.weft.protocol.feed.Slots;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a {@link GroupListener} of a reader's slots, so that it hears of each in turn as assigned and then as gone. What
 * the listener throws is kept back until the reader has made the whole change.
 */
final class SlotAnnouncer {
    private final Reader reader;
    private final GroupListener listener;
    private Slots announced = Slots.NONE;
    private boolean calling;
    private @Nullable Throwable thrown;

    SlotAnnouncer(Reader reader, GroupListener listener) {
        this.reader = reader;
        this.listener = listener;
    }

    static Set<Integer> toSet(Slots slots) {
        return Collections.unmodifiableSet(new TreeSet<>(slots.stream().boxed().toList()));
    }

    boolean isCalling() {
        return calling;
    }

    /** Announces those of the reader's slots that are new. */
    void hold(Slots slots) {
        if (!slots.equals(announced)) {
            Slots gained = slots.without(announced);
            announced = slots;
            call(listener::onAssigned, gained);
        }
    }

    void revoke(Slots slots) {
        call(listener::onRevoked, withdraw(slots));
    }

    void lose(Slots slots) {
        call(listener::onLost, withdraw(slots));
    }

    /** Throws what the listener has thrown since the last call, as it is. In other languages that can be a checked exception. */
    void rethrow() {
        Throwable first = thrown;
        if (first != null) {
            thrown = null;
            SlotAnnouncer.<RuntimeException>throwUnchecked(first);
        }
    }

    @SuppressWarnings("unchecked")
    private static <T extends Throwable> void throwUnchecked(Throwable thrown) throws T {
        throw (T) thrown;
    }

    private Slots withdraw(Slots slots) {
        Slots before = announced;
        announced = before.without(slots);
        return before.without(announced);
    }

    private void call(BiConsumer<Reader, Set<Integer>> method, Slots slots) {
        calling = true;
        try {
            if (!slots.isEmpty()) {
                method.accept(reader, toSet(slots));
            }
        } catch (Throwable e) {
            thrown = thrown == null ? e : thrown;
        } finally {
            calling = false;
        }
    }
}
