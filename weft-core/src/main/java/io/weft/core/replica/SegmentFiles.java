package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.util.regex.Pattern;

/**
 * How segments lie in files.
 *
 * <p>A file is a header and then the segment's bytes. {@code N.open} is created ahead of need, and its header says which
 * segment it has been taken for, if any. So the first sync of a segment's bytes makes it findable, with no sync of the
 * folder. Once closed it is renamed {@code SEGMENT.segment}, so a start reads no header of a closed segment.
 */
public final class SegmentFiles {
    /** A record, as in {@link Records}, whose payload is the version (4 bytes), the segment (8) and 8 zero bytes. */
    public static final int HEADER_BYTES = 32;

    /** What the header of a free file holds. No segment has this id. */
    static final long NO_SEGMENT = 0;

    private static final int VERSION = 1;
    private static final Pattern OPEN = Pattern.compile("\\d{1,18}\\.open");
    private static final Pattern SEALED = Pattern.compile("\\d{1,18}\\.segment");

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
