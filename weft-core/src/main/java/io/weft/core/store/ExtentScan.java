package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the runs of an extent, in its footer or else by its entries. It blocks.
 *
 * <p>It goes on past damage and past a torn commit, since a segment's bytes never change, and so any entry that is found is right.
 * Whether a hole is damage or a torn end is for the segment's length in the catalog to say.
 */
final class ExtentScan {
    private static final Logger LOG = LoggerFactory.getLogger(ExtentScan.class);
    private static final int WINDOW_BYTES = 256 << 10;

    /** The extent ends where so much has no entry. */
    private static final int MAX_GAP_BYTES = 2 * ExtentFormat.MAX_COMMIT_BYTES;

    private final ExtentFormat format = new ExtentFormat();
    private final Disk.Reader file;
    private final Extent extent;
    private final ByteBuf window = Unpooled.buffer(0);
    private int windowStart;
    private int firstUnread = Integer.MAX_VALUE;

    ExtentScan(Disk.Reader file, Extent extent) {
        this.file = file;
        this.extent = extent;
    }

    @Nullable
    RunIndex footer() {
        try {
            return format.readFooter(file, extent);
        } catch (IOException e) {
            LOG.warn("Cannot read the end of {}: {}", extent.name, e.toString());
            extent.unfit = true;
            return null;
        }
    }

    RunIndex entries() {
        RunIndex index = new RunIndex();
        int lastEnd = 0;
        for (int position = 0; position < extent.fileBytes && position - lastEnd <= MAX_GAP_BYTES; ) {
            moveWindowTo(position);
            if (format.isEntry(window, position - windowStart, extent.key, position)) {
                position = ExtentFormat.indexEntry(window, position - windowStart, position, index);
                lastEnd = position;
            } else {
                position = ExtentFormat.wholeBlocks(position + 1);
            }
        }
        return index;
    }

    /** Whether {@link #entries} could read every block that it tried. */
    boolean hasReadAll() {
        return firstUnread == Integer.MAX_VALUE;
    }

    /** Where the first block is that it could not. */
    int firstUnread() {
        return firstUnread;
    }

    private void moveWindowTo(int position) {
        if (windowStart + window.writerIndex() < Math.min(extent.fileBytes, position + ExtentFormat.MAX_ENTRY_BYTES)) {
            windowStart = position & -Disk.BLOCK_BYTES;
            int length = (int) Math.min(WINDOW_BYTES, extent.fileBytes - windowStart);
            try {
                file.read(windowStart, window.clear().ensureWritable(length), length);
            } catch (IOException e) {
                int readable =
                        StoredRecords.readAroundBadBlocks(file, extent.name, windowStart, window.clear(), length);
                firstUnread = readable < length ? Math.min(firstUnread, windowStart + readable) : firstUnread;
            }
        }
    }
}
