package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the journals that releases up to 0.3 left, and their tail files, which are journals of one entry.
 *
 * <p>A file is a header and then entries. The header is a record, as in {@link Records}, of the version (4 bytes) and a random
 * key (8). An entry is a record of a segment (8), an offset (4) and a length (4), and then so many bytes of the segment's own
 * records. Its checksum is mixed with the key, so nothing that is left from the file's last use passes for an entry.
 *
 * <p>From version 2, each commit begins a block, and an entry's record may go on with the number of the
 * copy's file (8), and its bytes from the start of a block up to the offset.
 */
final class JournalFiles {
    private static final int HEADER_BYTES = Records.HEADER_BYTES + 12;

    private static final int ENTRY_BYTES = Records.HEADER_BYTES + 16;
    private static final int VERSION = 2;
    private static final long HEADER_KEY = 0;
    private static final Pattern NAME = Pattern.compile("journal\\.\\d\\.[01]|tail\\.\\d{1,18}");

    private final Records records = new Records();
    private boolean readAll = true;

    /**
     * Checked bytes of a copy's file.
     *
     * @param fileName the name that the file had, if the entry says
     */
    record Piece(long segment, @Nullable String fileName, long fileOffset, ByteBuf bytes) {}

    static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    static boolean isTail(String name) {
        return name.startsWith("tail.");
    }

    /** What a file holds up to its first damage, in order. It blocks. */
    List<Piece> read(Disk.File file, String name) throws IOException {
        int size = (int) file.size();
        ByteBuf bytes = Unpooled.buffer(size);
        readAll &= StoredRecords.readAroundBadBlocks(file, name, bytes, size) == size;
        List<Piece> pieces = new ArrayList<>();
        if (!records.isIntact(bytes, 0, HEADER_BYTES, HEADER_KEY, 0)) {
            return pieces;
        }
        if (bytes.getInt(Records.HEADER_BYTES) > VERSION) {
            throw new IllegalStateException("the journal is from a later version of Weft: run that version");
        }
        long key = bytes.getLong(Records.HEADER_BYTES + Integer.BYTES);
        bytes.readerIndex(HEADER_BYTES);
        // A tail file has no random key, so what follows its one entry could be made to pass for another.
        for (boolean more = true; more && findEntry(bytes, key); more = !isTail(name)) {
            ByteBuf entry = bytes.readSlice(Records.claimedLength(bytes, bytes.readerIndex()));
            long segment = entry.skipBytes(Records.HEADER_BYTES).readLong();
            int offset = entry.readInt();
            ByteBuf added = bytes.readSlice(Math.min(entry.readInt(), bytes.readableBytes()));
            long fileOffset = (long) SegmentFiles.HEADER_BYTES + offset;
            if (entry.isReadable()) {
                String fileName = SegmentFiles.openName(entry.readLong());
                pieces.add(new Piece(segment, fileName, fileOffset - entry.readableBytes(), entry.slice()));
            }
            pieces.add(
                    new Piece(segment, null, fileOffset, added.slice(0, records.intactPrefix(added, segment, offset))));
        }
        return pieces;
    }

    /** Whether {@link #read} could read every block. */
    boolean hasReadAll() {
        return readAll;
    }

    /** Whether an entry follows, at once or at the next block, to which it then skips. */
    private boolean findEntry(ByteBuf bytes, long key) {
        return isAtEntry(bytes, key)
                || isAtEntry(
                        bytes.skipBytes(Math.min(Disk.restOfBlock(bytes.readerIndex()), bytes.readableBytes())), key);
    }

    private boolean isAtEntry(ByteBuf bytes, long key) {
        int at = bytes.readerIndex();
        return bytes.readableBytes() >= ENTRY_BYTES
                && Records.claimedLength(bytes, at) >= ENTRY_BYTES
                && records.isIntact(bytes, at, Records.claimedLength(bytes, at), key, at);
    }
}
