package io.weft.core.epoch;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.index.Entries;

/**
 * The outer layout of a slice: a version byte, the number of entries, the {@link Entries}, and then the shard's own
 * records. Readers get the entries and never the rest, which only shards understand.
 */
public final class Slice {
    public static final int HEADER_BYTES = 5;

    private static final int VERSION = 1;

    private Slice() {}

    public static void writeHeader(ByteBuf out, int entries) {
        out.writeByte(VERSION).writeInt(entries);
    }

    /** A slice that stands for a lost one: one hole, and no records. */
    public static ByteBuf hole(int messages) {
        ByteBuf out = Unpooled.buffer();
        writeHeader(out, 1);
        Entries.write(out, 0, 0, 0, messages);
        Entries.setHole(out, HEADER_BYTES);
        return out;
    }

    /** Where the entries end, and the shard's records begin, in the slice at an index. */
    public static int entriesEnd(ByteBuf bytes, int index) {
        require(bytes.getByte(index) == VERSION, "unknown slice version");
        return index + HEADER_BYTES + bytes.getInt(index + 1) * Entries.BYTES;
    }
}
