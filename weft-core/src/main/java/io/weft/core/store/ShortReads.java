package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.core.host.Disk;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts the short reads of each piece of the log, for any thread. Filtered readers that are behind each want a message here and
 * there, and a request to the disk for each would leave it no time for commits. So a piece that is asked for twice is read whole,
 * and the page cache serves the rest. A rare topic still costs only its own pages.
 *
 * <p>Pieces push each other out of a table of fixed size, and threads may overwrite each other's counts. That costs only a read.
 */
final class ShortReads {
    static final int PIECE_BYTES = 128 << 10;

    /** A count begins again after so many, since the page cache may have dropped the piece. */
    private static final int COUNTS = 128;

    /** A piece's hash, with its count in the lowest bits. */
    private final AtomicLongArray table = new AtomicLongArray(8192);

    /** Call it before reading some bytes of a piece through the page cache. {@code fileKey} tells the file from others. */
    void prepare(
            Disk.Reader file,
            long fileKey,
            long position,
            int pieceBytes,
            int wantedBytes,
            ByteBufAllocator allocator) {
        if (wantedBytes < pieceBytes / 4 && isSecond(HashCommon.murmurHash3(HashCommon.mix(fileKey) + position))) {
            ByteBuf unused = allocator.directBuffer(pieceBytes);
            try {
                file.read(position, unused, pieceBytes);
            } catch (IOException e) {
                // The wanted part may still be readable, and the scrub finds what is not.
                return;
            } finally {
                unused.release();
            }
        }
    }

    private boolean isSecond(long hash) {
        int slot = Math.floorMod(hash, table.length());
        long name = hash & -COUNTS;
        long entry = table.get(slot);
        long earlier = (entry & -COUNTS) == name ? entry - name : 0;
        table.lazySet(slot, name + (earlier + 1) % COUNTS);
        return earlier == 1;
    }
}
