package io.weft.core.consensus;

import static io.weft.core.consensus.RaftContext.TIMEOUT_TICKS;

import io.weft.core.context.PauseDetector;
import io.weft.protocol.net.Loop;
import org.jspecify.annotations.Nullable;

/**
 * How many silent ticks a follower allows its leader: half of the election timeout while leaders are punctual, and up to
 * all of it for a while after one was late. A leader that speaks again just after it was replaced counts as late too.
 * A new leader gets all of it, since its first turns load code that its node has never run, as those of the next would.
 *
 * <p>When leaders follow each other and none has been punctual for long, replacing them is not helping: it is the work of leading that makes a voter
 * late, and each change adds to that work. So from the third on, each doubles that time. This ends when a leader has been punctual for long.
 * While the leader stays but is late, one doubling is taken back now and then, since another voter may do better by now.
 * A leader that was never late until it fell silent has failed, and replacing it has helped, unless that was as it began its work.
 */
final class ElectionTimeout {
    private static final int LEAST_TICKS = TIMEOUT_TICKS / 2;
    private static final int MEMORY_TICKS = 40 * TIMEOUT_TICKS;

    private static final int LASTING_TICKS = 20 * TIMEOUT_TICKS;
    private static final int SETTLING_TICKS = 3 * LASTING_TICKS;
    private static final int RETRY_TICKS = 8 * SETTLING_TICKS;
    private static final int BEGINNING_TICKS = 2 * TIMEOUT_TICKS;
    private static final int MOST_DOUBLINGS = 4;

    private final PauseDetector pauses;
    private final Source present = new Source();
    private final Source previous = new Source();
    private long ticks;
    private int allowedTicks = LEAST_TICKS;
    private long forgetAtTick;
    private long electedAtTick;
    private @Nullable Identity elected;
    private boolean wasLate;
    private boolean hasBegun;
    private int quickLeaders;
    private long punctualSinceTick;
    private long retryAtTick;

    private static final class Source {
        @Nullable
        Identity leader;

        long heardAtTick;
    }

    ElectionTimeout(Loop loop, long tickNs) {
        this.pauses = new PauseDetector(loop, tickNs, TIMEOUT_TICKS);
    }

    /** Ticks begin, or begin again. */
    void start() {
        pauses.start();
    }

    int allowedTicks() {
        boolean isNew = ticks - electedAtTick < TIMEOUT_TICKS;
        return Math.max(isNew ? TIMEOUT_TICKS : allowedTicks, starvedTicks());
    }

    /** How much longer than usual any peer may take, for want of processors. It is 0 where all run when they should. */
    int starvedTicks() {
        return Math.max(pauses.allowedTicks(), churnTicks());
    }

    int churnTicks() {
        return isChurning() ? TIMEOUT_TICKS << (quickLeaders - 1) : 0;
    }

    private boolean isChurning() {
        return quickLeaders > 1;
    }

    void tick(boolean leads) {
        if (++ticks == forgetAtTick) {
            allowedTicks = LEAST_TICKS;
        }
        long ownGap = pauses.tick();
        if (leads) {
            onLeadersGap(ownGap);
            outlast(ownGap);
        }
        if (hasLasted()) {
            quickLeaders = 0;
        } else if (ticks == retryAtTick && quickLeaders > 0) {
            quickLeaders--;
            retryAtTick += RETRY_TICKS;
        }
    }

    private void onLeadersGap(long gapTicks) {
        wasLate |= 2 * gapTicks > LEAST_TICKS;
        hasBegun |= ticks - gapTicks - electedAtTick >= BEGINNING_TICKS;
        if (gapTicks >= LEAST_TICKS) {
            punctualSinceTick = ticks;
        }
    }

    /** While the lead churns, a stall that a leader came back from shows the patience that is needed, with no more changes to find it. */
    private void outlast(long gapTicks) {
        while (isChurning()
                && gapTicks <= TIMEOUT_TICKS << MOST_DOUBLINGS
                && gapTicks > TIMEOUT_TICKS << (quickLeaders - 1)) {
            quickLeaders++;
        }
    }

    private boolean hasLasted() {
        return ticks - punctualSinceTick >= (isChurning() ? SETTLING_TICKS : LASTING_TICKS);
    }

    /** A leader that is elected again was not late while it did not lead. */
    void onElected(Identity leader) {
        if (!hasLasted() && elected != null && !elected.equals(leader)) {
            quickLeaders =
                    wasLate || !hasBegun ? Math.min(quickLeaders, MOST_DOUBLINGS) + 1 : Math.max(0, quickLeaders - 1);
        }
        elected = leader;
        electedAtTick = ticks;
        wasLate = false;
        hasBegun = false;
        punctualSinceTick = ticks;
        retryAtTick = ticks + RETRY_TICKS;
        if (leader.equals(present.leader)) {
            present.heardAtTick = ticks;
        }
    }

    /** Replacing a leader whose process has ended is never in vain. */
    void onLeaderEnded() {
        elected = null;
    }

    /** Hand-overs have their own limits, and must not keep the next slow leader in place. */
    void onHandOver() {
        elected = null;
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
            if (source == present && leads) {
                onLeadersGap(gap);
            }
            outlast(gap);
            // A much longer gap is an outage, which no patience would have covered.
            if (2 * gap > LEAST_TICKS && gap <= 4 * TIMEOUT_TICKS) {
                allowedTicks = (int) Math.min(TIMEOUT_TICKS, Math.max(allowedTicks, 2 * gap));
                forgetAtTick = ticks + MEMORY_TICKS;
            }
        }
    }
}
