package io.weft.protocol.index;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;

/** Numbers in seven bits a byte, lowest first. */
public final class Varints {
    private Varints() {}

    public static void write(ByteBuf out, long value) {
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            out.writeByte((int) rest | 0x80);
        }
        out.writeByte((int) rest);
    }

    public static long read(ByteBuf in) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            require(in.isReadable() && shift < Long.SIZE, "truncated number");
            byte next = in.readByte();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    /** In zigzag form, so that a small negative number is short too. */
    public static void writeSigned(ByteBuf out, long value) {
        write(out, toZigzag(value));
    }

    public static long readSigned(ByteBuf in) {
        return fromZigzag(read(in));
    }

    static long toZigzag(long value) {
        return value << 1 ^ value >> 63;
    }

    static long fromZigzag(long zigzag) {
        return zigzag >>> 1 ^ -(zigzag & 1);
    }
}
