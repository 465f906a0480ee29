package io.weft.core.epoch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.index.Entries;
import io.weft.protocol.index.SlicePacking;

/**
 * The outer layout of a slice: a version byte, the number of entries, the entries, and then the shard's own records.
 * Readers get the entries and never the rest, which only shards understand.
 *
 * <p>Version 1 has a count (4) and plain {@link Entries}. Version 2, from format 4 on, has varints for the count and for the length
 * of the entries, which are in a {@link SlicePacking}. {@link SliceWriter} writes both, and {@link SliceEntries} reads both.
 */
public final class Slice {
    public static final int HEADER_BYTES = 5;
    static final int PLAIN = 1;
    static final int PACKED = 2;

    private Slice() {}

    /** A slice that stands for a lost one: one hole, and no records. */
    public static ByteBuf hole(int messages) {
        ByteBuf out = Unpooled.buffer().writeByte(PLAIN).writeInt(1);
        Entries.write(out, 0, 0, 0, messages);
        Entries.setHole(out, HEADER_BYTES);
        return out;
    }
}
