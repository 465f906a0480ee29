package io.weft.client.publish;

import io.weft.client.publish.Batch.State;
import java.util.function.Consumer;

/**
 * When a publisher asks about a batch, gives up on it, and stops hoping for an answer. The oldest batch sets the time, since
 * no later outcome can be delivered before its own. The window must not be empty.
 */
final class Deadlines {
    private static final int MAX_ASKS = 32;
    private static final int MAX_ORPHAN_ASKS = 512;
    private static final long ORPHAN_PAUSE_NS = 2_000_000L;

    private final PublishLoop home;
    private final Options options;
    private final Window window;
    private long missingSequence = -1;
    private long progressNs = Long.MIN_VALUE;

    Deadlines(PublishLoop home, Options options, Window window) {
        this.home = home;
        this.options = options;
        this.window = window;
    }

    long touch() {
        return missingSequence;
    }

    /** The shard holds later batches for want of this one. */
    void onMissing(long sequence) {
        missingSequence = Math.max(missingSequence, sequence);
    }

    void onRenumbered() {
        missingSequence = -1;
    }

    void onProgress(long nowNs) {
        progressNs = nowNs;
    }

    /** When there may next be something to do. */
    long nextNs() {
        Batch oldest = window.get(0);
        return oldest.state == State.QUEUED ? endNs(oldest) : Math.min(endNs(oldest), askNs(oldest));
    }

    /** Whether even the request to give up has gone unanswered for too long. */
    boolean isHopeless(long nowNs) {
        return window.get(0).givenUpFor != null && nowNs >= endNs(window.get(0));
    }

    /** Gives up on the batches that have timed out, and has the overdue ones asked about. */
    void act(long nowNs, Consumer<Batch> ask) {
        for (int i = 0; i < window.size() && nowNs >= window.get(i).createdNs + options.deliveryTimeoutNs(); i++) {
            if (!window.get(i).isSettled() && window.get(i).givenUpFor == null) {
                window.giveUp(i, Causes.timedOut(options.deliveryTimeoutNs(), home.trouble()), nowNs);
            }
        }
        Batch oldest = window.get(0);
        if (oldest.state != State.QUEUED && nowNs >= askNs(oldest)) {
            askAboutOverdue(nowNs - patienceNs(oldest), nowNs, ask);
        }
    }

    /** A payload is sent again only when its shard says that it has none, so a stalled shard causes no resends. */
    private void askAboutOverdue(long overdueBeforeNs, long nowNs, Consumer<Batch> ask) {
        int budget = MAX_ORPHAN_ASKS;
        for (int i = 0; i < window.size() && budget > 0; i++) {
            Batch batch = window.get(i);
            boolean unheard = i == 0 || batch.state == State.SENT || batch.isOrphan();
            if (isUnaskedOrphan(batch) || (unheard && batch.actedNs <= overdueBeforeNs)) {
                budget -= batch.isOrphan() ? 1 : MAX_ORPHAN_ASKS / MAX_ASKS;
                batch.actedNs = nowNs;
                batch.asksSinceSend++;
                if (batch.givenUpFor == null) {
                    ask.accept(batch);
                } else {
                    window.requeue(i);
                }
            }
        }
    }

    /** An orphan's outcome is there for the asking as soon as it is the oldest. */
    private long askNs(Batch oldest) {
        return oldest.actedNs + (isUnaskedOrphan(oldest) ? ORPHAN_PAUSE_NS : patienceNs(oldest));
    }

    private static boolean isUnaskedOrphan(Batch batch) {
        return batch.isOrphan() && batch.asksSinceSend == 0;
    }

    private long endNs(Batch oldest) {
        return oldest.givenUpFor == null
                ? oldest.createdNs + options.deliveryTimeoutNs()
                : Math.max(oldest.givenUpNs, progressNs) + options.giveUpTimeoutNs();
    }

    private long patienceNs(Batch oldest) {
        int tries = oldest.sends + oldest.asksSinceSend;
        Link sentOn = oldest.state == State.SENT ? oldest.link : null;
        boolean overtaken = sentOn != null && sentOn.isOvertaken();
        long overdueNs = home.latency().overdueNs(Math.max(1 + oldest.asksSinceSend, tries - 2), overtaken);
        long usualNs = oldest.sequence == missingSequence && tries == 1
                ? Math.min(home.latency().gapNs(), overtaken ? overdueNs : Long.MAX_VALUE)
                : overdueNs;
        return sentOn == null ? usualNs : Math.max(usualNs, sentOn.lag().patienceNs(oldest.sentNs));
    }
}
