package io.weft.client;

import io.weft.client.read.AcceptedLosses;
import io.weft.client.read.AssignedSlots;
import io.weft.client.read.ReadFailure;
import io.weft.protocol.feed.Slots;

/**
 * Carries out a reader's seeks. What one to a position means depends on whether the application was just given that position, by the
 * reader or by an exception. It belongs to the application's thread.
 */
final class Seeker {
    static final long NOWHERE = -1;

    private final Delivery delivery;
    private final ReaderSource supply;
    private final AssignedSlots owned;
    private final AcceptedLosses accepted;
    private long soughtPosition = NOWHERE;

    /** What {@link Reader#position} has returned since the last poll. */
    private long toldPosition = NOWHERE;

    /** Where the log began, if the last poll threw because the next position had been deleted. */
    private long keptPosition = NOWHERE;

    private enum Kind {
        TO_EVERY_MESSAGE,
        TO_KEPT,
        PAST_LOSS
    }

    Seeker(Delivery delivery, ReaderSource supply) {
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
    }

    /** Where the last poll has said that reading can go on after a loss, or {@link #NOWHERE}. */
    long kept() {
        return keptPosition;
    }

    boolean isToldPosition(long position) {
        return toldPosition != NOWHERE && position == toldPosition && position != keptPosition;
    }

    void repeatFrom(long told) {
        owned.repeatUncommitted(told);
        supply.subscribe(told, true);
    }

    /** Goes back to where the slots were done before a transaction. */
    void rewind(long[] done) {
        forgetTold();
        long reached = delivery.cursor().position();
        supply.stop(reached);
        owned.rewind(done, reached);
        if (!owned.slots().isEmpty()) {
            supply.subscribe(owned.lowest(), owned.lowest() <= soughtPosition);
        }
    }

    void seek(long position) {
        move(owned.slots(), position, position == keptPosition ? Kind.PAST_LOSS : Kind.TO_EVERY_MESSAGE);
        owned.tell(position);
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
            owned.resume(position, reached);
        } else {
            owned.seek(moved, position, reached);
        }
        supply.subscribe(owned.lowest(), true);
    }
}
