package io.weft.protocol.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.record.Records;
import java.util.zip.CRC32C;

/**
 * A <em>filler</em> stands for a record that never got a position, and has been thinned out. It has the same place and length, and a
 * checksum of its own, so whatever copies or checks a segment takes it like any other record. Its payload is {@link DigestRows} of no
 * message, and then zeros, so every release passes over it.
 */
public final class Fillers {
    /** Every batch is longer, and so are all rows. */
    private static final int LEAST_BYTES = Records.HEADER_BYTES + Long.BYTES;

    private static final long FIRST_WORD = (long) DigestRows.VERSION << (Long.SIZE - Byte.SIZE);
    private static final byte[] ZEROS = new byte[8 << 10];

    private Fillers() {}

    /** Whether a buffer has a whole one at an index. It does not look at the checksum. */
    public static boolean isAt(ByteBuf records, int index) {
        int left = records.writerIndex() - index;
        int length = left < LEAST_BYTES ? 0 : Records.claimedLength(records, index);
        if (length < LEAST_BYTES || length > left || records.getLong(index + Records.HEADER_BYTES) != FIRST_WORD) {
            return false;
        }
        int end = index + length;
        int at = index + LEAST_BYTES;
        while (at + Long.BYTES <= end && records.getLong(at) == 0) {
            at += Long.BYTES;
        }
        while (at < end && records.getByte(at) == 0) {
            at++;
        }
        return at == end;
    }

    /** Adds some bytes of the filler that has a length and a place: after so many that are skipped, so many that are wanted. */
    public static void addPart(ByteBuf out, long segment, int offset, int length, int skipped, int wanted) {
        int ofHead = Math.max(0, Math.min(wanted, LEAST_BYTES - skipped));
        if (ofHead > 0) {
            out.writeBytes(head(segment, offset, length), skipped, ofHead);
        }
        out.writeZero(wanted - ofHead);
    }

    private static ByteBuf head(long segment, int offset, int length) {
        ByteBuf head = Unpooled.wrappedBuffer(new byte[LEAST_BYTES]).setLong(Records.HEADER_BYTES, FIRST_WORD);
        CRC32C crc = new CRC32C();
        crc.update(head.array(), Records.HEADER_BYTES, Long.BYTES);
        for (int left = length - LEAST_BYTES; left > 0; left -= ZEROS.length) {
            crc.update(ZEROS, 0, Math.min(left, ZEROS.length));
        }
        Records.setHeader(head, 0, segment, offset, length - Records.HEADER_BYTES, (int) crc.getValue());
        return head;
    }
}
