package io.weft.client.publish;

import io.netty.buffer.ByteBuf;
import io.weft.client.context.ClientContext;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.RelayedBatches;
import io.weft.protocol.record.Records;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings one loop's {@link RelayedBatches} to their shards. It never gives a batch up, so its publisher can always send it again,
 * through any node. It keeps nothing of a publisher between batches.
 */
public final class RelaySender {
    private final Brokers brokers;
    private final Records checksums;
    private final SendQueue queue;
    private final Map<Long, Relayed> byTicket = new LinkedHashMap<>();
    private long lastTicket;
    private Loop.@Nullable Timer ticker;

    /** Hears of one batch. Exactly one call but {@link #onHeld} follows. A failure is a loss if no copy from here can be ordered. */
    public interface Listener extends PublishReceipt {
        /** It is stored, and waits for an earlier batch. */
        void onHeld();

        /** A batch with this sequence and as many messages had a position already. It may have other bytes. */
        void onOrderedBefore(long position);

        /** The sequence lies in a batch with other bounds, or in one whose outcome is no longer kept. */
        void onSequenceUsed(boolean isForgotten);

        /** The identity has ended. Whether the batch was ordered before that is not known. */
        void onFenced();

        /** It has waited too long for the batch with this sequence. It may still be ordered after that one. */
        void onGap(long missing);
    }

    RelaySender(ClientContext context, Brokers brokers, int lane, Records checksums) {
        this.brokers = brokers;
        this.checksums = checksums;
        this.queue = new SendQueue(context, brokers, lane, this::onReports);
    }

    /** Takes over the builder's buffer. */
    public void send(long publisher, long sequence, BatchBuilder builder, Listener listener) {
        Batch batch = new Batch(builder, Compression.NONE, brokers.loop.nowNs(), listener);
        batch.stamp(publisher, sequence, checksums);
        Relayed relayed = new Relayed(batch, publisher, --lastTicket, listener);
        byTicket.put(relayed.ticket, relayed);
        relayed.enqueue();
        if (ticker == null) {
            ticker = brokers.loop.schedule(Times.FAST_TICK_NS, this::onTick);
        }
    }

    /** Ends the wait of all that are early, as if it had lasted too long. */
    public void endHeld() {
        List.copyOf(byTicket.values()).forEach(Relayed::endIfHeld);
    }

    private void onTick() {
        long nowNs = brokers.loop.nowNs();
        List.copyOf(byTicket.values()).forEach(relayed -> relayed.endIfLate(nowNs));
        queue.resendOverdue(byTicket.values(), nowNs);
        ticker = byTicket.isEmpty() ? null : brokers.loop.schedule(Times.FAST_TICK_NS, this::onTick);
    }

    private void onReports(Link link, ByteBuf frame, int from, long nowNs) {
        for (int at = from; at < frame.writerIndex(); at += BrokerOutcomes.BYTES) {
            byte code = BrokerOutcomes.code(frame, at);
            long number = BrokerOutcomes.sequence(frame, at);
            long value = BrokerOutcomes.value(frame, at);
            Relayed relayed = byTicket.get(number);
            if (relayed != null) {
                relayed.onAnswer(link, code, value, nowNs);
            } else if (number >= 0 && code != BrokerOutcomes.SHARD_BEHIND) {
                onRefusedAtOnce(link, BrokerOutcomes.publisher(frame, at), number, code, value);
            }
            link.onReport(code == BrokerOutcomes.ORDERED_BEFORE ? Outcomes.ORDERED : code, nowNs);
        }
    }

    /** A broker that has not taken a batch names it by its sequence. If two have that, either may be ordered. */
    private void onRefusedAtOnce(Link link, long publisher, long sequence, byte code, long value) {
        List<Relayed> named = byTicket.values().stream()
                .filter(each ->
                        each.batch.link == link && each.publisher == publisher && each.batch.sequence == sequence)
                .toList();
        for (Relayed relayed : named) {
            relayed.copiesInDoubt += named.size() > 1 ? 1 : -1;
            relayed.onSentBack(code, value);
        }
    }

    private final class Relayed extends SendQueue.Entry {
        private static final long NONE = -1;

        final long publisher;
        final long ticket;
        private final Listener listener;

        /** The copies that may have been ordered, or may yet be. */
        int copiesInDoubt;

        /** The sequence that its shard last said it waits for, and since when. */
        private long missing = NONE;

        private long missingSinceNs;

        Relayed(Batch batch, long publisher, long ticket, Listener listener) {
            super(queue, batch);
            this.publisher = publisher;
            this.ticket = ticket;
            this.listener = listener;
        }

        /** What a shard has decided holds for every copy. Anything else counts only from the link that has the batch now. */
        void onAnswer(Link link, byte code, long value, long nowNs) {
            boolean isCurrent = link == batch.link;
            if (isCurrent && code == Outcomes.ORDERED) {
                link.observe(batch, batch.state == Batch.State.SENT, nowNs);
            }
            switch (code) {
                case Outcomes.ORDERED -> end().onOrdered(value, batch.messages);
                case BrokerOutcomes.ORDERED_BEFORE -> end().onOrderedBefore(value);
                case Outcomes.INVALID, Outcomes.STALE -> end().onSequenceUsed(code == Outcomes.STALE);
                case Outcomes.FENCED, Outcomes.UNKNOWN, Outcomes.LOST -> end().onFenced();
                case Outcomes.HELD -> onHeld(isCurrent, value, nowNs);
                default -> {
                    copiesInDoubt--;
                    if (isCurrent) {
                        onSentBack(code, value);
                    }
                }
            }
        }

        void onSentBack(byte code, long value) {
            if (!retries(code)) {
                Failure refusal = PublishErrors.refusal(code, value, batch);
                end().onFailed(refusal, copiesInDoubt == 0, batch.messages);
            }
        }

        /** One that waits for an earlier batch ends sooner, since it holds memory which that one may need. */
        void endIfLate(long nowNs) {
            if (missing != NONE && nowNs - missingSinceNs > Times.REQUEST_NS) {
                end().onGap(missing);
            } else if (nowNs - batch.createdNs > Times.CLIENT_TIMEOUT_NS) {
                Failure late = PublishErrors.timedOut(Times.CLIENT_TIMEOUT_NS, brokers.trouble());
                end().onFailed(late, copiesInDoubt == 0, batch.messages);
            }
        }

        void endIfHeld() {
            if (missing != NONE) {
                end().onGap(missing);
            }
        }

        @Override
        void onSend() {
            copiesInDoubt++;
        }

        @Override
        public long id() {
            return publisher;
        }

        @Override
        public long confirmed() {
            return ticket;
        }

        private void onHeld(boolean isCurrent, long next, long nowNs) {
            batch.onHeld(isCurrent, brokers.counts);
            if (next > missing) {
                missing = next;
                missingSinceNs = nowNs;
                listener.onHeld();
            }
        }

        private Listener end() {
            withdraw();
            byTicket.remove(ticket);
            batch.bytes.release();
            return listener;
        }
    }
}
