package io.weft.client.publish;

import io.weft.protocol.publish.BrokerOutcomes;

/** What a link knows of a frame that its broker says is arriving slowly. */
final class Upload {
    /** Long enough for a batch that has just arrived to reach its shard. */
    private static final long KEPT_NS = 200_000_000L;

    private boolean arriving;
    private long sinceNs;
    private long patienceNs;
    private long untilNs = Long.MIN_VALUE;
    private long pingedNs = DeadlineTimer.NEVER;

    /** A ping follows a large batch, so that the broker speaks as soon as that has arrived. */
    void onPinged(long nowNs) {
        pingedNs = nowNs;
    }

    /** When that ping was sent, if this frame answers it, or else never. Credit that is due at the same moment takes the pong's place. */
    long takeAnsweredPing(int residenceUs) {
        boolean answers = residenceUs == BrokerOutcomes.PONG || residenceUs == BrokerOutcomes.UNTIMED;
        if (!arriving || !answers) {
            return DeadlineTimer.NEVER;
        }
        long answeredNs = pingedNs;
        pingedNs = DeadlineTimer.NEVER;
        return answeredNs;
    }

    /** Any frame has come from the broker. */
    void onHeard(boolean saysArriving, long nowNs) {
        sinceNs = arriving && saysArriving && isUnderWay(nowNs) ? sinceNs : nowNs;
        arriving = saysArriving;
        patienceNs = Math.min(nowNs - sinceNs, BrokerOutcomes.ARRIVING_GAP_NS);
        if (arriving) {
            untilNs = nowNs + Math.max(KEPT_NS, patienceNs);
        }
    }

    boolean isUnderWay(long nowNs) {
        return nowNs < untilNs;
    }

    /** How long the broker may be silent. Leaving it would waste as much time as the frame has taken so far. */
    long patienceNs(long nowNs) {
        return Math.max(patienceNs, isUnderWay(nowNs) ? KEPT_NS : 0);
    }

    /** How long the broker may be quiet before a ping is of use, which would only wait behind the frame. */
    long firstPingNs(long nowNs) {
        return isUnderWay(nowNs) ? (BrokerOutcomes.ARRIVING_AGAIN_NS + KEPT_NS) / 2 : 0;
    }
}
