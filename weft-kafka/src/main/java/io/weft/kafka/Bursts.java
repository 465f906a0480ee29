package io.weft.kafka;

/**
 * Which of one connection's produce requests may be read before its user's quota has paid for them.
 *
 * <p>A producer that floods sends its oldest batches, which expire while they lie unread, and would be stored after it has reported
 * them as failed. So a connection's turn is for all that its client can have sent before it hears of a pause, and the answers tell it
 * to pause until that is paid for. It gets a turn by waiting in its user's line, or by sitting out such a pause.
 */
final class Bursts {
    /** The most requests that an idempotent producer has under way, and the default for others. */
    private static final int REQUESTS = 5;

    /** A pause is reckoned at a rate that may fall, so the turn after it can come before the last is paid for. */
    private static final int MOST_UNPAID = 2 * REQUESTS;

    private static final long NEVER = Long.MAX_VALUE;

    private int left;
    private int underWay;
    private int unpaid;
    private long pausedUntilNs = NEVER;
    private long heldSinceNs = NEVER;

    /** {@code isAmple} says whether the user is well within its quota. */
    void onRequest(long nowNs, boolean isAmple) {
        left = nowNs >= pausedUntilNs ? REQUESTS : underWay > 0 ? left : 0;
        underWay++;
        pausedUntilNs = NEVER;
        heldSinceNs = isAmple ? NEVER : Math.min(heldSinceNs, nowNs);
    }

    /** A request has been answered or dropped. A turn ends with its last. */
    void onEnded() {
        underWay--;
    }

    /** A request has waited, and has been paid for. */
    void onTurn() {
        left = REQUESTS - 1;
    }

    boolean mayBorrow() {
        return left > 0 && unpaid < MOST_UNPAID;
    }

    void borrow() {
        left--;
        unpaid++;
    }

    void onPaid() {
        unpaid--;
    }

    /**
     * The pause for an answer, if the user's backlog takes so long at the node's present share. That share rises soon after a user
     * has begun to need it, so no pause is longer than the connection has been short of quota.
     */
    int pauseMs(long nowNs, long backlogNs) {
        long pauseMs = heldSinceNs == NEVER ? 0 : Math.min(backlogNs, nowNs - heldSinceNs) / 1_000_000;
        if (pauseMs > 0) {
            pausedUntilNs = nowNs + pauseMs * 1_000_000;
        }
        return (int) Math.min(Integer.MAX_VALUE, pauseMs);
    }
}
