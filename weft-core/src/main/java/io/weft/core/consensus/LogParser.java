package io.weft.core.consensus;

import io.netty.buffer.ByteBuf;
import io.weft.core.consensus.LogFile.Found;
import io.weft.core.consensus.LogFile.Header;
import io.weft.core.consensus.LogFile.Page;
import io.weft.core.host.Disk;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Finds the records in the bytes of a {@link LogFile}, and tells its end from damage and from blocks that could not be read. */
final class LogParser {
    private static final byte[] ZEROS = new byte[64 << 10];

    private LogParser() {}

    static Found parse(ByteBuf bytes, BitSet bad, String cluster) throws IOException {
        boolean hasBadBlock = !bad.isEmpty();
        boolean isEndRead = !hasBadBlock || (long) bad.length() * Disk.BLOCK_BYTES < bytes.writerIndex();
        Found nothing = new Found(null, true, bad, isEndRead, hasBadBlock, 0, 0);
        Records records = new Records();
        // At this place, a zeroed length and checksum make an intact, empty record.
        if (!isRecord(records, bytes, 0, 0) || !payload(bytes, 0).isReadable()) {
            return nothing;
        }
        int version = bytes.getInt(Records.HEADER_BYTES);
        if (version != LogFile.VERSION) {
            throw new IOException("it has format " + version + ". Run the version of Weft that wrote it");
        }
        Header header;
        try {
            header = Wire.read(payload(bytes, 0), Header.class);
        } catch (MalformedException e) {
            // A misdirected write can leave a segment's header here, which is an intact record too.
            return nothing;
        }
        if (!header.cluster().equals(cluster)) {
            throw new IOException("it belongs to cluster '" + header.cluster() + "'. Check cluster.id and the folder");
        }
        List<Change> changes = new ArrayList<>();
        int offset = Records.claimedLength(bytes, 0);
        for (; isRecord(records, bytes, offset, header.salt()); offset += Records.claimedLength(bytes, offset)) {
            changes.addAll(Wire.read(payload(bytes, offset), Page.class).changes());
        }
        if (offset < header.syncedEnd()) {
            return nothing;
        }
        boolean damaged = false;
        int searchEnd = Math.min(zerosFrom(bytes), bytes.writerIndex() - Records.HEADER_BYTES - Long.BYTES + 1);
        for (int at = offset + 1; !damaged && at < searchEnd; at++) {
            damaged = bytes.getLong(at + Records.HEADER_BYTES) == header.salt()
                    && isRecord(records, bytes, at, header.salt());
        }
        boolean isUnread = hasBadBlock
                && (damaged
                        || bad.nextSetBit(0) * (long) Disk.BLOCK_BYTES <= endOfBadRecord(bytes, offset, header.salt()));
        return new Found(Image.of(changes), damaged || isUnread, bad, isEndRead, isUnread, header.salt(), offset);
    }

    /** The log is known to end at a bad record only if all of that could be read, and so could the place of the next. */
    private static long endOfBadRecord(ByteBuf bytes, int offset, long salt) {
        boolean hasBegun = bytes.writerIndex() - offset >= Records.HEADER_BYTES + Long.BYTES
                && bytes.getLong(offset + Records.HEADER_BYTES) == salt;
        return (long) offset
                + (hasBegun ? Math.max(Disk.BLOCK_BYTES, Records.claimedLength(bytes, offset)) : Disk.BLOCK_BYTES);
    }

    /** An offset from which there are only zeros, where no record starts. */
    private static int zerosFrom(ByteBuf bytes) {
        ByteBuffer zeros = ByteBuffer.wrap(ZEROS);
        int from = bytes.writerIndex();
        while (from >= ZEROS.length
                && bytes.nioBuffer(from - ZEROS.length, ZEROS.length).equals(zeros)) {
            from -= ZEROS.length;
        }
        return from;
    }

    private static boolean isRecord(Records records, ByteBuf bytes, int offset, long key) {
        return bytes.writerIndex() - offset >= Records.HEADER_BYTES
                && records.isIntact(bytes, offset, Records.claimedLength(bytes, offset), key, offset);
    }

    private static ByteBuf payload(ByteBuf bytes, int offset) {
        return bytes.slice(offset, Records.claimedLength(bytes, offset)).skipBytes(Records.HEADER_BYTES);
    }
}
