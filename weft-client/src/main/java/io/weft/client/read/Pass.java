package io.weft.client.read;

import io.weft.protocol.feed.Slots;
import org.jspecify.annotations.Nullable;

/** One stretch of a reader's reading, with the same slots and no seek. It never changes. */
public final class Pass {
    public static final Pass NONE = new Pass(null, 0, Slots.NONE, new long[0]);

    private final @Nullable AssignedSlots owner;
    private final long number;
    private final Slots slots;
    private final long[] floors;

    /** {@code floors} has the position at which each slot begins. */
    Pass(@Nullable AssignedSlots owner, long number, Slots slots, long[] floors) {
        this.owner = owner;
        this.number = number;
        this.slots = slots;
        this.floors = floors.clone();
    }

    /** It rises with each pass of a reader. */
    public long number() {
        return number;
    }

    public Slots slots() {
        return slots;
    }

    boolean isOf(AssignedSlots owned) {
        return owner == owned;
    }

    long floor(int slot) {
        return floors[slot];
    }
}
