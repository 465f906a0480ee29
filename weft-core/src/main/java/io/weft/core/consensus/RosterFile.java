package io.weft.core.consensus;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Wire;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Roster} in one checksummed record. A damaged one counts as missing, which is what an old disk would show. Every call
 * blocks.
 */
final class RosterFile {
    private static final String NAME = "roster";
    private static final String NEXT = "roster.next";
    private static final long KEY = 0x524F_5354_4553L;

    private RosterFile() {}

    /** With {@code isUnread} there is a file, which could not be read. */
    record Found(@Nullable Roster roster, boolean isUnread) {}

    static Found read(Disk folder) throws IOException {
        if (!folder.list().contains(NAME)) {
            return new Found(null, false);
        }
        try (Disk.File file = folder.openExisting(NAME)) {
            int size = (int) Math.min(file.size(), Change.PAGE_BYTES);
            ByteBuf bytes = Unpooled.buffer(size);
            boolean isUnread = StoredRecords.readAroundBadBlocks(file, NAME, bytes, size) < size;
            return size > Records.HEADER_BYTES && new Records().isIntact(bytes, 0, size, KEY, 0)
                    ? new Found(Wire.read(bytes.skipBytes(Records.HEADER_BYTES), Roster.class), false)
                    : new Found(null, isUnread);
        }
    }

    static void write(Disk folder, Roster roster) throws IOException {
        ByteBuf bytes = Unpooled.buffer().writeZero(Records.HEADER_BYTES);
        Wire.write(bytes, Roster.class, roster);
        int length = bytes.readableBytes() - Records.HEADER_BYTES;
        Records.setHeader(bytes, 0, KEY, 0, length, new Records().crc(bytes, Records.HEADER_BYTES, length));
        try (Disk.File file = folder.open(NEXT)) {
            file.truncate(0);
            file.write(0, bytes);
            file.sync();
        }
        folder.rename(NEXT, NAME);
        folder.syncFolder();
    }

    static void delete(Disk folder) throws IOException {
        if (folder.list().contains(NAME)) {
            folder.delete(NAME);
            folder.syncFolder();
        }
    }
}
