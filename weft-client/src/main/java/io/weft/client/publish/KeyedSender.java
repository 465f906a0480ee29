package io.weft.client.publish;

import io.netty.buffer.ByteBuf;
import io.weft.client.context.ClientContext;
import io.weft.client.publish.Batch.State;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.record.Records;
import io.weft.protocol.time.Times;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Brings one loop's conditional batches to their shards, through the same credit and choice of brokers as a publisher's. They have
 * no order among them. Each is sent again until it is answered or withdrawn, which is safe because at most one copy meets its condition.
 */
public final class KeyedSender implements Waiters.Waiter {
    private static final int FIRST_RESEND_TICKS = 8;
    private static final int LAST_RESEND_TICKS = 128;
    private static final int SPREAD = 3;

    private final ClientContext context;
    private final Brokers brokers;
    private final Records checksums;
    private final LinkPool links;
    private final BrokerChooser chooser;
    private final CreditRequests requests = new CreditRequests(this);
    private final OncePerTurn pump;

    // To the chooser it is one publisher, with no batches that a new one could overtake.
    private final long chooserId;
    private final InFlight noneInFlight = new InFlight(0);

    private final Map<Long, Attempt> bySequence = new LinkedHashMap<>();
    private final Set<Attempt> queued = new LinkedHashSet<>();

    /** Batches that are withdrawn, and whose copies may still be answered. */
    private final Map<Long, KeyedBatch> inDoubt = new HashMap<>();

    private long queuedBytes;

    /** It begins at random, since all clients share the publishers. */
    private long nextSequence;

    KeyedSender(ClientContext context, Brokers brokers, int lane, Records checksums) {
        this.context = context;
        this.brokers = brokers;
        this.checksums = checksums;
        this.links = new LinkPool(brokers, this::onReports, lane);
        this.chooser = new BrokerChooser(brokers, links, SPREAD, false);
        this.pump = new OncePerTurn(brokers.loop, this::pump);
        this.chooserId = brokers.loop.random().nextLong(Long.MAX_VALUE);
        this.nextSequence = brokers.loop.random().nextLong(Long.MAX_VALUE / 4);
    }

    /** Sends a batch with a condition. It keeps its sequence if it has been sent before. */
    public void send(KeyedBatch keyed, long unchangedSince) {
        if (keyed.batch.sends == 0) {
            long tagged = ((long) keyed.tag << Integer.SIZE) | (nextSequence & Integer.MAX_VALUE);
            keyed.batch.stamp(keyed.publisher, keyed.tag == 0 ? nextSequence : tagged, checksums);
            nextSequence += keyed.batch.messages;
        }
        Attempt attempt = new Attempt(keyed, unchangedSince);
        bySequence.put(keyed.sequence(), attempt);
        attempt.enqueue();
    }

    /** Sends a batch no more, and tells nothing more of it. */
    public void forget(KeyedBatch keyed) {
        withdraw(keyed);
        inDoubt.remove(keyed.sequence(), keyed);
    }

    /** Sends a batch no more. Its listener still hears if a copy is ordered. */
    public void withdraw(KeyedBatch keyed) {
        Attempt attempt = bySequence.remove(keyed.sequence());
        if (attempt != null) {
            attempt.dequeue();
            keyed.batch.moveTo(State.QUEUED);
            if (keyed.mayBeOrdered()) {
                inDoubt.put(keyed.sequence(), keyed);
            }
        }
    }

    /** Sends again what a broker has sent back, or has left unanswered for long. */
    public void onTick(long nowNs) {
        long firstNs = FIRST_RESEND_TICKS * Times.FAST_TICK_NS
                + brokers.latency.congestionNs()
                + 2 * brokers.latency.busyRoundTripNs();
        long lastNs = Math.max(firstNs, LAST_RESEND_TICKS * Times.FAST_TICK_NS);
        for (Attempt attempt : bySequence.values()) {
            Batch batch = attempt.keyed.batch;
            if (batch.link == null
                    || (nowNs - batch.sentNs > Backoff.pauseNs(firstNs, lastNs, batch.sends - 1)
                            && !batch.link.isUploading(nowNs))) {
                attempt.enqueue();
            }
        }
    }

    public void close() {
        requests.leaveAll();
        links.close();
    }

    @Override
    public void wake() {
        pump.request();
    }

    @Override
    public @Nullable Batch nextBatch(long nowNs) {
        return queued.isEmpty() ? null : queued.iterator().next().keyed.batch;
    }

    @Override
    public void onTurn(Batch batch, Link link, long nowNs) {
        sendFirst(link, nowNs);
        if (queued.isEmpty()) {
            wake();
        } else {
            waitAt(link);
        }
    }

    /** A turn's batches go to one broker for as long as it has room, so that they share a frame and a sync. */
    private void pump() {
        long nowNs = brokers.loop.nowNs();
        Link link = null;
        for (Batch batch = nextBatch(nowNs); batch != null; batch = nextBatch(nowNs)) {
            if (link == null || link == batch.lastLink || !link.isFree(batch, nowNs)) {
                link = chooser.choose(chooserId, noneInFlight, batch, batch.lastLink, nowNs);
            }
            if (link == null) {
                links.stranded().add(this, false, 0);
                context.refresh();
                return;
            } else if (!link.isFree(batch, nowNs)) {
                waitAt(link);
                return;
            }
            sendFirst(link, nowNs);
        }
        requests.leaveAll();
    }

    private void waitAt(Link link) {
        requests.join(link, queued.size() > 1, (int) Math.min(queuedBytes, Submissions.MOST_WANTED_BYTES));
    }

    private void sendFirst(Link link, long nowNs) {
        Attempt attempt = queued.iterator().next();
        Batch batch = attempt.keyed.batch;
        attempt.dequeue();
        attempt.keyed.copiesInDoubt++;
        brokers.onSend(batch.sends > 0, batch.bufferedBytes, nowNs);
        batch.onSend(link, nowNs);
        link.send(attempt, batch, nowNs);
    }

    private void onReports(Link link, ByteBuf frame, int from, long nowNs) {
        for (int at = from; at < frame.writerIndex(); at += BrokerOutcomes.BYTES) {
            Attempt attempt = bySequence.get(BrokerOutcomes.sequence(frame, at));
            byte code = BrokerOutcomes.code(frame, at);
            KeyedBatch keyed = attempt != null ? attempt.keyed : inDoubt.get(BrokerOutcomes.sequence(frame, at));
            if (keyed != null && code == BrokerOutcomes.DESCRIBED_AGAIN) {
                keyed.copiesInDoubt++;
            } else if (keyed != null && code != BrokerOutcomes.SHARD_BEHIND) {
                keyed.copiesInDoubt--;
                if (attempt != null) {
                    onLastAnswer(attempt, link, code, BrokerOutcomes.value(frame, at), nowNs);
                } else if (code == Outcomes.ORDERED) {
                    keyed.listener.onOrdered(BrokerOutcomes.value(frame, at), keyed.batch.messages);
                }
            }
            link.onReport(code, nowNs);
        }
    }

    /** What a shard has decided holds for every copy. Anything else counts only from the link that has the batch now. */
    private void onLastAnswer(Attempt attempt, Link link, byte code, long value, long nowNs) {
        KeyedBatch keyed = attempt.keyed;
        Batch batch = keyed.batch;
        boolean isCurrent = link == batch.link;
        if (code == Outcomes.ORDERED || code == Outcomes.CONFLICT || code == Outcomes.BELOW_FLOOR) {
            if (isCurrent) {
                link.observe(batch, true, nowNs);
            }
            withdraw(keyed);
            switch (code) {
                case Outcomes.ORDERED -> keyed.listener.onOrdered(value, batch.messages);
                case Outcomes.CONFLICT -> keyed.listener.onConflict(value);
                default -> keyed.listener.onBelowFloor(value);
            }
        } else if (isCurrent && code == Outcomes.RESEND) {
            attempt.enqueue();
        } else if (isCurrent && Retries.isPassing(code, batch)) {
            batch.moveTo(State.QUEUED);
        } else if (isCurrent) {
            withdraw(keyed);
            keyed.listener.onFailed(
                    PublishErrors.keyedRefusal(code, value, batch), !keyed.mayBeOrdered(), batch.messages);
        }
    }

    /** A batch with one condition, as its link sees it. */
    private final class Attempt implements Batch.Owner {
        final KeyedBatch keyed;
        private final long unchangedSince;

        Attempt(KeyedBatch keyed, long unchangedSince) {
            this.keyed = keyed;
            this.unchangedSince = unchangedSince;
        }

        void enqueue() {
            keyed.batch.moveTo(State.QUEUED);
            queuedBytes += queued.add(this) ? keyed.batch.bufferedBytes : 0;
            pump.request();
        }

        void dequeue() {
            queuedBytes -= queued.remove(this) ? keyed.batch.bufferedBytes : 0;
        }

        @Override
        public long id() {
            return keyed.publisher;
        }

        @Override
        public long confirmed() {
            return unchangedSince;
        }

        @Override
        public void onLinkDown(Batch batch) {
            enqueue();
        }

        @Override
        public void wake() {
            pump.request();
        }
    }
}
