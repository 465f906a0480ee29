package io.weft.core.consensus;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.consensus.Change.Entry;

/**
 * Packs the data of entries into large arrays. Entries last until the next snapshot, so the collector would copy each of them twice
 * within its pauses, and it never moves an array this large. An array is freed with the last entry in it.
 */
final class EntryArena {
    /** With its header, it fills one region of a node's heap. */
    private static final int MOST_BLOCK_BYTES = (2 << 20) - 64;

    private ByteBuf block = Unpooled.EMPTY_BUFFER;

    Entry keep(Entry entry) {
        ByteBuf data = entry.data();
        if (data == null || data.readableBytes() > MOST_BLOCK_BYTES / 8) {
            return entry.copy();
        }
        int length = data.readableBytes();
        if (block.writableBytes() < length) {
            block = Unpooled.wrappedBuffer(new byte[Math.min(MOST_BLOCK_BYTES, 2 * block.capacity() + length)])
                    .clear();
        }
        ByteBuf kept = block.writeBytes(data, data.readerIndex(), length).readSlice(length);
        return new Entry(entry.index(), entry.term(), kept, null);
    }
}
