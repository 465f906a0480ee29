package io.weft.client.read;

import io.weft.protocol.feed.Slots;
import java.util.ArrayDeque;

/** Where a reader's slots have been sought to. Work from before a seek says nothing of what is read again after it. */
final class Seeks {
    /** Beyond so many, the two oldest become one that goes back as far as either. */
    private static final int MAX_SEEKS = 64;

    private final ArrayDeque<Seek> seeks = new ArrayDeque<>();

    /** {@code pass} is the number of the one that it began. */
    private record Seek(long pass, Slots slots, long position) {}

    void add(long pass, Slots slots, long position) {
        seeks.add(new Seek(pass, slots, position));
        if (seeks.size() > MAX_SEEKS) {
            Seek oldest = seeks.remove();
            Seek next = seeks.remove();
            seeks.addFirst(
                    new Seek(next.pass, oldest.slots.with(next.slots), Math.min(oldest.position, next.position)));
        }
    }

    /** Whether a slot has been sought to below a position after a pass. */
    boolean wentBelow(int slot, long position, long pass) {
        return seeks.stream().anyMatch(seek -> seek.pass > pass && seek.position < position && seek.slots.has(slot));
    }
}
