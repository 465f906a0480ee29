package io.weft.client.read;

import io.weft.protocol.feed.Slots;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A member goes back for the slots that it gains, and a seek can go back too, so it can pass one position several times,
 * each time with other slots. An application that is behind with its work may then commit a position from an earlier
 * pass, which says nothing of the slots gained since. This keeps the passes that a commit can still mean.
 *
 * <p>Positions are committed in the order in which they were given. So taking the earliest pass that gave a position never
 * claims more than the application meant. Only a commit makes a pass obsolete: a seek does not end the work in hand.
 */
final class Passes {
    /** Beyond so many, the two oldest become one. */
    private static final int MAX_PASSES = 64;

    /** The oldest first. The last is the current one. */
    private final ArrayDeque<Pass> passes = new ArrayDeque<>();

    private Pass current = new Pass(0, Slots.NONE, new long[0], 0);

    /** The pass that began with the last seek of all slots. */
    private long allSoughtIn;

    Passes() {
        passes.add(current);
    }

    Pass current() {
        return current;
    }

    /** Ends the current pass, which has got to {@code reached}, and begins the next. */
    void begin(long reached, Slots slots, long[] floors, long start) {
        current.reach(reached);
        if (current.isBlank()) {
            passes.removeLast();
        }
        current = new Pass(current.number + 1, slots, floors, start);
        passes.add(current);
        if (passes.size() > MAX_PASSES) {
            Pass oldest = passes.remove();
            oldest.absorb(passes.remove());
            passes.addFirst(oldest);
        }
    }

    /** The current pass began with a seek of all slots, so no position counts until reading has got there again. */
    void onAllSought() {
        allSoughtIn = current.number;
    }

    /** Whether a pass with this number, or a later one, has got to a position. */
    boolean haveReached(long position, long number) {
        return first(pass -> pass.number >= number && position <= pass.end()) != null;
    }

    void abandon(Slots gone) {
        passes.forEach(pass -> pass.abandon(gone));
    }

    /** Everything before a position of a pass is done with. */
    void finishUpTo(Pass pass, long position) {
        while (passes.element() != pass) {
            Pass finished = passes.remove();
            passes.element().follow(finished);
        }
        pass.finishUpTo(position);
    }

    /**
     * The pass that a committed position is from, or null if a later position has been committed already.
     *
     * @param reached where the current pass has got to
     */
    @Nullable
    Pass find(long position, long reached) {
        current.reach(reached);
        Pass giver = first(pass -> pass.gave(position));
        Pass meant = giver == null ? first(pass -> pass.crossed(position)) : giver;
        if (meant == null
                ? position > current.end()
                : meant.number < allSoughtIn && !haveReached(position, allSoughtIn)) {
            throw new IllegalArgumentException("cannot commit position " + position
                    + ", since the reader has only got to " + reached + ": to pass over messages, seek first");
        }
        return meant;
    }

    private @Nullable Pass first(Predicate<Pass> fits) {
        return passes.stream().filter(fits).findFirst().orElse(null);
    }
}
