package io.weft.core.lag;

/**
 * The messages after a reader's position: those that are kept, and those that are deleted. A count that is not exact is an upper bound.
 *
 * @param lossIsCertain whether at least one is deleted, which can be known without their count
 */
record Backlog(long unread, boolean unreadIsExact, long lost, boolean lostIsExact, boolean lossIsCertain) {
    static final Backlog NONE = new Backlog(0, true, 0, true);

    Backlog(long unread, boolean unreadIsExact, long lost, boolean lostIsExact) {
        this(unread, unreadIsExact, lost, lostIsExact, lostIsExact && lost > 0);
    }

    Backlog plus(Backlog other) {
        return new Backlog(
                unread + other.unread,
                unreadIsExact && other.unreadIsExact,
                lost + other.lost,
                lostIsExact && other.lostIsExact,
                lossIsCertain || other.lossIsCertain);
    }

    /** For one whose lost messages may in part still be there. */
    Backlog withDoubtfulLoss() {
        return lost == 0 ? this : new Backlog(unread + lost, false, lost, false);
    }

    /** For one that may count messages that are not the reader's. */
    Backlog asBound() {
        return new Backlog(unread, unread == 0, lost, lost == 0);
    }
}
