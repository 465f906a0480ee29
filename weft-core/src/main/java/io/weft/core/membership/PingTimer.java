package io.weft.core.membership;

/** Times the pings to one member, one at a time. Pongs carry no number, but come in order. */
final class PingTimer {
    private int unanswered;

    /** How many pongs are due up to that of the timed ping, or 0 if none is timed. */
    private int due;

    private long sentNs;
    private long leastNs = Long.MAX_VALUE;
    private long delayNs;

    /** By how much the last round trip exceeded the shortest. Distance is thus no delay. */
    long delayNs() {
        return delayNs;
    }

    void onNewConnection() {
        unanswered = 0;
        due = 0;
    }

    void onPing(long nowNs) {
        unanswered++;
        if (due == 0) {
            due = unanswered;
            sentNs = nowNs;
        }
    }

    void onPong(long nowNs) {
        unanswered = Math.max(0, unanswered - 1);
        if (due > 0 && --due == 0) {
            leastNs = Math.min(leastNs, nowNs - sentNs);
            delayNs = nowNs - sentNs - leastNs;
        }
    }
}
