package io.weft.client.read;

import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells which passes a bare position can be from. A member goes back for the slots that it gains, and a seek can go back too, so it
 * can give one position several times, each time with other slots. Receipts name their pass, and need none of this.
 *
 * <p>Positions are committed in the order in which they were given, so a commit rules out all that was given before. Nothing else
 * does: a seek does not end the work in hand. Whatever is forgotten for want of room adds passes to an answer, and takes none away.
 */
final class Passes {
    /** Beyond so many, the two oldest become one. */
    private static final int MAX_PASSES = 64;

    /** Beyond so many in a pass, the lowest told position stands for all below it too. */
    private static final int MAX_TOLD = 16_384;

    private static final long NONE = -1;

    /** The oldest first. The last is the current one. */
    private final ArrayDeque<Given> passes = new ArrayDeque<>();

    private Given current = new Given(0, 0);

    /** The pass that began with the last seek of all slots. */
    private long allSoughtIn;

    /** The pass whose last message has been committed, if nothing has been handed over since. */
    private @Nullable Given settled;

    /** The numbers of the first and the last pass that a position can be from. */
    record Range(long first, long last) {}

    Passes() {
        passes.add(current);
    }

    /** Ends the current pass, which has got to {@code reached}, and begins the next. */
    void begin(long reached, long number, long start) {
        current.reach(reached);
        if (current.isBlank()) {
            passes.removeLast();
        }
        current = new Given(number, start);
        passes.add(current);
        if (passes.size() > MAX_PASSES) {
            Given oldest = passes.remove();
            oldest.absorb(passes.remove());
            passes.addFirst(oldest);
        }
    }

    /** The current pass began with a seek of all slots, so no position counts until reading has got there again. */
    void onAllSought() {
        allSoughtIn = current.first;
    }

    void hand(long position) {
        // The next message is the one that was just dealt with, as after a failed commit. Either time will do for it.
        if (settled != null && settled.handedEnd == position + 1) {
            settled.finishUpTo(position + 2);
        }
        settled = null;
        current.handedEnd = position + 1;
        current.end = position + 1;
    }

    void tell(long position) {
        current.tell(position);
    }

    /** Whether a pass with this number, or a later one, has got to a position. */
    boolean haveReached(long position, long number) {
        return passes.stream().anyMatch(pass -> pass.first >= number && position <= pass.end);
    }

    /** Everything before a position of a pass is done with. */
    void finishUpTo(long number, long position) {
        while (passes.element().last < number) {
            passes.remove();
        }
        Given oldest = passes.element();
        if (oldest.first == number && oldest.last == number) {
            oldest.finishUpTo(position);
        }
    }

    /** The application has dealt with all that the current pass has handed over below a position, and dropped none of it. */
    void settle(long position) {
        if (position == current.handedEnd) {
            settled = current;
        }
    }

    /**
     * The passes that a committed position can be from, or null if a later position has been committed already.
     *
     * @param reached where the current pass has got to
     */
    @Nullable
    Range find(long position, long reached) {
        current.reach(reached);
        List<Given> givers = all(pass -> pass.gave(position));
        List<Given> meant = givers.isEmpty() ? all(pass -> pass.low <= position && position <= pass.end) : givers;
        if (meant.isEmpty()
                ? position > current.end
                : meant.get(0).first < allSoughtIn && !haveReached(position, allSoughtIn)) {
            throw new IllegalArgumentException("cannot commit position " + position
                    + ", since the reader has only got to " + reached + ": to pass over messages, seek first");
        }
        return meant.isEmpty() ? null : new Range(meant.get(0).first, meant.get(meant.size() - 1).last);
    }

    private List<Given> all(Predicate<Given> fits) {
        return passes.stream().filter(fits).toList();
    }

    /**
     * The positions of a pass that the application may yet commit. Those are all up to the end of the last message that it was handed,
     * and beyond that only the ones that it was told.
     */
    private static final class Given {
        final long first;
        final long start;
        final TreeSet<Long> told = new TreeSet<>();

        /** Above {@code first} if it stands for several passes. */
        long last;

        long low;
        long handedEnd = NONE;
        long end;

        Given(long number, long start) {
            this.first = number;
            this.last = number;
            this.start = start;
            this.low = start;
            this.end = start;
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

        void finishUpTo(long position) {
            low = Math.max(low, position);
            told.headSet(low).clear();
        }

        boolean gave(long position) {
            return (low <= position && position <= handedEnd) || told.contains(position);
        }

        boolean isBlank() {
            return end == start && !gave(start);
        }

        void absorb(Given next) {
            last = next.last;
            handedEnd = Math.max(lastGiven(), next.lastGiven());
            told.clear();
            low = Math.min(low, next.low);
            end = Math.max(end, next.end);
        }

        private long lastGiven() {
            return Math.max(handedEnd, told.isEmpty() ? NONE : told.last());
        }
    }
}
