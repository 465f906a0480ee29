package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.index.Fillers;
import io.weft.protocol.index.Varints;
import io.weft.protocol.record.Records;
import java.io.IOException;

/**
 * Writes a copy into a file of its own, and leaves out the {@link Fillers}. With none, that is the plain file of {@link SegmentFiles}.
 *
 * <p>Otherwise the file is <em>thin</em>. After its header come <em>pages</em>, each of which is the bytes that are kept of a stretch of the
 * segment, and then a record that lists the stretch's <em>pieces</em>. A piece is one filler or a run of other records, and is listed as a varint: twice
 * its length, plus one for a filler. The last record is the directory. For each page it has the offset at which the stretch ends (4), and the
 * position (4) and length (4) of its list. These records are checksummed with the inverted segment and their position.
 */
final class ThinWriter {
    static final int DIRECTORY_ENTRY_BYTES = 3 * Integer.BYTES;

    private static final int PAGE_PIECES = 2048;

    private final Disk.File file;
    private final long segment;
    private final Records checksums = new Records();
    private final ByteBuf pieces = Unpooled.buffer(0);
    private final ByteBuf directory = Unpooled.buffer(0);
    private int pieceCount;

    /** The segment's offset up to which pieces have been listed. */
    private int listedEnd;

    private int fillerBytes;
    private int listBytes;

    ThinWriter(Disk.File file, long segment) {
        this.file = file;
        this.segment = segment;
    }

    /** What it has left out. */
    int fillerBytes() {
        return fillerBytes;
    }

    /** Gives what the file is to get of the next whole records, which may be that very buffer. */
    Packed pack(int offset, ByteBuf records) {
        Packed plain = new Packed(position(offset), records);
        ByteBuf out = null;
        int kept = records.readerIndex();
        for (int at = kept, length; records.writerIndex() - at >= Records.HEADER_BYTES; at += length) {
            length = Records.claimedLength(records, at);
            if (length < Records.HEADER_BYTES || length > records.writerIndex() - at) {
                break;
            }
            if (Fillers.isAt(records, at)) {
                out = (out == null ? Unpooled.buffer() : out).writeBytes(records, kept, at - kept);
                kept = at + length;
                addFiller(offset + at - records.readerIndex(), length, out);
            }
        }
        return out == null
                ? plain
                : new Packed(plain.position, out.writeBytes(records, kept, records.writerIndex() - kept));
    }

    record Packed(int position, ByteBuf bytes) {}

    /** Writes what follows the last record, and the header. */
    void finish(int length) throws IOException {
        if (fillerBytes == 0) {
            file.write(0, SegmentFiles.header(segment));
            return;
        }
        int position = position(length);
        ByteBuf out = Unpooled.buffer();
        listUpTo(length, false);
        endPage(out);
        int directoryAt = position(length);
        int directoryBytes = addRecord(directory, directoryAt, out);
        file.write(position, out);
        file.write(0, SegmentFiles.thinHeader(segment, directoryAt, directoryBytes));
    }

    private int position(int offset) {
        return SegmentFiles.HEADER_BYTES + offset - fillerBytes + listBytes;
    }

    private void addFiller(int offset, int length, ByteBuf out) {
        listUpTo(offset, false);
        listUpTo(offset + length, true);
        fillerBytes += length;
        if (pieceCount >= PAGE_PIECES) {
            endPage(out);
        }
    }

    private void listUpTo(int end, boolean isFiller) {
        if (end > listedEnd) {
            Varints.write(pieces, 2L * (end - listedEnd) + (isFiller ? 1 : 0));
            pieceCount++;
            listedEnd = end;
        }
    }

    private void endPage(ByteBuf out) {
        if (pieceCount > 0) {
            int position = position(listedEnd);
            int length = addRecord(pieces, position, out);
            directory.writeInt(listedEnd).writeInt(position).writeInt(length);
            listBytes += length;
            pieces.clear();
            pieceCount = 0;
        }
    }

    private int addRecord(ByteBuf payload, int position, ByteBuf out) {
        int at = out.writerIndex();
        int bytes = payload.writerIndex();
        out.writeZero(Records.HEADER_BYTES).writeBytes(payload, 0, bytes);
        Records.setHeader(out, at, ~segment, position, bytes, checksums.crc(payload, 0, bytes));
        return Records.HEADER_BYTES + bytes;
    }
}
