package io.weft.client.read;

import io.weft.protocol.feed.Slots;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A member that gains slots goes back to where they were left, so it can pass one position several times, each time with
 * other slots. An application that is behind with its work may then commit a position from an earlier pass, which says
 * nothing of the slots gained since. This keeps the passes that a commit can still mean.
 *
 * <p>Positions are committed in the order in which they were passed. So taking the earliest pass that fits never claims
 * more than the application meant.
 */
final class Passes {
    private static final int MAX_ENDED = 64;

    /**
     * A pass that has ended.
     *
     * @param floors where each of its slots began
     * @param low the lowest position that a commit can still mean by it
     */
    record Pass(long number, Slots slots, long[] floors, long low, long end) {}

    private final ArrayDeque<Pass> ended = new ArrayDeque<>();
    private long number;
    private long start;
    private long low;

    long current() {
        return number;
    }

    /** Ends the current pass at a position. */
    void end(Slots slots, long[] floors, long position) {
        if (position > start) {
            ended.add(new Pass(number, slots, floors.clone(), low, position));
        }
        if (ended.size() > MAX_ENDED) {
            // Two as one, which stands only for the slots that have been held since the first.
            Pass first = ended.remove();
            Pass second = ended.remove();
            long least = Math.min(first.low, second.low);
            ended.addFirst(new Pass(first.number, Slots.NONE, first.floors, least, Math.max(first.end, second.end)));
        }
        number++;
    }

    void begin(long position) {
        start = position;
        low = position;
    }

    /** Everything up to a position of the current pass is done with. */
    void forgetUpTo(long position) {
        ended.clear();
        low = position;
    }

    /**
     * The pass that a committed position is from, or null for the current one, which has got to {@code reached}. What came
     * before that position is forgotten.
     */
    @Nullable
    Pass find(long position, long reached) {
        Pass meant = ended.stream()
                .filter(pass -> pass.low <= position && position <= pass.end)
                .findFirst()
                .orElse(null);
        if (meant != null) {
            ended.removeIf(pass -> pass.number <= meant.number);
            ended.addFirst(new Pass(meant.number, meant.slots, meant.floors, position, meant.end));
        } else if (position > reached) {
            throw new IllegalArgumentException("cannot commit position " + position
                    + ", since the reader has only got to " + reached + ": to pass over messages, seek first");
        } else if (position >= low) {
            forgetUpTo(position);
        }
        return meant;
    }
}
