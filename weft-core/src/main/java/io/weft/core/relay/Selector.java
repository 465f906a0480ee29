package io.weft.core.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.core.replica.MessageSelector;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Principal;
import io.weft.protocol.record.Records;
import java.io.IOException;

/** Picks the wanted messages out of pieces, for one loop. */
final class Selector {
    /** Compressed batches are expanded to be filtered, so one call may cover only a part of its piece. */
    private static final int ENOUGH_BYTES = 1 << 20;

    /** A pull may overdraw its credit by this much, since waiting for more would cost it a round trip. */
    private static final int LEAST_BYTES = 128 << 10;

    private final ByteBufAllocator allocator;
    private final MessageSelector messages = new MessageSelector();
    private final Records checksums = messages.checksums();

    Selector(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns a new reference to items, for a range that begins where the piece's does and is not empty. */
    Piece select(Piece piece, Filter filter, Principal reader, long creditBytes) throws IOException {
        long enoughBytes = Math.max(LEAST_BYTES, Math.min(creditBytes, ENOUGH_BYTES));
        ByteBuf items = piece.items();
        // Until a batch is not wanted whole, the piece's own bytes will do.
        ByteBuf out = null;
        int count = 0;
        int item = 0;
        long savedBytes = 0;
        for (;
                item < items.writerIndex() && (out == null ? item : out.writerIndex() + savedBytes) < enoughBytes;
                item = Chunks.nextItem(items, item)) {
            messages.batch().wrapChecked(items, item + Chunks.ITEM_HEADER_BYTES, Chunks.batchBytes(items, item));
            int matches = messages.choose(filter, reader);
            count += Math.min(matches, 1);
            if (matches < messages.batch().messages()) {
                out = out != null ? out : allocator.buffer(item).writeBytes(items, 0, item);
                if (matches > 0) {
                    int plainEnd = out.writerIndex() + messages.chosenBytes();
                    writeSelection(items, item, out);
                    savedBytes += Math.max(0, plainEnd - out.writerIndex());
                }
            } else if (out != null) {
                out.writeBytes(items, item, Chunks.nextItem(items, item) - item);
            }
        }
        long end = item < items.writerIndex() ? Chunks.position(items, item) : piece.end();
        return new Piece(piece.first(), end, count, out != null ? out : items.retainedSlice(0, item));
    }

    /** Releases the buffer if it fails. */
    private void writeSelection(ByteBuf items, int item, ByteBuf out) throws IOException {
        int header = out.writerIndex();
        int index = header + Chunks.ITEM_HEADER_BYTES;
        try {
            if (messages.writeChosen(out.writeZero(Chunks.ITEM_HEADER_BYTES))) {
                requireIntact(items, item);
            }
        } catch (IOException e) {
            out.release();
            throw e;
        }
        int length = out.writerIndex() - index;
        Chunks.setItemHeader(out, header, Chunks.position(items, item), length, checksums.crc(out, index, length));
    }

    private void requireIntact(ByteBuf items, int item) {
        int crc = checksums.crc(items, item + Chunks.ITEM_HEADER_BYTES, Chunks.batchBytes(items, item));
        if (crc != Chunks.batchCrc(items, item)) {
            throw new IllegalStateException("the batch at position " + Chunks.position(items, item)
                    + " has changed in this node's memory: test the machine");
        }
    }
}
