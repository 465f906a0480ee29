package io.weft.client.read;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.group.GroupMessages.Progress;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The slots that a reader reads, and for each the position below which it wants nothing. A member's slots were left at
 * different positions by their earlier owners, so it reads from the lowest and passes over what is below a slot's floor.
 * It belongs to the application's thread.
 *
 * <p>It keeps true that no commit passes a message that the application has not said it has dealt with, except by a seek.
 * Where a commit can mean two things, it stores the lesser.
 */
public final class Share {
    private final long[] floors = new long[Slots.COUNT];
    /** Below these, the application has said that all is dealt with, or the slot was another's. */
    private final long[] done = new long[Slots.COUNT];
    /** Where the group stands by this reader's last commit, or stood when the slot came. A seek leaves it alone. */
    private final long[] committed = new long[Slots.COUNT];
    /** For each slot, the pass since which it has been held without a break. */
    private final long[] heldSince = new long[Slots.COUNT];
    /** The same, and not been sought. */
    private final long[] readSince = new long[Slots.COUNT];

    /** The floors when the last poll handed over its first message. A later seek raises them past that poll. */
    private final long[] floorsBeforePoll = new long[Slots.COUNT];

    private final Passes passes = new Passes();
    /** The position of that message, or negative if the last poll had none. */
    private long firstOfPoll = -1;

    private long passOfPoll;
    private long lastHanded = -1;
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

    public void onPoll() {
        firstOfPoll = -1;
    }

    /** The application has been handed the message at this position, and those before it. */
    public void hand(long position) {
        if (firstOfPoll < 0 && assignment != null) {
            firstOfPoll = position;
            passOfPoll = passes.current().number;
            System.arraycopy(floors, 0, floorsBeforePoll, 0, Slots.COUNT);
        }
        lastHanded = position;
        passes.current().hand(position + 1);
    }

    /** The application has learnt that reading has got to this position, and so may commit it at any later time. */
    public void tell(long position) {
        if (assignment != null && !slots.isEmpty()) {
            passes.current().tell(position);
        }
    }

    /** Moves some of its slots, when reading has got to {@code reached}. Reading must start afresh, at {@link #lowest}. */
    public void seek(Slots moved, long position, long reached) {
        slots.stream().forEach(slot -> floors[slot] = Math.max(floors[slot], reached));
        moved.stream().forEach(slot -> begin(slot, position));
        passes.begin(reached, slots, floors, lowest());
        if (moved.equals(slots)) {
            passes.onAllSought();
        }
    }

    /**
     * Gives up what is below a position, and reads the rest of what is uncommitted again. That takes back nothing that
     * the application was handed, so its earlier positions still count. Reading must start afresh, at {@link #lowest}.
     */
    public void resume(long position, long reached) {
        slots.stream().forEach(slot -> {
            done[slot] = Math.max(done[slot], position);
            floors[slot] = done[slot];
        });
        passes.begin(reached, slots, floors, lowest());
    }

    /** Has the slots that are ahead of where reading has got to go back there, or to what has been dealt with. */
    public void repeatUncommitted(long reached) {
        if (slots.stream().anyMatch(slot -> floors[slot] > Math.max(done[slot], reached))) {
            slots.stream().forEach(slot -> floors[slot] = Math.max(done[slot], reached));
            passes.begin(reached, slots, floors, lowest());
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

    /**
     * Whether it has been given slots, or is about to be, that it has not begun and that stand below a position.
     *
     * @param waiting an assignment that it has not adopted yet, if there is one
     */
    public boolean awaitsSlotsBelow(long position, @Nullable Assignment waiting) {
        Assignment latest = waiting == null ? assignment : waiting;
        return latest != null
                && Slots.ALL.stream()
                        .filter(slot -> latest.positions()[slot] < position)
                        .anyMatch(slot -> latest.since()[slot] == Assignment.COMING
                                || (latest.slots().has(slot) && !hasOwnedAllAlong(slot, latest)));
    }

    /** The application may drop its work on these slots, so what it commits of that later says nothing of them. */
    public void abandon(Slots gone) {
        passes.abandon(gone);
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
            abandon(slots.without(kept));
            kept.stream().forEach(slot -> floors[slot] = Math.max(floors[slot], position));
            Slots.ALL.without(kept).stream().forEach(slot -> {
                committed[slot] = next.positions()[slot];
                heldSince[slot] = passes.current().number + 1;
                begin(slot, committed[slot]);
            });
            slots = next.slots();
            passes.begin(position, slots, floors, lowest());
        }
        lost = Slots.NONE;
        assignment = next;
        return changed;
    }

    /** The lowest floor of its slots, or of all slots if it has none. */
    public long lowest() {
        return floors().min().orElseThrow();
    }

    long[] copyFloors() {
        return floors.clone();
    }

    long highest() {
        return floors().max().orElseThrow();
    }

    /** What to commit when all that has been returned, which is all below a position, has been dealt with. */
    public List<Progress> finishAll(long position) {
        passes.finishUpTo(passes.current(), position);
        slots.stream().forEach(slot -> done[slot] = Math.max(done[slot], Math.max(floors[slot], position)));
        return commit(slots.without(lost));
    }

    /** The same without the last poll's messages, except for those that have been committed or that a seek has passed. */
    public List<Progress> finishEarlierPolls(long position) {
        if (firstOfPoll < 0) {
            return finishAll(position);
        }
        slots.stream()
                .filter(slot -> readSince[slot] <= passOfPoll)
                .forEach(slot -> done[slot] = Math.max(done[slot], Math.max(floorsBeforePoll[slot], firstOfPoll)));
        return commit(slots.without(lost));
    }

    /**
     * What to commit when all that was returned before a position was passed has been dealt with. It is empty if each slot
     * that it had then has gone, or has begun again and not got that far. So it is if slots were lost with that work
     * in hand and the position counts for none, unless a refusal would take the application out of a handler, or out of
     * a loop over later messages.
     */
    public List<Progress> finishUpTo(long position, long reached, boolean inHandler) {
        Slots held = slots.without(lost);
        Pass pass = passes.find(position, reached);
        if (pass == null) {
            return commit(held);
        }
        passes.finishUpTo(pass, position);
        Slots meant = Slots.where(slot ->
                held.has(slot) && (readSince[slot] <= pass.number || (pass.had(slot) && hasReached(slot, position))));
        // Whichever pass the position is from, committing it then would have stored it for the slots held all along.
        // For a slot that has been away, it must hold from where the group stands now.
        meant.stream()
                .filter(slot ->
                        heldSince[slot] <= pass.number || pass.covers(slot, Math.max(done[slot], committed[slot])))
                .forEach(slot -> done[slot] = Math.max(done[slot], position));
        boolean counted = meant.stream().anyMatch(slot -> done[slot] >= position);
        boolean refused = !counted && meant.stream().anyMatch(pass::abandoned) && !inHandler && position > lastHanded;
        return refused ? List.of() : commit(meant);
    }

    private boolean hasReached(int slot, long position) {
        return position <= done[slot] || passes.haveReached(position, readSince[slot]);
    }

    private boolean hasOwnedAllAlong(int slot, Assignment next) {
        Assignment last = assignment;
        return last != null
                && last.member() == next.member()
                && slots.has(slot)
                && (next.slots().has(slot) || next.revoked().has(slot))
                && next.since()[slot] <= last.generation();
    }

    /** Has a slot begin with the next pass. */
    private void begin(int slot, long position) {
        floors[slot] = position;
        done[slot] = position;
        readSince[slot] = passes.current().number + 1;
    }

    private LongStream floors() {
        return (slots.isEmpty() ? Slots.ALL : slots).stream().mapToLong(slot -> floors[slot]);
    }

    private List<Progress> commit(Slots of) {
        of.stream().forEach(slot -> committed[slot] = done[slot]);
        return of.stream()
                .mapToLong(slot -> done[slot])
                .distinct()
                .mapToObj(at -> new Progress(Slots.where(slot -> of.has(slot) && done[slot] == at), at))
                .toList();
    }
}
