package io.weft.client.read;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.group.GroupMessages.Progress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The slots that a reader reads, and for each the position below which it wants nothing. A member's slots were left at
 * different positions by their earlier owners, so it reads from the lowest and passes over what is below a slot's floor.
 * It belongs to the application's thread.
 */
public final class Share {
    private final long[] floors = new long[Slots.COUNT];
    /** Below these, the application has said that all is dealt with, or the slot was another's. */
    private final long[] done = new long[Slots.COUNT];
    /** For each slot, the pass since which it has been read without a break. */
    private final long[] heldSince = new long[Slots.COUNT];

    private final Passes passes = new Passes();
    private Slots slots;
    private Slots lost = Slots.NONE;
    private @Nullable Assignment assignment;

    public Share(Slots slots) {
        this.slots = slots;
    }

    public Slots slots() {
        return slots;
    }

    /** The assignment under which the application is reading, if it is in a group. */
    public @Nullable Assignment assignment() {
        return assignment;
    }

    public boolean wants(int routing, long position) {
        return position >= floors[Slots.ofRouting(routing)];
    }

    /** Moves some of its slots, when reading has got to {@code reached}. Reading must start afresh, at {@link #lowest}. */
    public void seek(Slots moved, long position, long reached) {
        passes.end(slots.without(moved), floors, reached);
        slots.stream().forEach(slot -> floors[slot] = Math.max(floors[slot], reached));
        moved.stream().forEach(slot -> begin(slot, position));
        passes.begin(lowest());
        if (moved.equals(slots)) {
            passes.forgetUpTo(position);
        }
    }

    /** Its slots that it is asked to release, but still owns. */
    public Slots revokedBy(Assignment next) {
        return Slots.where(slot -> next.revoked().has(slot) && hasOwnedAllAlong(slot, next));
    }

    /** Its slots that have had another owner, or none. */
    public Slots lostBy(Assignment next) {
        return Slots.where(slot -> slots.has(slot) && !hasOwnedAllAlong(slot, next));
    }

    /** Leaves slots out of commits until the next assignment is adopted, so that those are not fenced for them. */
    public void disown(Slots gone) {
        lost = gone;
    }

    /**
     * Takes on an assignment. Slots that it has owned all along stay where the reader has got to, and the others begin
     * at their committed positions. Returns whether reading must start afresh, at {@link #lowest}.
     */
    public boolean adopt(Assignment next, long position) {
        Slots kept = Slots.where(slot -> next.slots().has(slot) && hasOwnedAllAlong(slot, next));
        boolean changed = slots.isEmpty() || !kept.equals(slots) || !kept.equals(next.slots());
        if (changed) {
            passes.end(slots, floors, slots.isEmpty() ? -1 : position);
            kept.stream().forEach(slot -> floors[slot] = Math.max(floors[slot], position));
            Slots.ALL.without(kept).stream().forEach(slot -> begin(slot, next.positions()[slot]));
            slots = next.slots();
            passes.begin(lowest());
        }
        lost = Slots.NONE;
        assignment = next;
        return changed;
    }

    /** The lowest floor of its slots, or of all slots if it has none. */
    public long lowest() {
        return (slots.isEmpty() ? Slots.ALL : slots)
                .stream().mapToLong(slot -> floors[slot]).min().orElseThrow();
    }

    /** What to commit when all that has been returned, which is all below a position, has been dealt with. */
    public List<Progress> finishAll(long position) {
        passes.forgetUpTo(position);
        for (int slot = 0; slot < Slots.COUNT; slot++) {
            done[slot] = slots.has(slot) ? Math.max(floors[slot], position) : done[slot];
        }
        return progress(lost.isEmpty() ? slots : slots.without(lost));
    }

    /**
     * What to commit when all that was returned before a position was passed has been dealt with. It is empty if it has
     * none of the slots that it had then.
     */
    public List<Progress> finishUpTo(long position, long reached) {
        Passes.Pass pass = passes.find(position, reached);
        Slots meant = Slots.where(slot -> slots.has(slot)
                && !lost.has(slot)
                && (pass == null || heldSince[slot] <= pass.number() || isRereading(slot, pass, position, reached)));
        meant.stream().forEach(slot -> done[slot] = Math.max(done[slot], position));
        return progress(meant);
    }

    /** Whether a slot has come back, and the position holds for it whichever pass it is from. */
    private boolean isRereading(int slot, Passes.Pass pass, long position, long reached) {
        return pass.slots().has(slot) && done[slot] >= pass.floors()[slot] && position <= reached;
    }

    private boolean hasOwnedAllAlong(int slot, Assignment next) {
        Assignment last = assignment;
        return last != null
                && last.member() == next.member()
                && slots.has(slot)
                && (next.slots().has(slot) || next.revoked().has(slot))
                && next.since()[slot] <= last.generation();
    }

    private void begin(int slot, long position) {
        floors[slot] = position;
        done[slot] = position;
        heldSince[slot] = passes.current();
    }

    private List<Progress> progress(Slots of) {
        return of.stream()
                .mapToLong(slot -> done[slot])
                .distinct()
                .mapToObj(at -> new Progress(Slots.where(slot -> of.has(slot) && done[slot] == at), at))
                .toList();
    }
}
