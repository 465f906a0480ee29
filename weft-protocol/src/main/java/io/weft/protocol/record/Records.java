package io.weft.protocol.record;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a record in a segment: a version byte, three zero bytes, the payload's length, a checksum, the payload.
 *
 * <p>The checksum is the payload's CRC-32C mixed with the record's place. So bytes left over in a reused file, or served
 * from a wrong offset, never pass, and a broker can keep the checksum that the publisher computed.
 *
 * <p>An instance holds a checksum's scratch state, so it belongs to one thread.
 */
public final class Records {
    public static final int HEADER_BYTES = 12;

    /** The longest record, header included, and the longest range that can be fetched at once. */
    public static final int MAX_BYTES = 30 << 20;

    /** A segment's lane is in the low bits of its id. Connections that append to it ask for that lane. */
    public static final int LANE_BITS = 3;

    private static final int VERSION_WORD = 1 << 24;

    private static final int COPIED_BYTES = 2 << 10;
    /** A shorter record is read in less time than it takes to join its checksum. */
    private static final int JOINED_BYTES = 8 << 10;

    private final CRC32C crc = new CRC32C();
    private @Nullable ByteBuffer copy;

    public static int lane(long segment) {
        return (int) segment & ((1 << LANE_BITS) - 1);
    }

    public int crc(ByteBuf bytes, int index, int length) {
        crc.reset();
        if (bytes.hasArray()) {
            crc.update(bytes.array(), bytes.arrayOffset() + index, length);
        } else {
            crc.update(
                    bytes.nioBufferCount() == 1
                            ? bytes.internalNioBuffer(index, length)
                            : bytes.nioBuffer(index, length));
        }
        return (int) crc.getValue();
    }

    /** The same for one of many ranges of a {@link #view}. A slice of a buffer would make an object for each range. */
    public int crc(ByteBuffer view, int index, int length) {
        crc.reset();
        crc.update(view.limit(index + length).position(index));
        return (int) crc.getValue();
    }

    /** A view with the buffer's own indexes, good for as long as the buffer is. */
    public static ByteBuffer view(ByteBuf bytes) {
        ByteBuffer view = bytes.nioBuffer(0, bytes.writerIndex());
        return view.position() == 0 ? view : view.slice();
    }

    /** As {@link #view}, but good only until the next call. A small buffer is copied, which makes no object. */
    public ByteBuffer briefView(ByteBuf bytes) {
        if (bytes.writerIndex() > COPIED_BYTES) {
            return view(bytes);
        }
        if (copy == null) {
            copy = ByteBuffer.allocate(COPIED_BYTES);
        }
        bytes.getBytes(0, copy.array(), 0, bytes.writerIndex());
        return copy;
    }

    public static void setHeader(ByteBuf out, int index, long segment, int offset, int payloadBytes, int payloadCrc) {
        setUnplacedHeader(out, index, payloadBytes, payloadCrc);
        togglePlace(out, index, segment, offset);
    }

    /** Writes the header of a record whose place is not known yet. */
    public static void setUnplacedHeader(ByteBuf out, int index, int payloadBytes, int payloadCrc) {
        out.setInt(index, VERSION_WORD);
        out.setInt(index + 4, payloadBytes);
        out.setInt(index + 8, payloadCrc);
    }

    /** Mixes a place into a record's checksum. Doing it again takes that place out. */
    public static void togglePlace(ByteBuf bytes, int index, long segment, int offset) {
        bytes.setInt(index + 8, bytes.getInt(index + 8) ^ place(segment, offset, bytes.getInt(index + 4)));
    }

    /** The CRC-32C of the payload of an intact record, as its writer gave it. */
    public static int payloadCrc(ByteBuf bytes, int index, long segment, int offset) {
        return bytes.getInt(index + 8) ^ place(segment, offset, bytes.getInt(index + 4));
    }

    /** The length, header included, that the record at an index claims. It means nothing until the record is checked. */
    public static int claimedLength(ByteBuf bytes, int index) {
        return HEADER_BYTES + bytes.getInt(index + 4);
    }

    /** Whether {@code length} bytes at an index are the whole, undamaged record of that place. */
    public boolean isIntact(ByteBuf bytes, int index, int length, long segment, int offset) {
        return isIntact(bytes, view(bytes), index, length, segment, offset);
    }

    public boolean isIntact(ByteBuf bytes, ByteBuffer view, int index, int length, long segment, int offset) {
        int payloadBytes = length - HEADER_BYTES;
        return length >= HEADER_BYTES
                && length <= bytes.writerIndex() - index
                && bytes.getInt(index) == VERSION_WORD
                && bytes.getInt(index + 4) == payloadBytes
                && bytes.getInt(index + 8)
                        == (crc(view, index + HEADER_BYTES, payloadBytes) ^ place(segment, offset, payloadBytes));
    }

    /** How many of a buffer's readable bytes, from the first, are whole and undamaged records from that place on. */
    public int intactPrefix(ByteBuf bytes, long segment, int offset) {
        ByteBuffer view = view(bytes);
        int intact = 0;
        while (bytes.readableBytes() - intact >= HEADER_BYTES) {
            int index = bytes.readerIndex() + intact;
            int length = claimedLength(bytes, index);
            if (!isIntact(bytes, view, index, length, segment, offset + intact)) {
                break;
            }
            intact += length;
        }
        return intact;
    }

    /**
     * The CRC-32C of a buffer of whole records from that place on. Long payloads are not read, since their headers have their checksums.
     * So whoever checks the result checks those payloads against what their publishers computed.
     */
    public int crcOfRecords(ByteBuf records, long segment, int offset) {
        int all = 0;
        int unread = 0;
        for (int at = 0, length; at < records.writerIndex(); at += length) {
            length = claimedLength(records, at);
            if (length >= JOINED_BYTES) {
                int before = at + HEADER_BYTES - unread;
                all = Crcs.join(all, crc(records, unread, before), before);
                all = Crcs.join(all, payloadCrc(records, at, segment, offset + at), length - HEADER_BYTES);
                unread = at + length;
            }
        }
        int rest = records.writerIndex() - unread;
        return rest == 0 ? all : Crcs.join(all, crc(records, unread, rest), rest);
    }

    private static int place(long segment, int offset, int payloadBytes) {
        return (int) mix(mix(segment) ^ ((long) offset << 32 | payloadBytes));
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 32) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L;
        return mixed ^ mixed >>> 32;
    }
}
