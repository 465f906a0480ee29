package io.weft.core.consensus;

/**
 * The operator's word that a cold start may go on without some voters' logs. It spreads with surveys and their answers,
 * and ends after a few seconds or once there is a leader, so that it cannot be applied to a later outage.
 */
final class Consent {
    private static final int TICKS = 40 * RaftContext.TIMEOUT_TICKS;

    private final RaftContext context;
    private long untilNs;

    Consent(RaftContext context) {
        this.context = context;
        end();
    }

    void give() {
        untilNs = context.loop().nowNs() + TICKS * context.tickNs();
    }

    /** Takes over what is left of it on another node. Passing it back and forth does not prolong it. */
    void adopt(long leftNs) {
        if (leftNs() == 0 && leftNs > 0) {
            untilNs = context.loop().nowNs() + leftNs / 2;
        }
    }

    void end() {
        untilNs = context.loop().nowNs();
    }

    long leftNs() {
        return Math.max(0, untilNs - context.loop().nowNs());
    }
}
