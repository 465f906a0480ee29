package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.record.Records;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * How the log lies in an extent. An instance belongs to one thread.
 *
 * <p>A commit begins a block, and is entries and then zeros. An entry is a record, as in {@link Records}, and then new bytes of a
 * segment. The record has the segment (8 bytes), an offset (4), the number of new bytes (4), and any bytes that are carried over
 * from that offset on. New bytes are records themselves, so they need no second checksum.
 *
 * <p>A footer ends the file. It is a record of the {@link RunIndex}, and then that record's length (4).
 */
final class ExtentFormat {
    static final int ENTRY_BYTES = Records.HEADER_BYTES + 16;

    /** An entry's record is never longer. */
    static final int MAX_ENTRY_BYTES = ENTRY_BYTES + Disk.BLOCK_BYTES;

    static final int MAX_COMMIT_BYTES = 2 << 20;

    private final Records records = new Records();

    /** The whole blocks that the footer of an index takes. */
    static int footerBytes(int indexBytes) {
        return wholeBlocks(Records.HEADER_BYTES + indexBytes + Integer.BYTES);
    }

    static int wholeBlocks(int bytes) {
        return bytes + Disk.restOfBlock(bytes);
    }

    /** Adds what goes before new bytes, for a position in the extent. The offset is that of the carried ones. */
    void addEntry(ByteBuf out, long key, int position, long segment, int offset, ByteBuf carried, int newBytes) {
        int at = out.writerIndex();
        out.writeZero(Records.HEADER_BYTES).writeLong(segment).writeInt(offset).writeInt(newBytes);
        out.writeBytes(carried, carried.readerIndex(), carried.readableBytes());
        finishRecord(out, at, key, position);
    }

    /** Whether a buffer has, at an index, the entry of that position. */
    boolean isEntry(ByteBuf bytes, int at, long key, int position) {
        int length = bytes.writerIndex() - at < ENTRY_BYTES ? 0 : Records.claimedLength(bytes, at);
        return length >= ENTRY_BYTES && length <= MAX_ENTRY_BYTES && records.isIntact(bytes, at, length, key, position);
    }

    /** Adds the run of a checked entry to an index, and returns the position after it. */
    static int indexEntry(ByteBuf bytes, int at, int position, RunIndex index) {
        int fields = at + Records.HEADER_BYTES;
        int length = Records.claimedLength(bytes, at) - ENTRY_BYTES + bytes.getInt(fields + 12);
        index.add(bytes.getLong(fields), bytes.getInt(fields + 8), position + ENTRY_BYTES, length);
        return position + ENTRY_BYTES + length;
    }

    ByteBuf footer(long key, RunIndex index) {
        int recordBytes = Records.HEADER_BYTES + index.encodedBytes();
        int bytes = footerBytes(index.encodedBytes());
        int at = bytes - recordBytes - Integer.BYTES;
        ByteBuf out = Unpooled.buffer(bytes).writeZero(at + Records.HEADER_BYTES);
        index.encode(out);
        finishRecord(out, at, ~key, 0);
        return out.writeInt(recordBytes);
    }

    /** Null if the extent has no footer, or a damaged one. It blocks. */
    @Nullable
    RunIndex readFooter(Disk.Reader file, Extent extent) throws IOException {
        ByteBuf end = readEnd(file, extent, 4 * Disk.BLOCK_BYTES);
        int length = end.writerIndex() < Integer.BYTES ? 0 : end.getInt(end.writerIndex() - Integer.BYTES);
        if (length < Records.HEADER_BYTES || length > MAX_COMMIT_BYTES) {
            return null;
        }
        if (length + Integer.BYTES > end.writerIndex()) {
            end = readEnd(file, extent, length + Integer.BYTES);
        }
        int at = end.writerIndex() - Integer.BYTES - length;
        return at >= 0 && records.isIntact(end, at, length, ~extent.key, 0)
                ? RunIndex.decode(end.slice(at + Records.HEADER_BYTES, length - Records.HEADER_BYTES))
                : null;
    }

    private static ByteBuf readEnd(Disk.Reader file, Extent extent, int mostBytes) throws IOException {
        int length = (int) Math.min(mostBytes, extent.fileBytes);
        ByteBuf end = Unpooled.buffer(length);
        file.read(extent.fileBytes - length, end, length);
        return end;
    }

    private void finishRecord(ByteBuf out, int at, long key, int position) {
        int payloadBytes = out.writerIndex() - at - Records.HEADER_BYTES;
        int crc = records.crc(out, at + Records.HEADER_BYTES, payloadBytes);
        Records.setHeader(out, at, key, position, payloadBytes, crc);
    }
}
