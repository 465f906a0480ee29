package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a copy lies in a file of its own: a header, and then the segment's bytes at their offsets.
 *
 * <p>{@code SEGMENT.segment} has all of a sealed copy. {@code SEGMENT.part} lacks the bytes that are still in the log. Once sealed
 * it is {@code SEGMENT.BYTES.part}, with the number of those, by which a start sees that no extent is missing. {@code N.open} is being
 * imported, or was open under an earlier release, and only its header says which segment it has, if any. {@code SEGMENT.BYTES.N.thin} is
 * sealed too, lacks so many bytes of fillers, and lies as {@link ThinWriter} says.
 */
public final class SegmentFiles {
    /** A record, as in {@link Records}, whose payload is the version (4 bytes), the segment (8) and 8 bytes that only a thin file uses. */
    public static final int HEADER_BYTES = 32;

    /** What a missing header names. No segment has this id. */
    static final long NO_SEGMENT = 0;

    private static final int VERSION = 1;

    /** Its header ends with the position (4) and the length (4) of its directory. */
    private static final int THIN_VERSION = 2;

    private static final Pattern THIN = Pattern.compile("\\d{1,18}\\.\\d{1,10}\\.\\d{1,18}\\.thin");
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

    record Place(int position, int length) {}

    private SegmentFiles() {}

    static String thinName(long segment, int fillerBytes, long number) {
        return segment + "." + fillerBytes + "." + number + ".thin";
    }

    static boolean isThinName(String name) {
        return THIN.matcher(name).matches();
    }

    static int fillerBytes(String name) {
        return isThinName(name) ? (int) field(name, 1) : 0;
    }

    /** The N of a name that has one, or else 0. No two files have the same. */
    static long fileNumber(String name) {
        return isThinName(name) ? field(name, 2) : isOpenName(name) ? number(name) : 0;
    }

    private static long field(String name, int index) {
        return Long.parseLong(name.split("\\.", -1)[index]);
    }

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
        return SEALED.matcher(name).matches() || isThinName(name);
    }

    static long number(String name) {
        return Long.parseLong(name.substring(0, name.indexOf('.')));
    }

    public static ByteBuf header(long segment) {
        return header(VERSION, segment, 0, 0);
    }

    static ByteBuf thinHeader(long segment, int directoryAt, int directoryBytes) {
        return header(THIN_VERSION, segment, directoryAt, directoryBytes);
    }

    private static ByteBuf header(int version, long segment, int directoryAt, int directoryBytes) {
        int payloadBytes = HEADER_BYTES - Records.HEADER_BYTES;
        ByteBuf header = Unpooled.buffer(HEADER_BYTES).writeZero(Records.HEADER_BYTES);
        header.writeInt(version).writeLong(segment).writeInt(directoryAt).writeInt(directoryBytes);
        int crc = new Records().crc(header, Records.HEADER_BYTES, payloadBytes);
        Records.setHeader(header, 0, NO_SEGMENT, 0, payloadBytes, crc);
        return header;
    }

    /** The segment that a header names. A missing or torn header names none, and neither does that of a thin file, which counts only under its name. */
    public static long readHeader(Disk.Reader file) throws IOException {
        ByteBuf fields = readFields(file);
        if (fields == null || fields.getInt(Records.HEADER_BYTES) == THIN_VERSION) {
            return NO_SEGMENT;
        }
        if (fields.readInt() != VERSION) {
            throw new LaterVersionException();
        }
        return fields.readLong();
    }

    /** Where the directory is, or null unless the file begins as a thin one of that segment does. */
    static @Nullable Place readThinHeader(Disk.Reader file, long segment) throws IOException {
        ByteBuf fields = readFields(file);
        return fields != null && fields.readInt() == THIN_VERSION && fields.readLong() == segment
                ? new Place(fields.readInt(), fields.readInt())
                : null;
    }

    private static @Nullable ByteBuf readFields(Disk.Reader file) throws IOException {
        ByteBuf header = Unpooled.buffer(HEADER_BYTES);
        file.read(0, header, HEADER_BYTES);
        return new Records().isIntact(header, 0, HEADER_BYTES, NO_SEGMENT, 0)
                ? header.skipBytes(Records.HEADER_BYTES)
                : null;
    }
}
