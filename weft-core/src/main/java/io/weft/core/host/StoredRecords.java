package io.weft.core.host;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.protocol.record.Records;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and checks the {@link Records} of a file that may be damaged. */
public final class StoredRecords {
    private static final Logger LOG = LoggerFactory.getLogger(StoredRecords.class);
    private static final int STEP_BYTES = 1 << 20;

    private StoredRecords() {}

    /**
     * Reads the first bytes of a file. A block that cannot be read is damage like any other, and is given as zeros.
     *
     * @return whether every block could be read
     */
    public static boolean readAroundBadBlocks(Disk.Reader file, String name, ByteBuf into, int size) {
        boolean readable = true;
        for (int at = 0; at < size; at += Disk.Appender.BLOCK_BYTES) {
            int length = Math.min(Disk.Appender.BLOCK_BYTES, size - at);
            try {
                file.read(at, into, length);
            } catch (IOException e) {
                if (readable) {
                    LOG.warn("Cannot read {} at offset {}: {}", name, at, e.toString());
                }
                readable = false;
            }
            into.writeZero(at + length - into.writerIndex());
        }
        return readable;
    }

    /**
     * How many bytes of whole, undamaged records the next run has. It is 0 if the first is bad or cannot be read. A long file
     * is checked a run at a time, so that it takes little memory.
     *
     * @param base where in the file offset 0 is
     * @param key the segment, or whatever else the checksums were mixed with
     */
    public static int intactRun(
            Disk.Reader file, ByteBufAllocator allocator, long base, long key, int offset, int end) {
        ByteBuf bytes = allocator.directBuffer(Math.min(end - offset, STEP_BYTES));
        try {
            return readRun(file, bytes, base, key, offset, end);
        } finally {
            bytes.release();
        }
    }

    /** As {@link #intactRun}, and it leaves the run at the start of an empty buffer. */
    public static int readRun(Disk.Reader file, ByteBuf bytes, long base, long key, int offset, int end) {
        int left = end - offset;
        bytes.ensureWritable(Math.min(left, STEP_BYTES));
        try {
            int read = file.read(base + offset, bytes, Math.min(left, STEP_BYTES));
            int first = read < Records.HEADER_BYTES ? 0 : Records.claimedLength(bytes, 0);
            if (first > read && first <= Math.min(left, Records.MAX_BYTES)) {
                file.read(base + offset + read, bytes.ensureWritable(first - read), first - read);
            }
            return new Records().intactPrefix(bytes, key, offset);
        } catch (IOException e) {
            return 0;
        }
    }
}
