package io.weft.client.publish;

import io.netty.buffer.ByteBuf;
import io.weft.client.context.ClientContext;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.record.Records;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Brings one loop's conditional batches to their shards. They have no order among them.
 * Each is sent again until it is answered or withdrawn, which is safe because at most one copy meets its condition.
 */
public final class KeyedSender {
    private final Records checksums;
    private final SendQueue queue;
    private final Map<Long, Attempt> bySequence = new LinkedHashMap<>();

    /** Batches that are withdrawn, and whose copies may still be answered. */
    private final Map<Long, KeyedBatch> inDoubt = new HashMap<>();

    /** It begins at random, since all clients share the publishers. */
    private long nextSequence;

    KeyedSender(ClientContext context, Brokers brokers, int lane, Records checksums) {
        this.checksums = checksums;
        this.queue = new SendQueue(context, brokers, lane, this::onReports);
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
            attempt.withdraw();
            if (keyed.mayBeOrdered()) {
                inDoubt.put(keyed.sequence(), keyed);
            }
        }
    }

    /** Sends again what a broker has sent back, or has left unanswered for long. */
    public void onTick(long nowNs) {
        queue.resendOverdue(bySequence.values(), nowNs);
    }

    public void close() {
        queue.close();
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
        } else if (isCurrent && !attempt.retries(code)) {
            withdraw(keyed);
            keyed.listener.onFailed(
                    PublishErrors.keyedRefusal(code, value, batch), !keyed.mayBeOrdered(), batch.messages);
        }
    }

    /** A batch with one condition, as its link sees it. */
    private final class Attempt extends SendQueue.Entry {
        final KeyedBatch keyed;
        private final long unchangedSince;

        Attempt(KeyedBatch keyed, long unchangedSince) {
            super(queue, keyed.batch);
            this.keyed = keyed;
            this.unchangedSince = unchangedSince;
        }

        @Override
        void onSend() {
            keyed.copiesInDoubt++;
        }

        @Override
        public long id() {
            return keyed.publisher;
        }

        @Override
        public long confirmed() {
            return unchangedSince;
        }
    }
}
