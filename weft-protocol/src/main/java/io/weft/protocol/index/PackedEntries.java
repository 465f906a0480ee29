package io.weft.protocol.index;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * {@link Entries} as a filtered reader gets them: the four fields as varints, with no tag. It may want little of each
 * batch, and has a hole before most, so whole entries would be much of what it receives.
 */
public final class PackedEntries {
    private PackedEntries() {}

    public static void write(ByteBuf out, long segment, int offset, int length, int messages) {
        writeVarint(out, segment);
        writeVarint(out, offset);
        writeVarint(out, length);
        writeVarint(out, messages);
    }

    /** Reads all that is left of a frame. */
    public static ByteBuf unpack(ByteBuf in) {
        ByteBuf entries = Unpooled.buffer(3 * in.readableBytes());
        while (in.isReadable()) {
            Entries.write(entries, readVarint(in), (int) readVarint(in), (int) readVarint(in), (int) readVarint(in));
        }
        return entries;
    }

    private static void writeVarint(ByteBuf out, long value) {
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            out.writeByte((int) rest | 0x80);
        }
        out.writeByte((int) rest);
    }

    private static long readVarint(ByteBuf in) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            require(in.isReadable() && shift < Long.SIZE, "truncated entries");
            byte next = in.readByte();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
