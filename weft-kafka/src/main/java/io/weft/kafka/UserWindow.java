package io.weft.kafka;

import io.weft.protocol.memory.Pace;

/**
 * How much several users together may have under way on a lane, as a time at the lane's rate. It is a few of the quickest answers, which
 * keeps the cluster busy and its queue short. A queue that stands would pass for distance, so as in BBR it is drained to tell them apart.
 */
final class UserWindow {
    private static final long LEAST_ANSWER_NS = Pace.TICK_NS / 32;
    private static final int ANSWERS = 4;
    private static final int WINDOWS_IN_ROUND = 64;

    private long quickestNs = LEAST_ANSWER_NS;
    private long quickestOfRoundNs = Long.MAX_VALUE;
    private long roundEndNs = Long.MIN_VALUE;
    private boolean draining;

    long usualNs() {
        return ANSWERS * quickestNs;
    }

    long currentNs() {
        return draining ? quickestNs / 2 : usualNs();
    }

    void onAnswer(long tookNs, long nowNs) {
        quickestOfRoundNs = Math.min(quickestOfRoundNs, Math.max(LEAST_ANSWER_NS, tookNs));
        quickestNs = Math.min(quickestNs, quickestOfRoundNs);
        if (nowNs >= roundEndNs) {
            quickestNs = draining ? quickestOfRoundNs : quickestNs;
            draining = quickestOfRoundNs > ANSWERS / 2 * quickestNs;
            roundEndNs = nowNs + (draining ? quickestOfRoundNs + usualNs() : WINDOWS_IN_ROUND * usualNs());
            quickestOfRoundNs = Long.MAX_VALUE;
        }
    }
}
