package io.weft.client.publish;

import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.net.PeerHealth.State;
import io.weft.protocol.time.Times;
import java.util.function.BiConsumer;

/**
 * What one loop knows of one broker, and what that means for its {@link PeerHealth}. It has no clock, timer or connection of its own.
 *
 * <pre>
 * AVOIDED  its delay has stayed over twice {@link Latency#queuedNs} while another broker was prompt, or it has missed a batch
 * LATE     it owes outcomes while much newer batches get theirs, or has brought none since it missed a batch
 * DOWN     its connection has broken, or it is silent
 * </pre>
 */
final class BrokerHealth {
    private static final long MS = 1_000_000L;
    private static final long STUCK_NS = 60 * MS;
    private static final long NEVER = Long.MAX_VALUE;
    /** Only a delay that has long been well above the others' brings a weight so low. */
    private static final double LAGGING_WEIGHT = 1.0 / 8;

    private final Latency latency;
    private final PeerHealth health;

    private long pathNs;
    private long pathSampledNs = Long.MIN_VALUE;
    private long laneNs;
    private long provenNs;
    private long pingedNs = NEVER;
    private long slowSinceNs = NEVER;
    private long lagsUntilNs = Long.MIN_VALUE;
    private int owed;
    /** When it last brought an outcome, or began to owe one. */
    private long progressNs;

    private boolean missedBatch;

    BrokerHealth(Latency latency, BiConsumer<State, State> onChange) {
        this.latency = latency;
        this.health = new PeerHealth(latency.brokers, onChange);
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
     * gently, or they would swing from broker to broker together. A delay that lasts lowers its weight.
     */
    double share(long nowNs) {
        long lateNs = latency.lateNs();
        long delayNs = delayNs(nowNs);
        return delayNs > lateNs ? (double) lateNs / delayNs : 1;
    }

    /** Its weight, falling steeply with the answers that it owes for that weight. A loop knows those at once, so they even out queues with no swinging. */
    double idleness() {
        return health.weight() * fourthPower(1 / (1 + owed / health.weight()));
    }

    State state(long nowNs) {
        if (health.weight() < LAGGING_WEIGHT && delayNs(nowNs) > latency.queuedNs()) {
            lagsUntilNs = nowNs + Times.CACHED_NS;
        }
        if (delayNs(nowNs) <= 2 * latency.queuedNs()) {
            slowSinceNs = NEVER;
        } else if (slowSinceNs == NEVER) {
            slowSinceNs = nowNs;
        } else if (latency.promptNs() > slowSinceNs + latency.queuedNs()) {
            health.avoid(nowNs);
        }
        health.onTick(nowNs);
        missedBatch &= nowNs < health.avoidedUntilNs();
        boolean overtaken = owed > 0 && latency.promptNs() > progressNs + STUCK_NS + 4 * latency.usualRoundTripNs();
        health.setLate(overtaken || missedBatch);
        return health.state();
    }

    /** Whether it has no queue. A starved broker seems so whenever it runs, so one that has long lagged must stay so for a while. */
    boolean isPrompt(long nowNs) {
        return delayNs(nowNs) <= latency.queuedNs() && nowNs >= lagsUntilNs;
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
        health.setDown(false);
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
        health.onAnswer(provenNs, nowNs);
        missedBatch = false;
    }

    /** It shows no delay, and yet a batch that it was sent long ago has not reached its shard. */
    void onMissedBatch(long nowNs) {
        health.setLate(true);
        health.avoid(nowNs);
        missedBatch = true;
    }

    void onReturned(long nowNs) {
        health.onReturned(nowNs);
    }

    void onDown() {
        health.setDown(true);
        pingedNs = NEVER;
    }

    private static double fourthPower(double x) {
        return x * x * x * x;
    }
}
