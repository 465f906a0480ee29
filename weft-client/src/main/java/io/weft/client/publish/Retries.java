package io.weft.client.publish;

import io.weft.client.publish.Batch.State;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.record.Records;
import java.util.List;

/** What a publisher does with a batch that comes back with no outcome: it sends it again, splits it, or gives it up. */
final class Retries {
    private static final int FULL_REFUSALS = 3;
    /** A broker's question to the root is no sign of overload, and narrows no reach, unless a batch meets more than this. */
    private static final int WAITS_FOR_ROOT = 16;

    private static final long MS = 1_000_000L;

    private final Batch.Owner owner;
    private final Loop loop;
    private final Options options;
    private final InFlight inFlight;
    private final Outbox outbox;
    private final Deadlines deadlines;
    private final Records checksums;

    Retries(
            Batch.Owner owner,
            Loop loop,
            Options options,
            InFlight inFlight,
            Outbox outbox,
            Deadlines deadlines,
            Records checksums) {
        this.owner = owner;
        this.loop = loop;
        this.options = options;
        this.inFlight = inFlight;
        this.outbox = outbox;
        this.deadlines = deadlines;
        this.checksums = checksums;
    }

    /** A refusal counts only from the link that has the batch now. */
    void onSentBack(int index, Link link, BrokerRefusal refusal, long nowNs) {
        Batch batch = inFlight.get(index);
        byte code = refusal.code();
        if (link == batch.lastLink) {
            // A broker that was left for its silence has dropped its copy, and so cannot take it back.
            batch.leftOn = null;
        }
        if (code == Outcomes.RESEND) {
            onResend(index, link, nowNs);
        } else if (link != batch.link) {
            return;
        } else if (code == BrokerOutcomes.BUSY
                && refusal.value() == BrokerOutcomes.AWAITS_ROOT
                && ++batch.waitsForRoot <= WAITS_FOR_ROOT) {
            inFlight.requeue(index);
            pause(batch, nowNs);
        } else if (isPassing(code, batch)) {
            backOff(index, nowNs);
        } else {
            onRefused(index, link, refusal, nowNs);
        }
    }

    /** Whether a batch that was sent back is worth another try after a pause. It counts the tries at full disks. */
    static boolean isPassing(byte code, Batch batch) {
        return code == Outcomes.RETRY
                || code == BrokerOutcomes.BUSY
                || (code == BrokerOutcomes.DISKS_FULL && ++batch.fullRefusals < FULL_REFUSALS);
    }

    private void onResend(int index, Link link, long nowNs) {
        Batch batch = inFlight.get(index);
        if (batch.splitFor != null && batch.givenUpFor == null) {
            replace(index, new Splitter(loop.allocator(), options.compression(), batch, batch.splitFor).split(nowNs));
            return;
        }
        Batch.Carrier carrier = batch.state == State.SENT ? batch.link : null;
        if (link == batch.link
                || (batch.asksSinceSend > 0
                        && (carrier == null || deadlines.mayResend(batch, carrier, link.hasSpare(nowNs), nowNs)))) {
            inFlight.requeue(index);
        }
    }

    private void onRefused(int index, Link link, BrokerRefusal refusal, long nowNs) {
        Batch batch = inFlight.get(index);
        if (batch.doubtfulRefusals > 0) {
            batch.doubtfulRefusals--;
            inFlight.requeue(index);
        } else if (batch.givenUpFor == null
                && new Splitter(loop.allocator(), options.compression(), batch, refusal).helps()) {
            batch.splitFor = refusal;
            link.question(Submissions.ASK, owner, batch);
        } else {
            inFlight.giveUp(index, PublishErrors.refusal(refusal.code(), refusal.value(), batch), nowNs);
        }
    }

    private void replace(int index, List<Batch> parts) {
        Batch whole = inFlight.get(index);
        long sequence = whole.sequence;
        for (Batch part : parts) {
            part.stamp(owner.id(), sequence, checksums);
            sequence += part.messages;
            outbox.charge(part.bufferedBytes);
        }
        whole.moveTo(State.QUEUED);
        inFlight.replace(index, parts);
        whole.bytes.release();
        outbox.delivered(0, whole.bufferedBytes);
    }

    /** A refused batch waits until those before it have been answered, or for a moment if it is the oldest. */
    private void backOff(int index, long nowNs) {
        inFlight.requeue(index);
        inFlight.narrowReach(Math.max(1, index * 3 / 4));
        if (index == 0) {
            pause(inFlight.get(0), nowNs);
        }
    }

    private void pause(Batch refused, long nowNs) {
        long pauseNs = Backoff.pauseNs(MS, 100 * MS, refused.sends);
        deadlines.pauseUntil(nowNs + Backoff.jitterNs(pauseNs, loop.random()));
    }
}
