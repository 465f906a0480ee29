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
        return readAroundBadBlocks(file, name, 0, into, size);
    }

    /** The same from the start of any block. */
    public static boolean readAroundBadBlocks(Disk.Reader file, String name, long start, ByteBuf into, int size) {
        boolean readable = true;
        for (int at = 0; at < size; at += Disk.BLOCK_BYTES) {
            int length = Math.min(Disk.BLOCK_BYTES, size - at);
            try {
                file.read(start + at, into, length);
            } catch (IOException e) {
                if (readable) {
                    LOG.warn("Cannot read {} at offset {}: {}", name, start + at, e.toString());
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
     * @param key the segment, or whatever else the checksums were mixed with
     */
    public static int intactRun(Disk.Reader file, ByteBufAllocator allocator, long key, int offset, int end) {
        try {
            return intactRunOrThrow(file, allocator, key, offset, end);
        } catch (IOException e) {
            return 0;
        }
    }

    /** The same for a caller that finds out for itself whether the file is to blame for a failure. */
    public static int intactRunOrThrow(Disk.Reader file, ByteBufAllocator allocator, long key, int offset, int end)
            throws IOException {
        ByteBuf bytes = allocator.directBuffer(Math.min(end - offset, STEP_BYTES));
        try {
            return readRun(file, bytes, key, offset, end);
        } finally {
            bytes.release();
        }
    }

    /** As {@link #intactRunOrThrow}, and it leaves the run at the start of an empty buffer. */
    public static int readRun(Disk.Reader file, ByteBuf bytes, long key, int offset, int end) throws IOException {
        int left = end - offset;
        bytes.ensureWritable(Math.min(left, STEP_BYTES));
        int read = file.read(offset, bytes, Math.min(left, STEP_BYTES));
        int first = read < Records.HEADER_BYTES ? 0 : Records.claimedLength(bytes, 0);
        if (first > read && first <= Math.min(left, Records.MAX_BYTES)) {
            file.read((long) offset + read, bytes.ensureWritable(first - read), first - read);
        }
        return new Records().intactPrefix(bytes, key, offset);
    }
}
