package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.util.regex.Pattern;

/**
 * How a copy lies in a file of its own: a header, and then the segment's bytes at their offsets.
 *
 * <p>{@code SEGMENT.segment} has all of a sealed copy. {@code SEGMENT.part} lacks the bytes that are still in the log. Once sealed
 * it is {@code SEGMENT.BYTES.part}, with the number of those, by which a start sees that no extent is missing. {@code N.open} is being
 * imported, or was open under an earlier release, and only its header says which segment it has, if any.
 */
public final class SegmentFiles {
    /** A record, as in {@link Records}, whose payload is the version (4 bytes), the segment (8) and 8 zero bytes. */
    public static final int HEADER_BYTES = 32;

    /** What a missing header names. No segment has this id. */
    static final long NO_SEGMENT = 0;

    private static final int VERSION = 1;
    private static final Pattern OPEN = Pattern.compile("\\d{1,18}\\.open");
    private static final Pattern SEALED = Pattern.compile("\\d{1,18}\\.segment");
    private static final Pattern PART = Pattern.compile("\\d{1,18}(\\.\\d{1,10})?\\.part");

    /** The file is whole, and this release cannot read it. */
    static final class LaterVersionException extends IOException {
        private static final long serialVersionUID = 1;

        LaterVersionException() {
            super("a segment file is from a later version of Weft: run that version");
        }
    }

    private SegmentFiles() {}

    static String openName(long number) {
        return number + ".open";
    }

    static String sealedName(long segment) {
        return segment + ".segment";
    }

    static String partName(long segment) {
        return segment + ".part";
    }

    static String sealedPartName(long segment, int bytesInLog) {
        return segment + "." + bytesInLog + ".part";
    }

    /** The segment's first offset in the block of the file that has this one. */
    static int blockStart(int offset) {
        return (int) Math.max(0, (((long) offset + HEADER_BYTES) & -Disk.BLOCK_BYTES) - HEADER_BYTES);
    }

    static boolean isPartName(String name) {
        return PART.matcher(name).matches();
    }

    static boolean isOpenName(String name) {
        return OPEN.matcher(name).matches();
    }

    static boolean isSealedName(String name) {
        return SEALED.matcher(name).matches();
    }

    static long number(String name) {
        return Long.parseLong(name.substring(0, name.indexOf('.')));
    }

    public static ByteBuf header(long segment) {
        int payloadBytes = HEADER_BYTES - Records.HEADER_BYTES;
        ByteBuf header = Unpooled.buffer(HEADER_BYTES).writeZero(Records.HEADER_BYTES);
        header.writeInt(VERSION).writeLong(segment).writeLong(0);
        int crc = new Records().crc(header, Records.HEADER_BYTES, payloadBytes);
        Records.setHeader(header, 0, NO_SEGMENT, 0, payloadBytes, crc);
        return header;
    }

    /** The segment that a header names. A missing or torn header names none. */
    public static long readHeader(Disk.Reader file) throws IOException {
        ByteBuf header = Unpooled.buffer(HEADER_BYTES);
        file.read(0, header, HEADER_BYTES);
        if (!new Records().isIntact(header, 0, HEADER_BYTES, NO_SEGMENT, 0)) {
            return NO_SEGMENT;
        }
        if (header.getInt(Records.HEADER_BYTES) != VERSION) {
            throw new LaterVersionException();
        }
        return header.getLong(Records.HEADER_BYTES + Integer.BYTES);
    }
}
