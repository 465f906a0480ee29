package io.weft.client.publish;

import io.weft.client.publish.Batch.State;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.time.Times;
import java.util.function.Consumer;

/**
 * When a publisher asks about a batch, gives up on it, and stops hoping for an answer. The oldest batch sets the time, since
 * no later outcome can be delivered before its own. The window must not be empty.
 */
final class Deadlines {
    private static final int MAX_ASKS = 32;
    private static final int MAX_ORPHAN_ASKS = 512;
    /** How long a batch may take in a lane that has stopped. */
    private static final long BEHIND_NS = 30_000_000L;
    /** How long it may take when nothing looks wrong. */
    private static final long OVERDUE_NS = 200_000_000L;

    private static final long LONGEST_NS = 1_000_000_000L;
    /** A large batch may be copied over a thin link, behind a few of its size. */
    private static final long QUEUE_NS_PER_BYTE = 4_000;

    private final Brokers brokers;
    private final Options options;
    private final InFlight inFlight;
    private long missingSequence = -1;
    private long pausedUntilNs = Long.MIN_VALUE;
    private long progressNs = Long.MIN_VALUE;
    private long partDoneNs = Long.MIN_VALUE;

    Deadlines(Brokers brokers, Options options, InFlight inFlight) {
        this.brokers = brokers;
        this.options = options;
        this.inFlight = inFlight;
    }

    long touch() {
        return missingSequence;
    }

    /** The shard holds later batches for want of this one. */
    void onMissing(long sequence) {
        missingSequence = Math.max(missingSequence, sequence);
    }

    /** Nothing is sent before this. */
    long pausedUntilNs() {
        return pausedUntilNs;
    }

    void pauseUntil(long atNs) {
        pausedUntilNs = atNs;
    }

    void onRenumbered() {
        missingSequence = -1;
    }

    void onProgress(long nowNs) {
        progressNs = nowNs;
    }

    void onDelivered(Batch batch, long nowNs) {
        if (batch.state == State.ORDERED
                ? batch.isPart || options.timesFromProgress()
                : batch.isPart && nowNs < timeoutNs(batch)) {
            partDoneNs = nowNs;
        }
    }

    /**
     * When a batch times out. Refused messages can turn one batch into thousands of parts, and must cost no others their
     * time. So the timeout begins again whenever a part gets through.
     */
    long timeoutNs(Batch batch) {
        long endNs = Math.max(batch.createdNs, partDoneNs) + options.deliveryTimeoutNs() + probingNs(batch);
        // Under lasting overload every batch is called for at its last moment. Giving it up then would waste every
        // upload.
        return batch.sends == 0 || batch.firstSentNs >= endNs
                ? endNs
                : Math.max(endNs, batch.firstSentNs + lastMomentNs());
    }

    /** How long a batch that was sent in time has to get through. */
    private long lastMomentNs() {
        long timeoutNs = options.deliveryTimeoutNs();
        long neededNs = Math.max(5 * brokers.latency.busyRoundTripNs(), brokers.latency.congestionNs());
        return Math.max(timeoutNs / 16, Math.min(timeoutNs / 2, neededNs));
    }

    /** A probe takes a part of a thin link's time, which must not be held against the batches that wait for that link. */
    private long probingNs(Batch batch) {
        return brokers.bandwidth.startNs() > batch.createdNs - options.deliveryTimeoutNs()
                ? options.deliveryTimeoutNs() / BandwidthProbe.PART * BandwidthProbe.BROKERS
                : 0;
    }

    /** When there may next be something to do. */
    long nextNs(long nowNs) {
        Batch oldest = inFlight.get(0);
        return oldest.state == State.QUEUED
                ? Timers.approachNs(endNs(oldest), nowNs)
                : Math.min(endNs(oldest), askNs(oldest, nowNs));
    }

    /** Whether even the request to give up has gone unanswered for too long. */
    boolean isHopeless(long nowNs) {
        return inFlight.get(0).givenUpFor != null && nowNs >= endNs(inFlight.get(0));
    }

    /** Gives up on a batch that has timed out. */
    void giveUpIfLate(int index, long nowNs) {
        Batch batch = inFlight.get(index);
        if (nowNs >= timeoutNs(batch) && !batch.isSettled() && batch.givenUpFor == null) {
            inFlight.giveUp(index, PublishErrors.timedOut(options.deliveryTimeoutNs(), brokers.trouble()), nowNs);
        }
    }

    /** Gives up on the batches that have timed out, and has the overdue ones asked about. */
    void act(long nowNs, Consumer<Batch> ask) {
        for (int i = 0; i < inFlight.size() && nowNs >= timeoutNs(inFlight.get(i)); i++) {
            giveUpIfLate(i, nowNs);
        }
        Batch oldest = inFlight.get(0);
        if (oldest.state != State.QUEUED && nowNs >= askNs(oldest, nowNs)) {
            askAboutOverdue(nowNs - patienceNs(oldest, nowNs), nowNs, ask);
        }
    }

    /**
     * Whether a batch that its shard has not seen may be sent through another broker. If its own is only late, that is a
     * hedge and must be paid for, unless the batch is very old. A prompt broker has no queue that it could be in.
     *
     * <p>While it is being uploaded, a copy may share the thin link and slow it further. So that must be paid for in full, until
     * another way has proved quicker.
     *
     * @param spare whether another broker has credit to spare. Without, it waits at a busy broker no longer than it would there
     */
    boolean mayResend(Batch batch, Batch.Carrier carrier, boolean spare, long nowNs) {
        BrokerHealth sentTo = carrier.health();
        boolean queued = carrier.isUploading(nowNs)
                || !carrier.wasHeardSince(batch.sentNs)
                || sentTo.delayNs(nowNs) > brokers.latency.lateNs();
        boolean hasTime = nowNs - batch.sentNs < options.deliveryTimeoutNs() / 2 + probingNs(batch);
        if (nowNs < brokers.resendsFromNs || (!spare && queued && hasTime)) {
            return false;
        }
        if (carrier.isUploading(nowNs)) {
            if (brokers.hedges.covers(batch.bufferedBytes)) {
                return brokers.hedges.trySpend(batch.bufferedBytes, nowNs);
            } else if (!brokers.bandwidth.isQuickerElsewhere(
                    batch.sentNs, batch.uploadBytes, () -> brokers.drawOthers(sentTo, nowNs), nowNs)) {
                return false;
            }
        }
        if (sentTo.delayNs(nowNs) <= brokers.latency.lateNs()) {
            sentTo.onMissedBatch(nowNs);
        } else if (nowNs - batch.sentNs < 2 * LONGEST_NS + batch.bufferedBytes * QUEUE_NS_PER_BYTE
                && !brokers.hedges.trySpend(batch.bufferedBytes, nowNs)) {
            brokers.counts.onHedgeRefused();
            return false;
        }
        return true;
    }

    /** A payload is sent again only when its shard says that it has none, so a stalled shard causes no resends. */
    private void askAboutOverdue(long overdueBeforeNs, long nowNs, Consumer<Batch> ask) {
        int budget = MAX_ORPHAN_ASKS;
        for (int i = 0; i < inFlight.size() && budget > 0; i++) {
            Batch batch = inFlight.get(i);
            boolean unheard = i == 0 || batch.state == State.SENT || batch.isOrphan();
            if (isUnaskedOrphan(batch) || (unheard && batch.actedNs <= overdueBeforeNs)) {
                budget -= batch.isOrphan() ? 1 : MAX_ORPHAN_ASKS / MAX_ASKS;
                batch.actedNs = nowNs;
                batch.asksSinceSend++;
                if (batch.givenUpFor == null) {
                    ask.accept(batch);
                } else {
                    inFlight.requeue(i);
                }
            }
        }
    }

    /** An orphan's outcome is there for the asking as soon as it is the oldest. */
    private long askNs(Batch oldest, long nowNs) {
        return oldest.actedNs + (isUnaskedOrphan(oldest) ? Times.FIRST_RETRY_NS : patienceNs(oldest, nowNs));
    }

    private static boolean isUnaskedOrphan(Batch batch) {
        return batch.isOrphan() && batch.asksSinceSend == 0;
    }

    private long endNs(Batch oldest) {
        return oldest.givenUpFor == null
                ? timeoutNs(oldest)
                : Math.max(oldest.givenUpNs, progressNs) + options.giveUpTimeoutNs();
    }

    private long patienceNs(Batch oldest, long nowNs) {
        BrokerHealth health = oldest.state == State.SENT && oldest.link != null ? oldest.link.health() : null;
        boolean suspect = health != null && health.isSuspect(nowNs);
        boolean doubted = suspect || (oldest.sequence == missingSequence && oldest.sends + oldest.asksSinceSend == 1);
        int failures = Math.max(oldest.asksSinceSend, oldest.sends + oldest.asksSinceSend - 3);
        long firstNs = health != null && health.isBehind()
                ? BEHIND_NS
                : doubted ? brokers.latency.silenceNs(nowNs) : OVERDUE_NS;
        long leastNs = Backoff.pauseNs(firstNs, LONGEST_NS, failures);
        // A stall of the root lengthens all round trips, and is no reason to wait for a broker that others overtake.
        long roundTripsNs = suspect ? 0 : Math.min(5 * brokers.latency.busyRoundTripNs(), 5 * LONGEST_NS);
        long queueNs = health == null ? 0 : 2 * Math.min(health.provenDelayNs(), LONGEST_NS);
        return Math.max(Math.max(leastNs, brokers.latency.congestionNs()), Math.max(roundTripsNs, queueNs));
    }
}
