package io.weft.core.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.client.read.ReadChunk;
import io.weft.protocol.feed.Chunks;
import java.util.List;

/**
 * A range of the log, laid out once as the items of a {@code CHUNK} frame, so that every reader is sent the same bytes.
 * It never changes, and any loop that holds a reference may read it.
 *
 * @param items batches, of which the first and the last may reach beyond the range
 */
record Piece(long first, long end, int count, ByteBuf items) {
    private static final int OVERHEAD_BYTES = 256;

    /** Copies chunks that follow one another, up to a position. */
    static Piece of(List<ReadChunk> chunks, long limit, ByteBufAllocator allocator) {
        int bytes = bytesOf(chunks);
        ByteBuf items = allocator.buffer(bytes, bytes);
        int count = 0;
        long lastPosition = -1;
        for (ReadChunk chunk : chunks) {
            for (int batch = 0; batch < chunk.batches() && chunk.position(batch) < limit; batch++) {
                // A source that took over in the middle of a batch has sent that batch again.
                if (chunk.position(batch) > lastPosition) {
                    lastPosition = chunk.position(batch);
                    Chunks.writeItemHeader(items, lastPosition, chunk.length(batch), chunk.crc(batch));
                    items.writeBytes(chunk.buffer(batch), chunk.index(batch), chunk.length(batch));
                    count++;
                }
            }
        }
        long end = Math.min(limit, chunks.get(chunks.size() - 1).endPosition());
        return new Piece(chunks.get(0).firstPosition(), end, count, items);
    }

    /** The size of their copy. */
    static int bytesOf(List<ReadChunk> chunks) {
        int bytes = 0;
        for (ReadChunk chunk : chunks) {
            bytes += chunk.bytes() + chunk.batches() * Chunks.ITEM_HEADER_BYTES;
        }
        return bytes;
    }

    int memoryBytes() {
        return items.capacity() + OVERHEAD_BYTES;
    }

    /** A new reference to the batches that hold the positions from one to another, within its range. */
    Piece retainedPart(long from, long to) {
        if (from == first && to >= end) {
            return new Piece(first, end, count, items.retainedSlice());
        }
        int start = 0;
        while (start < items.writerIndex() && Chunks.endPosition(items, start) <= from) {
            start = Chunks.nextItem(items, start);
        }
        int stop = start;
        int taken = 0;
        for (; stop < items.writerIndex() && Chunks.position(items, stop) < to; taken++) {
            stop = Chunks.nextItem(items, stop);
        }
        return new Piece(from, Math.min(end, to), taken, items.retainedSlice(start, stop - start));
    }

    void release() {
        items.release();
    }
}
