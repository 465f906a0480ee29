package io.weft.client.read;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.group.GroupMessages.Progress;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The slots that a reader reads, and for each the position below which it wants nothing. A member's slots were left at
 * different positions by their earlier owners, so it reads from the lowest and passes over what is below a slot's floor.
 * It belongs to the application's thread.
 *
 * <p>It keeps true that no commit passes a message that the application has not said it has dealt with, unless a seek
 * left it out. A commit that can mean two things stores neither.
 */
public final class AssignedSlots {
    private final long[] floors = new long[Slots.COUNT];
    /** Below these, the application has said that all is dealt with, or the slot was another's. */
    private final long[] done = new long[Slots.COUNT];
    /** Where the last commit left the slots, or the group gave them. Only an accepted loss raises these otherwise. */
    private final long[] committed = new long[Slots.COUNT];
    /** Where seeks have sent the slots. That is done as soon as all that was handed over is. */
    private final long[] sought = new long[Slots.COUNT];
    /** The end of each slot's highest message that the application was handed, and that no seek has taken back. */
    private final long[] handed = new long[Slots.COUNT];
    /** For each slot, the pass since which it has been held without a break. */
    private final long[] heldSince = new long[Slots.COUNT];
    /** The same, and not been sought. */
    private final long[] readSince = new long[Slots.COUNT];

    private final Passes passes = new Passes();
    private final Seeks seeks = new Seeks();
    private Pass pass = new Pass(this, 0, Slots.NONE, floors);
    private Slots slots;
    private Slots lost = Slots.NONE;
    private Slots soughtSinceCommit = Slots.NONE;
    private long[] skipped = {};
    private boolean lostWork;
    private @Nullable Assignment assignment;

    public AssignedSlots(Slots slots) {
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
        return position >= floors[Slots.ofRouting(routing)]
                && (skipped.length == 0 || Arrays.binarySearch(skipped, position) < 0);
    }

    /** From now on it wants none of these positions, which are in order. */
    public void skip(long[] positions) {
        skipped = positions;
    }

    public long[] skipped() {
        return skipped;
    }

    public Pass pass() {
        return pass;
    }

    /** The application has been handed the message at this position. */
    public void hand(int slot, long position) {
        handed[slot] = Math.max(handed[slot], position + 1);
        passes.hand(position);
    }

    /** The application has learnt that reading has got to this position, and so may commit it at any later time. */
    public void tell(long position) {
        if (assignment != null && !slots.isEmpty()) {
            passes.tell(position);
        }
    }

    /** Moves some of its slots, when reading has got to {@code reached}. Reading must start afresh, at {@link #lowest}. */
    public void seek(Slots moved, long position, long reached) {
        slots.stream().forEach(slot -> floors[slot] = Math.max(floors[slot], reached));
        moved.stream().forEach(slot -> {
            floors[slot] = position;
            sought[slot] = position;
            handed[slot] = Math.min(handed[slot], position);
            readSince[slot] = pass.number() + 1;
            setDone(slot, Math.min(done[slot], position));
        });
        soughtSinceCommit = soughtSinceCommit.with(moved);
        beginPass(reached);
        seeks.add(pass.number(), moved, position);
        if (moved.equals(slots)) {
            passes.onAllSought();
        }
    }

    /**
     * Has some slots give up what is below a position, and reads the rest of what is uncommitted again. That takes back nothing that
     * the application was handed, so its earlier positions still count. Reading must start afresh, at {@link #lowest}.
     */
    public void resume(Slots of, long position, long reached) {
        of.without(uncommitted()).stream().forEach(slot -> committed[slot] = Math.max(committed[slot], position));
        of.stream().forEach(slot -> {
            sought[slot] = Math.max(sought[slot], position);
            setDone(slot, done[slot]);
        });
        slots.stream().forEach(slot -> floors[slot] = repeatsFrom(slot));
        beginPass(reached);
    }

    /** Has the slots that are ahead of where reading has got to go back there, or to what has been dealt with. */
    public void repeatUncommitted(long reached) {
        if (slots.stream().anyMatch(slot -> floors[slot] > Math.max(repeatsFrom(slot), reached))) {
            slots.stream().forEach(slot -> floors[slot] = Math.max(repeatsFrom(slot), reached));
            beginPass(reached);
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
            lostWork |= hasUnfinished(slots.without(kept), position);
            kept.stream().forEach(slot -> floors[slot] = Math.max(floors[slot], position));
            Slots.ALL.without(kept).stream().forEach(slot -> {
                heldSince[slot] = pass.number() + 1;
                begin(slot, next.positions()[slot]);
            });
            soughtSinceCommit = Slots.where(slot -> kept.has(slot) && soughtSinceCommit.has(slot));
            slots = next.slots();
            beginPass(position);
        }
        lost = Slots.NONE;
        assignment = next;
        return changed;
    }

    /** Its slots that it did not have before this pass. */
    public Slots gained() {
        return Slots.where(slot -> slots.has(slot) && heldSince[slot] == pass.number());
    }

    /** The lowest floor of its slots, or of all slots if it has none. */
    public long lowest() {
        return floors().min().orElseThrow();
    }

    /** Where a slot stands when reading has got to a position. */
    public long positionOf(int slot, long reached) {
        return Math.max(floors[slot], reached);
    }

    public long[] copyFloors() {
        return floors.clone();
    }

    long highest() {
        return floors().max().orElseThrow();
    }

    /** Whether it has handed over messages below a position that the application has not said it has dealt with. */
    public boolean hasUnfinished(long position) {
        return hasUnfinished(slots, position);
    }

    private boolean hasUnfinished(Slots of, long position) {
        return of.stream().anyMatch(slot -> done[slot] < Math.min(handed[slot], Math.max(floors[slot], position)));
    }

    /** Whether such messages have gone to another member since the last commit. */
    public boolean hasLostWork() {
        return lostWork;
    }

    /** Its slots that have handed over a message, or been sought, since their last commit. */
    public Slots uncommitted() {
        return Slots.where(slot -> slots.has(slot) && (soughtSinceCommit.has(slot) || committed[slot] < handed[slot]));
    }

    /** No abort takes these back: they are a plain commit's, or those of a transaction that has been committed. */
    public void onCommitted(List<Progress> progress) {
        Progress.copy(progress, committed);
        soughtSinceCommit = soughtSinceCommit.without(Progress.slotsOf(progress));
    }

    /**
     * Takes back all that was handed over since the last commit, every seek since, and every receipt. Returns the slots that had been
     * sought. Reading must start afresh, at {@link #lowest}.
     */
    public Slots rewind(long reached) {
        Slots wereSought = soughtSinceCommit;
        soughtSinceCommit = Slots.NONE;
        slots.stream().forEach(slot -> {
            heldSince[slot] = pass.number() + 1;
            begin(slot, committed[slot]);
        });
        lostWork = false;
        beginPass(reached);
        passes.onAllSought();
        return wereSought;
    }

    /**
     * What to commit when all that was handed over before a pass got to a position has been dealt with. That counts for the slots
     * which have been held ever since, and not sought back.
     */
    public List<Progress> finish(Pass of, long position) {
        if (!of.isOf(this)) {
            throw new IllegalArgumentException(
                    "this reader did not give that receipt: commit it with the one that did");
        }
        passes.finishUpTo(of.number(), position);
        Slots meant = heldSince(of.number(), position, slot -> false);
        return commit(meant, slot -> readSince[slot] <= of.number() ? Math.max(of.floor(slot), position) : position);
    }

    /**
     * The same for a position whose pass is not named. A slot that was sought back counts once reading has got that far again. The
     * result is absent if it matters which pass is meant, and that cannot be told.
     *
     * @param mayHaveDropped whether the application has just been told to drop work
     */
    public Optional<List<Progress>> finishUpTo(long position, long reached, boolean mayHaveDropped) {
        Passes.Range from = passes.find(position, reached);
        if (from == null) {
            return Optional.of(commit(slots.without(lost), slot -> done[slot]));
        }
        passes.finishUpTo(from.first(), position);
        Slots least = heldSince(from.first(), position, slot -> hasReached(slot, position));
        Slots most = heldSince(from.last(), position, slot -> hasReached(slot, position));
        if (most.without(least).stream().anyMatch(slot -> done[slot] < position)) {
            return Optional.empty();
        }
        if (from.first() == pass.number() && !mayHaveDropped) {
            passes.settle(position);
        }
        return Optional.of(commit(most, slot -> position));
    }

    /** The slots that it has had since a pass. Those that were sought to below a position since, and are not done that far, must pass a test. */
    private Slots heldSince(long number, long position, IntPredicate ifSought) {
        return Slots.where(slot -> slots.has(slot)
                && !lost.has(slot)
                && heldSince[slot] <= number
                && (readSince[slot] <= number
                        || position <= done[slot]
                        || !seeks.wentBelow(slot, position, number)
                        || ifSought.test(slot)));
    }

    private void beginPass(long reached) {
        pass = new Pass(this, pass.number() + 1, slots, floors);
        passes.begin(reached, pass.number(), lowest());
    }

    private boolean hasReached(int slot, long position) {
        return passes.haveReached(position, readSince[slot]);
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
        committed[slot] = position;
        sought[slot] = 0;
        handed[slot] = 0;
        readSince[slot] = pass.number() + 1;
    }

    private void setDone(int slot, long position) {
        done[slot] = position < handed[slot] ? position : Math.max(position, sought[slot]);
    }

    private long repeatsFrom(int slot) {
        return Math.max(done[slot], sought[slot]);
    }

    private LongStream floors() {
        return (slots.isEmpty() ? Slots.ALL : slots).stream().mapToLong(slot -> floors[slot]);
    }

    private List<Progress> commit(Slots of, IntToLongFunction upTo) {
        of.stream().forEach(slot -> setDone(slot, Math.max(done[slot], upTo.applyAsLong(slot))));
        lostWork = false;
        return byPosition(of, done);
    }

    /** Where a commit of no further work would leave a slot. */
    long doneTo(int slot) {
        return done[slot];
    }

    /** Its slots that begin above a position. */
    List<Progress> aheadOf(long position) {
        return byPosition(Slots.where(slot -> slots.has(slot) && floors[slot] > position), floors);
    }

    private static List<Progress> byPosition(Slots of, long[] positions) {
        return of.stream()
                .mapToLong(slot -> positions[slot])
                .distinct()
                .mapToObj(at -> new Progress(Slots.where(slot -> of.has(slot) && positions[slot] == at), at))
                .toList();
    }
}
