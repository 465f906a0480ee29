package io.weft.client.publish;

import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.DelayEstimator;
import io.weft.protocol.net.PeerGroup;
import org.jspecify.annotations.Nullable;

/**
 * What is usual on one loop, and the waits that follow from it. A broker's <em>delay</em> is the way there and back plus the
 * time that its lane takes to store a batch. A <em>round trip</em> takes in the ordering too.
 */
final class Latency {
    private static final long MS = 1_000_000L;

    private static final long LEAST_SILENCE_NS = 20 * MS;
    private static final long MOST_SILENCE_NS = 150 * MS;
    private static final long MOST_CONGESTION_NS = 15_000 * MS;
    private static final int MOST_FALSE_ALARMS = 4;
    private static final long FALSE_ALARM_MEMORY_NS = 2_000 * MS;

    final PeerGroup brokers = new PeerGroup(500 * MS, 16_000 * MS);

    /** Follows the quicker samples, so that one slow broker does not set the standard that it is judged by. */
    private long usualDelayNs = 10 * MS;

    private long usualRoundTripNs = 10 * MS;
    /** Follows the slower samples. */
    private long busyRoundTripNs = 10 * MS;

    private long promptNs = Long.MIN_VALUE;
    private long falseAlarmsUntilNs = Long.MIN_VALUE;

    /** The latest times on the way to two different brokers, and whose the later one is. */
    private long latestPathNs;

    private long otherPathNs;
    private long congestionNs;
    private @Nullable BrokerHealth latestTo;

    /** The way to a broker and back took this long. */
    void onPath(BrokerHealth to, long pathNs) {
        otherPathNs = to.equals(latestTo) ? Math.min(otherPathNs, 2 * pathNs) : latestPathNs;
        latestPathNs = pathNs;
        latestTo = to;
        long bothNs = Math.min(latestPathNs, otherPathNs);
        congestionNs = bothNs < MOST_SILENCE_NS
                ? 0
                : Math.min(Math.max(4 * bothNs, congestionNs - congestionNs / 8), MOST_CONGESTION_NS);
    }

    /**
     * How long anything may take to cross, if the way to every broker is slow, and otherwise 0. That is a queue on a link that
     * this client shares with others, so no broker is to blame, and pings and copies would lengthen it.
     */
    long congestionNs() {
        return congestionNs;
    }

    void onOutcome(long roundTripNs, long delayNs, long nowNs) {
        usualDelayNs = followQuicker(usualDelayNs, delayNs);
        usualRoundTripNs = followQuicker(usualRoundTripNs, roundTripNs);
        busyRoundTripNs += (roundTripNs - busyRoundTripNs) / (roundTripNs > busyRoundTripNs ? 16 : 64);
        promptNs = delayNs > lateNs() ? promptNs : Math.max(promptNs, nowNs - roundTripNs);
    }

    /** A broker that was left for its silence has spoken. Each such alarm doubles the patience with all, for a while. */
    void onFalseAlarm(BrokerHealth of, long silenceNs, long nowNs) {
        if (silenceNs >= MOST_SILENCE_NS) {
            onPath(of, silenceNs);
        }
        falseAlarmsUntilNs = Math.min(
                Math.max(falseAlarmsUntilNs, nowNs) + FALSE_ALARM_MEMORY_NS,
                nowNs + MOST_FALSE_ALARMS * FALSE_ALARM_MEMORY_NS);
    }

    long usualRoundTripNs() {
        return usualRoundTripNs;
    }

    long busyRoundTripNs() {
        return busyRoundTripNs;
    }

    /** When the newest batch was sent that some broker stored in the usual time. */
    long promptNs() {
        return promptNs;
    }

    /** A broker with more delay than this gets less than its share. */
    long lateNs() {
        return usualDelayNs + DelayEstimator.MARGIN_NS;
    }

    /** A broker with more delay than this is overloaded, so its batches may go far. */
    long queuedNs() {
        return 2 * lateNs();
    }

    /** How far apart a publisher with batches on their way sends unfilled ones. */
    long paceNs() {
        return Math.min(usualRoundTripNs / 8, DelayEstimator.MARGIN_NS);
    }

    /** How long a broker that owes outcomes may be quiet before it is pinged. Sooner, most batches of a quiet loop would cost a ping. */
    long firstPingNs() {
        return Math.max(pingNs(), Math.min(2 * usualRoundTripNs, leastSilenceNs()));
    }

    /** How long the answer to a ping may take. */
    long pingNs() {
        return Math.max(leastSilenceNs(), congestionNs()) / 3;
    }

    /** How long a publisher waits for a call before it asks a second broker. */
    long callNs() {
        return leastSilenceNs() / 3;
    }

    /** How long it may say nothing, not even to a ping. */
    long silenceNs(long nowNs) {
        long leftNs = Math.max(falseAlarmsUntilNs, nowNs) - nowNs;
        int alarms = (int) ((leftNs + FALSE_ALARM_MEMORY_NS - 1) / FALSE_ALARM_MEMORY_NS);
        return Math.max(congestionNs(), Backoff.pauseNs(leastSilenceNs(), 2 * MOST_SILENCE_NS, alarms));
    }

    private long leastSilenceNs() {
        return Math.min(LEAST_SILENCE_NS + 2 * usualDelayNs, MOST_SILENCE_NS);
    }

    private static long followQuicker(long usualNs, long sampleNs) {
        return usualNs + (sampleNs - usualNs) / (sampleNs > usualNs ? 128 : 16);
    }
}
