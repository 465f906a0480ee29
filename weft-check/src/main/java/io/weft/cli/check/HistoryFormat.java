package io.weft.cli.check;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A history file is {@link #MAGIC}, {@link #VERSION} and then blocks. A block is its length, its CRC32C and events. An
 * event is a {@link Kind}'s ordinal and the arguments of its {@link History} method. Each number is a zigzag varint of
 * the difference from the same argument of the block's last event of that kind. A string is a length and UTF-8. An
 * empty block ends a file that was closed properly.
 */
final class HistoryFormat {
    static final long MAGIC = 0x5745465448495354L; // "WEFTHIST"
    static final int VERSION = 1;
    static final int BLOCK_HEADER_BYTES = 8;
    static final int MAX_BLOCK_BYTES = 64 * 1024;
    static final int MAX_GROUP_BYTES = 512;
    static final int MAX_EVENT_BYTES = MAX_GROUP_BYTES + 128;
    static final int MAX_ARGUMENTS = 9;

    enum Kind {
        CLOCK,
        WAIVE,
        PUBLISHED,
        RESUMED,
        FINISHED,
        READER_OPENED,
        READ,
        DAMAGED,
        TRIMMED,
        REACHED,
        END_SEEN,
        FIRST_TAG
    }

    private HistoryFormat() {}

    static long[][] noPreviousArguments() {
        return new long[Kind.values().length][MAX_ARGUMENTS];
    }

    static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    static void putVarint(ByteBuffer out, long value) {
        long rest = value << 1 ^ value >> 63;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            out.put((byte) (rest | 0x80));
        }
        out.put((byte) rest);
    }

    static long getVarint(ByteBuffer in) {
        long zigzag = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = in.get();
            zigzag |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return zigzag >>> 1 ^ -(zigzag & 1);
            }
        }
    }
}
