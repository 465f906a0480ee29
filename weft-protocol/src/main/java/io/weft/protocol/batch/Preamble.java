package io.weft.protocol.batch;

import io.netty.buffer.ByteBuf;
import java.util.BitSet;

/**
 * What must be known of compressed bodies without expanding them. It is one of zstd's skippable frames, at the start of the stored
 * bodies, so readers of every release pass over it.
 *
 * <pre>
 * magic (4) and length of the rest (4), both little-endian
 * codec (1)  Kafka's number for the compression in which the batch was produced, or 0
 * unpinned   a bit for each message that is not pinned, lowest first. Zero bytes at the end are left out
 * </pre>
 *
 * A compressed batch without one has no pins and no codec.
 */
final class Preamble {

    private static final int MAGIC = 0x184D2A57;
    private static final int CODEC_AT = 2 * Integer.BYTES;
    private static final int BITS_AT = CODEC_AT + 1;

    private final int codec;
    private final byte[] unpinned;

    Preamble(int codec, BitSet pinned, int messages) {
        BitSet others = (BitSet) pinned.clone();
        others.flip(0, messages);
        this.codec = codec;
        this.unpinned = others.toByteArray();
    }

    int bytes() {
        return BITS_AT + unpinned.length;
    }

    void write(ByteBuf out) {
        out.writeIntLE(MAGIC).writeIntLE(bytes() - CODEC_AT).writeByte(codec).writeBytes(unpinned);
    }

    /** The size of the one with which so many bytes at an index begin, or 0. */
    static int bytesAt(ByteBuf stored, int index, int length) {
        int rest = length >= BITS_AT && stored.getIntLE(index) == MAGIC ? stored.getIntLE(index + Integer.BYTES) : 0;
        return rest > 0 && rest <= length - CODEC_AT ? CODEC_AT + rest : 0;
    }

    static int codec(ByteBuf stored, int index) {
        return stored.getUnsignedByte(index + CODEC_AT);
    }

    static boolean isPinned(ByteBuf stored, int index, int preambleBytes, int message) {
        int at = BITS_AT + message / Byte.SIZE;
        return at >= preambleBytes || (stored.getByte(index + at) >> message % Byte.SIZE & 1) == 0;
    }
}
