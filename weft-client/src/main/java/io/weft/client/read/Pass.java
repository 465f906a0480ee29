package io.weft.client.read;

import io.weft.protocol.feed.Slots;
import java.util.TreeSet;

/**
 * One stretch of reading with the same slots and no seek, and the positions in it that the application may yet commit.
 * Those are all up to the end of the last message that it was handed, and beyond that only the ones that it was told.
 */
final class Pass {
    /** Beyond so many, the lowest told position stands for all below it too. That can repeat messages, and skips none. */
    private static final int MAX_TOLD = 16_384;

    private static final long NONE = -1;

    final long number;
    private final long start;
    private final long[] floors;

    /** For each slot, from where it has been handed over without a gap, in this pass or in finished ones before it. */
    private final long[] unbrokenFrom;

    private final TreeSet<Long> told = new TreeSet<>();
    private Slots slots;

    /** Those that went away while messages were uncommitted, so that the application may have dropped its work on them. */
    private Slots abandoned = Slots.NONE;

    /** Commits come in order, so none means a position of this pass below this one. */
    private long low;

    private long handedEnd = NONE;
    private long end;

    /** {@code floors} has the position at which each slot begins. */
    Pass(long number, Slots slots, long[] floors, long start) {
        this.number = number;
        this.slots = slots;
        this.floors = floors.clone();
        this.unbrokenFrom = floors.clone();
        this.start = start;
        this.low = start;
        this.end = start;
    }

    void hand(long messageEnd) {
        handedEnd = messageEnd;
        end = messageEnd;
    }

    void tell(long position) {
        if (position > handedEnd && position >= low && (told.isEmpty() || told.last() != position)) {
            told.headSet(handedEnd, true).clear();
            told.add(position);
            if (told.size() > MAX_TOLD) {
                handedEnd = told.first();
            }
        }
    }

    void reach(long position) {
        end = Math.max(end, position);
    }

    long end() {
        return end;
    }

    /** Everything below a position is done with. */
    void finishUpTo(long position) {
        low = Math.max(low, position);
        told.headSet(low).clear();
    }

    void abandon(Slots gone) {
        if (low < handedEnd) {
            Slots before = abandoned;
            abandoned = Slots.where(slot -> before.has(slot) || gone.has(slot));
        }
    }

    /** Whether the application can have got this position from this pass, and may still commit it. */
    boolean gave(long position) {
        return (low <= position && position <= handedEnd) || told.contains(position);
    }

    boolean crossed(long position) {
        return low <= position && position <= end;
    }

    boolean isBlank() {
        return end == start && !gave(start);
    }

    boolean had(int slot) {
        return slots.has(slot);
    }

    /** Whether a commit from this pass speaks for all of a slot's messages from a position on. */
    boolean covers(int slot, long from) {
        return slots.has(slot) && !abandoned.has(slot) && from >= unbrokenFrom[slot];
    }

    boolean abandoned(int slot) {
        return abandoned.has(slot);
    }

    /** The pass before is done with, so this one speaks for its messages too, in the slots where no gap lies between. */
    void follow(Pass before) {
        slots.stream()
                .filter(slot -> before.had(slot) && !before.abandoned(slot))
                .filter(slot -> floors[slot] <= Math.max(before.end, before.floors[slot]))
                .forEach(slot -> unbrokenFrom[slot] = Math.min(floors[slot], before.unbrokenFrom[slot]));
    }

    /** Stands for the next pass too from now on, and so only for the slots that have been held since this one. */
    void absorb(Pass next) {
        slots = Slots.NONE;
        handedEnd = Math.max(lastGiven(), next.lastGiven());
        told.clear();
        low = Math.min(low, next.low);
        end = Math.max(end, next.end);
    }

    private long lastGiven() {
        return Math.max(handedEnd, told.isEmpty() ? NONE : told.last());
    }
}
