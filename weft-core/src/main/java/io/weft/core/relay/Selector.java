package io.weft.core.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.core.replica.MessageSelector;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Principal;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Picks the wanted messages out of blocks, for one loop. Items that lie together and are wanted whole are not copied. */
final class Selector {
    /**
     * Compressed batches are expanded to be filtered, which is work that no frame's size shows. One call ends once it has expanded so
     * much, and so does a pull's turn on its loop.
     */
    static final int ENOUGH_EXPANDED_BYTES = 8 << 20;

    /** One call ends once it has selected so much, counted as if that were not compressed. */
    private static final int ENOUGH_BYTES = 1 << 20;

    /** A pull may overdraw its credit by this much, since waiting for more would cost it a round trip. */
    private static final int LEAST_BYTES = 128 << 10;

    /** A frame of its own costs less than copying so much. */
    private static final int UNCOPIED_BYTES = 32 << 10;

    private final ByteBufAllocator allocator;
    private final MessageSelector messages = new MessageSelector();
    private final Records checksums = messages.checksums();
    private final BitSet found = new BitSet();

    /** What has been selected is a range of a block's items, until it needs a buffer of its own. */
    private ByteBuf lent = Unpooled.EMPTY_BUFFER;

    private int lentStart;
    private int lentEnd;
    private @Nullable ByteBuf out;
    private int expectedBytes;
    private long expandedBytes;

    Selector(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** How much to select for a pull that may be sent so much. There are few such sizes, so that pulls can share. */
    static int enoughFor(long creditBytes) {
        return Integer.highestOneBit((int) Math.max(LEAST_BYTES, Math.min(creditBytes, ENOUGH_BYTES)));
    }

    /** Returns a new reference to items, for a range that begins at {@code from} and is not empty. One of the blocks must hold that. */
    Piece select(List<Block> blocks, long from, long to, Filter filter, Principal reader, int enoughBytes)
            throws IOException {
        boolean mayReadAll = reader.mayAll(Principal.Right.READ);
        int count = 0;
        long plainBytes = 0;
        long lastPosition = -1;
        long end = from;
        for (Block block : blocks) {
            if (block.end <= end) {
                continue;
            } else if (end >= to || (out == null && plainBytes >= UNCOPIED_BYTES)) {
                break;
            }
            block.find(filter, from, to, found);
            expectedBytes = Math.min(enoughBytes, expectedBytes(block, filter));
            for (int item = found.nextSetBit(0); item >= 0; item = found.nextSetBit(item + 1)) {
                if (plainBytes >= enoughBytes || expandedBytes >= ENOUGH_EXPANDED_BYTES) {
                    return finish(from, Math.max(end, block.position(item)), count);
                } else if (block.position(item) > lastPosition) {
                    lastPosition = block.position(item);
                    int added = mayReadAll && block.passesWhole(item, filter)
                            ? addWhole(block, item)
                            : add(block, item, filter, reader);
                    count += Math.min(added, 1);
                    plainBytes += added;
                }
            }
            end = Math.min(to, block.end);
        }
        return finish(from, end, count);
    }

    private int expectedBytes(Block block, Filter filter) {
        long bytes = 0;
        for (int item = found.nextSetBit(0); item >= 0; item = found.nextSetBit(item + 1)) {
            bytes += block.offset(item + 1) - block.offset(item);
        }
        // The stripe may have few slots besides the filter's.
        return (int) Math.min(bytes, bytes * filter.slots().size() * 8 / Slots.COUNT);
    }

    /** Returns the size of what it has added, as if that were not compressed. */
    private int add(Block block, int item, Filter filter, Principal reader) throws IOException {
        block.wrap(item, messages.batch());
        int matches = messages.choose(filter, reader);
        if (matches == 0) {
            return 0;
        } else if (matches == messages.batch().messages()) {
            return addWhole(block, item);
        }
        if (messages.batch().compression() != Compression.NONE) {
            expandedBytes += messages.batch().bodyBytes();
        }
        ByteBuf own = ownBuffer();
        int header = own.writerIndex();
        int index = header + Chunks.ITEM_HEADER_BYTES;
        try {
            if (messages.writeChosen(own.writeZero(Chunks.ITEM_HEADER_BYTES))) {
                requireIntact(block.items, block.offset(item));
            }
        } catch (IOException e) {
            finish(0, 0, 0).items().release();
            throw e;
        }
        int length = own.writerIndex() - index;
        Chunks.setItemHeader(own, header, block.position(item), length, checksums.crc(own, index, length));
        return Math.max(length, messages.chosenBytes());
    }

    private int addWhole(Block block, int item) {
        int start = block.offset(item);
        int length = block.offset(item + 1) - start;
        if (out == null && lentStart == lentEnd) {
            lent = block.items;
            lentStart = start;
            lentEnd = start + length;
        } else if (out == null && lent == block.items && lentEnd == start) {
            lentEnd += length;
        } else {
            ownBuffer().writeBytes(block.items, start, length);
        }
        return length;
    }

    private ByteBuf ownBuffer() {
        if (out == null) {
            out = allocator
                    .buffer(expectedBytes + lentEnd - lentStart)
                    .writeBytes(lent, lentStart, lentEnd - lentStart);
        }
        return out;
    }

    private Piece finish(long from, long end, int count) {
        ByteBuf items = out != null ? out : lent.retainedSlice(lentStart, lentEnd - lentStart);
        int crc = checksums.crc(Records.view(items), 0, items.writerIndex());
        Piece piece = new Piece(from, end, count, items, crc, expandedBytes);
        expandedBytes = 0;
        out = null;
        lent = Unpooled.EMPTY_BUFFER;
        lentStart = 0;
        lentEnd = 0;
        return piece;
    }

    /** Other loops read the same items, so it takes a view of its own. */
    private void requireIntact(ByteBuf items, int item) {
        int crc = checksums.crc(Records.view(items), item + Chunks.ITEM_HEADER_BYTES, Chunks.batchBytes(items, item));
        if (crc != Chunks.batchCrc(items, item)) {
            throw new IllegalStateException("the batch at position " + Chunks.position(items, item)
                    + " has changed in this node's memory: test the machine");
        }
    }
}
