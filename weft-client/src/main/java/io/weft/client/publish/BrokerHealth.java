package io.weft.client.publish;

import io.weft.protocol.net.Backoff;
import java.util.function.BiConsumer;

/**
 * What one loop makes of one broker: its delay, and its state. It has no clock, timer or connection of its own.
 *
 * <pre>
 * HEALTHY       -> SLOW     its delay stays over twice {@link Latency#queuedNs} while another broker is prompt
 * HEALTHY, SLOW -> STUCK    it owes outcomes while much newer batches get theirs, or its shard lacks one of its batches
 * STUCK         -> SLOW     it brings an outcome during a quarantine
 * SLOW, STUCK   -> HEALTHY  none of that holds, and its quarantine is over
 * any           -> DOWN     its connection breaks, or it is silent
 * DOWN          -> any      it is heard again
 * </pre>
 *
 * <p>Slowness and a missing batch start a quarantine, which doubles if they come back soon after it.
 */
final class BrokerHealth {
    private static final long MS = 1_000_000L;
    private static final long STUCK_NS = 60 * MS;
    private static final double LASTING_NS = 200 * MS;
    private static final double FADING_NS = 4_000 * MS;
    private static final long NEVER = Long.MAX_VALUE;

    /** From the best choice to the worst. */
    enum State {
        HEALTHY,
        SLOW,
        STUCK,
        DOWN
    }

    private final Latency latency;
    private final BiConsumer<State, State> onChange;
    private final Backoff quarantine = new Backoff(500 * MS, 16_000 * MS);
    private State state = State.HEALTHY;
    private long pathNs;
    private long pathSampledNs = Long.MIN_VALUE;
    private long laneNs;
    private long provenNs;
    /** The mean delay of its outcomes over the last {@link #LASTING_NS}, or over the last eight if they are rare. */
    private double lastingNs;

    private long lastingAtNs;
    private long pingedNs = NEVER;
    private long slowSinceNs = NEVER;
    private long quarantinedUntilNs = Long.MIN_VALUE;
    private long forgivenNs = Long.MIN_VALUE;
    private int owed;
    /** When it last brought an outcome, or began to owe one. */
    private long progressNs;

    private boolean missedBatch;
    private boolean down;

    BrokerHealth(Latency latency, BiConsumer<State, State> onChange) {
        this.latency = latency;
        this.onChange = onChange;
    }

    /** How long a batch sent now would take to be stored. An unanswered ping shows that the way has got longer. */
    long delayNs(long nowNs) {
        return laneNs + (pingedNs == NEVER ? pathNs : Math.max(pathNs, nowNs - pingedNs));
    }

    /** Its delay when it last brought an outcome. A queue that moves earns patience, and one that only grows does not. */
    long provenDelayNs() {
        return provenNs;
    }

    /**
     * The part of its batches that its delay leaves it, up to 1. All clients see a delay at once and late, so they follow it
     * gently, or they would swing from broker to broker together. They follow a delay that lasts steeply.
     */
    double share(long nowNs) {
        long lateNs = latency.lateNs();
        long delayNs = delayNs(nowNs);
        double share = delayNs > lateNs ? (double) lateNs / delayNs : 1;
        return lastingNs > lateNs ? share * fourthPower(Math.min(1, lateNs / lastingNs(nowNs))) : share;
    }

    /** Falls steeply with the answers that it owes. A loop knows those at once, so they even out queues with no swinging. */
    double idleness() {
        return fourthPower(1.0 / (1 + owed));
    }

    State state(long nowNs) {
        if (delayNs(nowNs) <= 2 * latency.queuedNs()) {
            slowSinceNs = NEVER;
        } else if (slowSinceNs == NEVER) {
            slowSinceNs = nowNs;
        } else if (latency.promptNs() > slowSinceNs + latency.queuedNs()) {
            startQuarantine(nowNs);
        }
        boolean quarantined = nowNs < quarantinedUntilNs;
        missedBatch &= quarantined;
        boolean overtaken = owed > 0 && latency.promptNs() > progressNs + STUCK_NS + 4 * latency.usualRoundTripNs();
        State next =
                down ? State.DOWN : overtaken || missedBatch ? State.STUCK : quarantined ? State.SLOW : State.HEALTHY;
        if (next != state) {
            onChange.accept(state, next);
            state = next;
        }
        return state;
    }

    /** Whether its lane says that it is far behind. That needs no other broker to compare with. */
    boolean isBehind() {
        return laneNs > 2 * latency.queuedNs();
    }

    boolean isSuspect(long nowNs) {
        return state(nowNs) != State.HEALTHY || isBehind();
    }

    void onSent(long nowNs) {
        progressNs = owed++ == 0 ? nowNs : progressNs;
    }

    /** A batch that was sent to it is answered, held or taken elsewhere. */
    void onSettled() {
        owed--;
    }

    void onPing(long nowNs) {
        pingedNs = Math.min(pingedNs, nowNs);
    }

    /** Any frame has come, with the delay that the lane reports. */
    void onHeard(long laneDelayNs) {
        laneNs = laneDelayNs;
        pingedNs = NEVER;
        down = false;
    }

    /** The way there and back took this long. Samples that overlap in time are averaged. */
    void onPath(long sampleNs, long nowNs) {
        pathNs += (sampleNs - pathNs) / (pathSampledNs < nowNs - Math.max(pathNs, sampleNs) ? 2 : 4);
        pathSampledNs = nowNs;
    }

    /** It has passed on a shard's answer about a payload. */
    void onOutcome(long nowNs) {
        progressNs = nowNs;
        provenNs = delayNs(nowNs);
        if (nowNs != lastingAtNs) {
            double meanNs = lastingNs(nowNs);
            lastingNs = meanNs + (provenNs - meanNs) * Math.min(1.0 / 8, Math.abs(nowNs - lastingAtNs) / LASTING_NS);
            lastingAtNs = nowNs;
        }
        missedBatch = false;
    }

    /** It shows no delay, and yet a batch that it was sent long ago has not reached its shard. */
    void onMissedBatch(long nowNs) {
        startQuarantine(nowNs);
        missedBatch = true;
    }

    void onDown() {
        down = true;
        pingedNs = NEVER;
    }

    /** It fades, since a broker that gets no batches cannot show that it has recovered. */
    private double lastingNs(long nowNs) {
        return lastingNs / (1 + Math.abs(nowNs - lastingAtNs) / FADING_NS);
    }

    private static double fourthPower(double x) {
        return x * x * x * x;
    }

    private void startQuarantine(long nowNs) {
        if (nowNs >= quarantinedUntilNs) {
            if (nowNs >= forgivenNs) {
                quarantine.reset();
            }
            long lengthNs = quarantine.nextNs();
            quarantinedUntilNs = nowNs + lengthNs;
            forgivenNs = quarantinedUntilNs + lengthNs;
        }
    }
}
