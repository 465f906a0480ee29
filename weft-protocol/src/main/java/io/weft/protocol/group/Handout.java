package io.weft.protocol.group;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.wire.Sized;
import java.util.List;

/** The messages of some slots, from a position to below another, have been handed to a group's members so many times. */
@Sized
public record Handout(Slots slots, long from, long to, int times) {
    public Handout {
        if (from < 0 || to < from || times < 1) {
            throw new IllegalArgumentException("a number is out of range");
        }
    }

    /** How often they have handed out one message between them. */
    public static int count(List<Handout> handouts, int slot, long position) {
        int count = 0;
        for (Handout handout : handouts) {
            count += handout.from <= position && position < handout.to && handout.slots.has(slot) ? handout.times : 0;
        }
        return count;
    }
}
