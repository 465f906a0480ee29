package io.weft.core.consensus;

import static io.weft.core.consensus.RaftContext.TIMEOUT_TICKS;

import org.jspecify.annotations.Nullable;

/**
 * How many silent ticks a follower allows its leader: half of the election timeout while leaders are punctual, and up to
 * all of it for a while after one was late. A leader that speaks again just after it was replaced counts as late too.
 *
 * <p>When leaders follow each other in quick succession, replacing them is not helping, and may be what overloads the voters. So
 * from the fourth on, each doubles that time, until one has lasted.
 */
final class ElectionTimeout {
    private static final int LEAST_TICKS = TIMEOUT_TICKS / 2;
    private static final int MEMORY_TICKS = 40 * TIMEOUT_TICKS;

    private static final int LASTING_TICKS = 20 * TIMEOUT_TICKS;
    private static final int MOST_DOUBLINGS = 3;

    private final Source present = new Source();
    private final Source previous = new Source();
    private long ticks;
    private int allowedTicks = LEAST_TICKS;
    private long forgetAtTick;
    private int quickLeaders;
    private long electedAtTick = -LASTING_TICKS;

    private static final class Source {
        @Nullable
        Identity leader;

        long heardAtTick;
    }

    int allowedTicks() {
        return allowedTicks << Math.min(MOST_DOUBLINGS, Math.max(0, quickLeaders - 2));
    }

    void tick() {
        if (++ticks == forgetAtTick) {
            allowedTicks = LEAST_TICKS;
        }
        if (ticks - electedAtTick >= LASTING_TICKS) {
            quickLeaders = 0;
        }
    }

    /** A leader that is elected again was not late while it did not lead. */
    void onElected(Identity leader) {
        quickLeaders += ticks - electedAtTick < LASTING_TICKS ? 1 : 0;
        electedAtTick = ticks;
        if (leader.equals(present.leader)) {
            present.heardAtTick = ticks;
        }
    }

    /** Notes a beat or an append, of the current term or an earlier one. */
    void onHeard(Identity from, boolean leads) {
        if (leads && !from.equals(present.leader)) {
            previous.leader = present.leader;
            previous.heardAtTick = present.heardAtTick;
            present.leader = from;
            present.heardAtTick = ticks;
        }
        Source source = from.equals(present.leader) ? present : previous;
        if (from.equals(source.leader)) {
            long gap = ticks - source.heardAtTick;
            source.heardAtTick = ticks;
            // A much longer gap is an outage, which no patience would have covered.
            if (2 * gap > LEAST_TICKS && gap <= 4 * TIMEOUT_TICKS) {
                allowedTicks = (int) Math.min(TIMEOUT_TICKS, Math.max(allowedTicks, 2 * gap));
                forgetAtTick = ticks + MEMORY_TICKS;
            }
        }
    }
}
