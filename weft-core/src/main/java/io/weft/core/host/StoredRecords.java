package io.weft.core.host;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.protocol.record.Records;
import java.io.IOException;

/** Checks the {@link Records} of a file a run at a time, so that a long file takes little memory. */
public final class StoredRecords {
    private static final int STEP_BYTES = 1 << 20;

    private StoredRecords() {}

    /**
     * How many bytes of whole, undamaged records the next run has. It is 0 if the first is bad or cannot be read.
     *
     * @param base where in the file offset 0 is
     * @param key the segment, or whatever else the checksums were mixed with
     */
    public static int intactRun(
            Disk.Reader file, ByteBufAllocator allocator, long base, long key, int offset, int end) {
        int left = end - offset;
        ByteBuf bytes = allocator.directBuffer(Math.min(left, STEP_BYTES));
        try {
            int read = file.read(base + offset, bytes, Math.min(left, STEP_BYTES));
            int first = read < Records.HEADER_BYTES ? 0 : Records.claimedLength(bytes, 0);
            if (first > read && first <= Math.min(left, Records.MAX_BYTES)) {
                file.read(base + offset + read, bytes.ensureWritable(first - read), first - read);
            }
            return new Records().intactPrefix(bytes, key, offset);
        } catch (IOException e) {
            return 0;
        } finally {
            bytes.release();
        }
    }
}
