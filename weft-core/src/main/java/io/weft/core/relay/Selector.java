package io.weft.core.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.segment.Records;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Picks the wanted messages out of pieces, for one loop. It looks at a batch's tables, and at no unwanted message. */
final class Selector {
    /** Compressed batches grow when they are filtered, so one call may cover only a part of its piece. */
    private static final int ENOUGH_BYTES = 1 << 20;

    /** A pull may overdraw its credit by this much, since waiting for more would cost it a round trip. */
    private static final int LEAST_BYTES = 128 << 10;

    private final ByteBufAllocator allocator;
    private final BatchReader batch = new BatchReader();
    private final BatchReader selection = new BatchReader();
    private final Records checksums = new Records();
    private final IntPredicate wanted = this::isWanted;
    private boolean[] wantedTopics = new boolean[0];
    private Slots wantedSlots = Slots.ALL;

    Selector(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns new items, for a range that begins where the piece's does and is not empty. */
    Piece select(Piece piece, Predicate<String> topics, Slots slots, long creditBytes) {
        long enoughBytes = Math.max(LEAST_BYTES, Math.min(creditBytes, ENOUGH_BYTES));
        ByteBuf items = piece.items();
        ByteBuf out = allocator.buffer(0);
        wantedSlots = slots;
        int count = 0;
        int item = 0;
        for (; item < items.writerIndex() && out.writerIndex() < enoughBytes; item = Chunks.nextItem(items, item)) {
            batch.wrapChecked(items, item + Chunks.ITEM_HEADER_BYTES, Chunks.batchBytes(items, item));
            int matches = markTopics(topics) ? countWanted() : 0;
            if (matches == batch.messages()) {
                out.writeBytes(items, item, Chunks.nextItem(items, item) - item);
            } else if (matches > 0) {
                writeSelection(items, item, out);
            }
            count += Math.min(matches, 1);
        }
        long end = item < items.writerIndex() ? Chunks.position(items, item) : piece.end();
        return new Piece(piece.first(), end, count, out);
    }

    private boolean markTopics(Predicate<String> topics) {
        if (wantedTopics.length < batch.topicCount()) {
            wantedTopics = new boolean[batch.topicCount()];
        }
        boolean any = false;
        for (int topic = 0; topic < batch.topicCount(); topic++) {
            wantedTopics[topic] = topics.test(batch.topicName(topic));
            any |= wantedTopics[topic];
        }
        return any;
    }

    private int countWanted() {
        int matches = 0;
        for (int message = 0; message < batch.messages(); message++) {
            matches += isWanted(message) ? 1 : 0;
        }
        return matches;
    }

    private boolean isWanted(int message) {
        return wantedTopics[batch.topicNumber(message)] && wantedSlots.has(Slots.ofRouting(batch.routing(message)));
    }

    private void writeSelection(ByteBuf items, int item, ByteBuf out) {
        int header = out.writerIndex();
        int index = header + Chunks.ITEM_HEADER_BYTES;
        batch.copySelected(wanted, out.writeZero(Chunks.ITEM_HEADER_BYTES));
        int length = out.writerIndex() - index;
        selection.wrap(out, index, length);
        boolean forged = false;
        for (int message = 0; message < selection.messages(); message++) {
            if (!selection.isIntact(message)) {
                forged = forged || confirmForged(items, item);
                selection.reseal(message);
            }
        }
        Chunks.setItemHeader(out, header, Chunks.position(items, item), length, checksums.crc(out, index, length));
    }

    /**
     * Readers refuse a message that lacks its checksum. If its batch is just as it was published, the publisher wrote a
     * wrong one. Unfiltered readers see that message, so filtered ones must too, and must not be stuck on it.
     */
    private boolean confirmForged(ByteBuf items, int item) {
        int crc = checksums.crc(items, item + Chunks.ITEM_HEADER_BYTES, Chunks.batchBytes(items, item));
        if (crc != Chunks.batchCrc(items, item)) {
            throw new IllegalStateException("the batch at position " + Chunks.position(items, item)
                    + " has changed in this node's memory: test the machine");
        }
        return true;
    }
}
