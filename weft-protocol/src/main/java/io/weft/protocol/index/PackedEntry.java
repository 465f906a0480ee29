package io.weft.protocol.index;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The bytes of one entry of a slice, while it is packed or unpacked. A buffer checks its bounds and its reference count at each call,
 * which for numbers of a byte or two is most of the work. So an entry is copied in one call, and its fields are handled in an array.
 */
final class PackedEntry {
    /** Eight {@link Varints varints} of ten bytes, and the fixed fields. */
    private static final int MOST_BYTES = 98;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] bytes = new byte[MOST_BYTES + Long.BYTES];
    private int at;

    void beginWriting() {
        at = 0;
    }

    void endWriting(ByteBuf out) {
        out.writeBytes(bytes, 0, at);
    }

    void beginReading(ByteBuf in) {
        in.getBytes(in.readerIndex(), bytes, 0, Math.min(MOST_BYTES, in.readableBytes()));
        at = 0;
    }

    /** Moves the buffer past what was read, which means nothing unless this returns. */
    void endReading(ByteBuf in) {
        require(at <= in.readableBytes(), "truncated entry in a slice");
        in.readerIndex(in.readerIndex() + at);
    }

    /** Of one to eight bytes, the highest first. */
    void writeFixed(long value, int length) {
        WORDS.set(bytes, at, value << (Long.BYTES - length) * Byte.SIZE);
        at += length;
    }

    long readFixed(int length) {
        long word = (long) WORDS.get(bytes, at);
        at += length;
        return word >>> (Long.BYTES - length) * Byte.SIZE;
    }

    void writeByte(int value) {
        bytes[at++] = (byte) value;
    }

    int readByte() {
        return bytes[at++] & 0xFF;
    }

    void writeVarint(long value) {
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            writeByte((int) rest | 0x80);
        }
        writeByte((int) rest);
    }

    long readVarint() {
        byte next = bytes[at++];
        long value = next & 0x7F;
        for (int shift = 7; next < 0; shift += 7) {
            require(shift < Long.SIZE, "a number in a slice is too long");
            next = bytes[at++];
            value |= (next & 0x7FL) << shift;
        }
        return value;
    }

    void writeSigned(long value) {
        writeVarint(Varints.toZigzag(value));
    }

    long readSigned() {
        return Varints.fromZigzag(readVarint());
    }
}
