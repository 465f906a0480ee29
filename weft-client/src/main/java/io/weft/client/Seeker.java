package io.weft.client;

import io.weft.client.read.AcceptedLosses;
import io.weft.client.read.AssignedSlots;
import io.weft.client.read.Membership;
import io.weft.client.read.ReadFailure;
import io.weft.protocol.feed.Slots;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a reader's seeks. What one to a position means depends on whether the application was just given that position, by the
 * reader or by an exception. It belongs to the application's thread.
 */
final class Seeker {
    static final long NOWHERE = -1;

    private final Delivery delivery;
    private final ReaderSource supply;
    private final @Nullable Membership membership;
    private final AssignedSlots owned;
    private final AcceptedLosses accepted;
    private long soughtPosition = NOWHERE;

    /** What {@link Reader#position} has returned since the last poll. */
    private long toldPosition = NOWHERE;

    /** Where the log began, if the last poll threw because the next position had been deleted. */
    private long keptPosition = NOWHERE;

    /** Set if an abort has taken the reader back from that loss. */
    private @Nullable Loss lossAhead;

    /** Where the reader stood at a loss. The {@code untouched} slots had nothing to take back. */
    private record Loss(@Nullable ReadFailure failure, long[] floors, long reached, Slots untouched) {}

    private enum Kind {
        TO_EVERY_MESSAGE,
        TO_KEPT,
        PAST_LOSS
    }

    Seeker(Delivery delivery, ReaderSource supply, @Nullable Membership membership) {
        this.membership = membership;
        this.delivery = delivery;
        this.supply = supply;
        this.owned = delivery.owned();
        this.accepted = delivery.accepted();
    }

    /** Where the last seek went. That may be past the end of the log, until something beyond it has been read. */
    long sought() {
        return soughtPosition;
    }

    void onTold(long position) {
        toldPosition = position;
    }

    void onLost(long kept) {
        keptPosition = kept;
    }

    void forgetTold() {
        toldPosition = NOWHERE;
        keptPosition = NOWHERE;
        lossAhead = null;
    }

    boolean isToldPosition(long position) {
        return toldPosition != NOWHERE && position == toldPosition && position != keptPosition;
    }

    void repeatFrom(long told) {
        owned.repeatUncommitted(told);
        supply.subscribe(told, true);
    }

    /** Goes back to the last commit, with the losses that the group passes over there. One that was just told can still be accepted. */
    void rewind(String group) {
        long reached = delivery.cursor().position();
        toldPosition = NOWHERE;
        if (keptPosition != NOWHERE && lossAhead == null) {
            lossAhead = new Loss(
                    delivery.inbox().failure(),
                    owned.copyFloors(),
                    reached,
                    owned.slots().without(owned.uncommitted()));
        }
        supply.stop(reached);
        Slots wereSought = owned.rewind(reached);
        if (!wereSought.isEmpty()) {
            accepted.acceptAsGroup(wereSought, group, owned.copyFloors());
        }
        if (!owned.slots().isEmpty()) {
            supply.subscribe(owned.lowest(), owned.lowest() <= soughtPosition);
        }
    }

    void seek(long position) {
        if (position == keptPosition && lossAhead != null) {
            acceptAfterRewind(lossAhead, position);
            return;
        }
        move(owned.slots(), position, position == keptPosition ? Kind.PAST_LOSS : Kind.TO_EVERY_MESSAGE);
        owned.tell(position);
    }

    /** It passes no aborted message. If those are lost too, that is told anew. */
    private void acceptAfterRewind(Loss loss, long kept) {
        forgetTold();
        long reached = delivery.cursor().position();
        supply.stop(reached);
        accepted.acceptTold(owned.slots(), slot -> Math.max(loss.floors[slot], loss.reached), loss.failure);
        soughtPosition = kept;
        owned.resume(loss.untouched, kept, reached);
        supply.subscribe(owned.lowest(), true);
    }

    void seek(Slots slots, long position) {
        move(slots, position, Kind.TO_EVERY_MESSAGE);
    }

    void seekToKept(long position) {
        move(owned.slots(), position, Kind.TO_KEPT);
    }

    private void move(Slots moved, long position, Kind kind) {
        Bounds.checkPosition(position);
        forgetTold();
        if (moved.isEmpty()) {
            return;
        }
        ReadFailure told = delivery.inbox().failure();
        long reached = delivery.cursor().position();
        supply.stop(reached);
        switch (kind) {
            case TO_KEPT -> accepted.acceptGone(moved, position);
            case PAST_LOSS -> accepted.acceptTold(moved, slot -> owned.positionOf(slot, reached), told);
            case TO_EVERY_MESSAGE -> {
                accepted.acceptNothing(moved);
                delivery.floors().refresh(delivery.inbox());
            }
        }
        soughtPosition = moved.equals(owned.slots()) ? position : Math.max(soughtPosition, position);
        if (kind == Kind.PAST_LOSS) {
            owned.resume(moved, position, reached);
        } else {
            owned.seek(moved, position, reached);
            if (membership != null) {
                membership.doubtSkipsFrom(position, owned.skipped());
            }
        }
        supply.subscribe(owned.lowest(), true);
    }
}
