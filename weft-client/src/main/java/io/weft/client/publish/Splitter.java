package io.weft.client.publish;

import io.netty.buffer.ByteBufAllocator;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Body;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.publish.BrokerOutcomes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Cuts a batch that a broker has refused because of some of its messages into parts, so that the others can go in. The
 * parts keep their messages' sequence numbers, and so their place before the batches that are already on their way.
 *
 * <p>Another broker may have taken the whole. The shard orders one batch at each sequence number, and answers one with
 * other boundaries as invalid. A part that hears so is asked about, and gets its own outcome or its place in the whole.
 */
final class Splitter {
    /** Each copy of a part, and of the whole, can bring one such answer. */
    private static final int MOST_OVERLAPS = 64;

    private final ByteBufAllocator allocator;
    private final Compression compression;
    private final Batch whole;
    private final BrokerRefusal refusal;
    private final BatchReader reader;
    private final BitSet copiedTopics = new BitSet();

    Splitter(ByteBufAllocator allocator, Compression compression, Batch whole, BrokerRefusal refusal) {
        this.allocator = allocator;
        this.compression = compression;
        this.whole = whole;
        this.refusal = refusal;
        this.reader = new BatchReader().wrap(whole.bytes, 0, whole.bytes.readableBytes());
    }

    /** Whether the batch may be cut, and has messages that the refusal may not be about. */
    boolean helps() {
        return whole.receipt.isDivisible()
                && switch (refusal.code()) {
                    case BrokerOutcomes.DENIED, BrokerOutcomes.TOO_MANY_TOPICS, BrokerOutcomes.WRONG_KIND_OF_TOPIC ->
                        reader.topicCount() > 1;
                    case BrokerOutcomes.TOO_LARGE -> whole.messages > 1;
                    default -> false;
                };
    }

    /** The parts in order, yet to be numbered. Those of a refused topic have been given up. */
    List<Batch> split(long nowNs) {
        List<Batch> parts = new ArrayList<>();
        for (int next = 0; next < whole.messages; ) {
            boolean refused = hasRefusedTopic(next);
            BatchBuilder builder = new BatchBuilder(allocator, 0);
            do {
                copy(next++, builder);
            } while (next < whole.messages && !startsPart(next) && fits(next, builder));
            Batch part = new Batch(builder, compression, whole.createdNs, whole.receipt);
            // Its messages have left this process, so only the shard can say that they are lost.
            part.sends = 1;
            part.isPart = true;
            part.firstSentNs = whole.firstSentNs;
            part.isCutForTopic = whole.isCutForTopic || refusal.code() != BrokerOutcomes.TOO_LARGE;
            part.doubtfulOverlaps = MOST_OVERLAPS;
            if (refused) {
                part.givenUpFor = PublishErrors.refusal(refusal.code(), refusal.value(), whole);
                part.givenUpNs = nowNs;
            }
            parts.add(part);
        }
        parts.get(0).doubtfulRefusals = whole.sends - 1;
        return parts;
    }

    /**
     * A refusal names one topic. After a second there may be a thousand more, so the batch is also cut before each topic's
     * first message, and the brokers judge all of them in one round trip.
     */
    private boolean startsPart(int message) {
        boolean suspectsAll = whole.isCutForTopic && refusal.code() != BrokerOutcomes.TOO_LARGE;
        return hasRefusedTopic(message) != hasRefusedTopic(message - 1)
                || (suspectsAll && !copiedTopics.get(reader.topicNumber(message)));
    }

    private boolean hasRefusedTopic(int message) {
        return refusal.code() != BrokerOutcomes.TOO_LARGE
                && reader.topicNumber(message) == Math.floorMod(refusal.value(), reader.topicCount());
    }

    private boolean fits(int message, BatchBuilder builder) {
        if (refusal.code() != BrokerOutcomes.TOO_LARGE) {
            return true;
        }
        Body body = reader.body(message);
        long mostBytes = BatchBuilder.headerBytes(body.headers())
                + BatchBuilder.overheadBytes(reader.topic(message))
                + Math.max(0, body.keyLength())
                + Math.max(0, body.valueLength());
        return builder.bytes() + mostBytes <= refusal.value();
    }

    private void copy(int message, BatchBuilder builder) {
        copiedTopics.set(reader.topicNumber(message));
        Body body = reader.body(message);
        builder.add(
                reader.topic(message),
                reader.routing(message),
                reader.isPinned(message),
                body.timestampMs(),
                body.key(),
                body.headers(),
                body.value(),
                0,
                Math.max(0, body.valueLength()));
    }
}
