package io.weft.core.host;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and checks the {@link Records} of a file that may be damaged. */
public final class StoredRecords {
    private static final Logger LOG = LoggerFactory.getLogger(StoredRecords.class);
    private static final int STEP_BYTES = 1 << 20;

    private StoredRecords() {}

    /**
     * Reads the first bytes of a file. A block that cannot be read is given as zeros, though a later read may find it intact.
     *
     * @return how many bytes come before the first such block, which is {@code size} if there is none
     */
    public static int readAroundBadBlocks(Disk.Reader file, String name, ByteBuf into, int size) {
        return readAroundBadBlocks(file, name, 0, into, size);
    }

    /** The same from the start of any block. */
    public static int readAroundBadBlocks(Disk.Reader file, String name, long start, ByteBuf into, int size) {
        BitSet bad = readAllBlocks(file, name, start, into, size);
        return bad.isEmpty() ? size : bad.nextSetBit(0) * Disk.BLOCK_BYTES;
    }

    /** The same, but it returns the numbers of the blocks that could not be read. */
    public static BitSet readAllBlocks(Disk.Reader file, String name, long start, ByteBuf into, int size) {
        BitSet bad = new BitSet();
        for (int at = 0; at < size; at += Disk.BLOCK_BYTES) {
            int length = Math.min(Disk.BLOCK_BYTES, size - at);
            try {
                file.read(start + at, into, length);
            } catch (IOException e) {
                if (bad.isEmpty()) {
                    LOG.warn("Cannot read {} at offset {}: {}", name, start + at, e.toString());
                }
                bad.set(at / Disk.BLOCK_BYTES);
            }
            into.writeZero(at + length - into.writerIndex());
        }
        return bad;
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

    /** Where the undamaged, readable records from a file's start end, up to an offset. */
    public static int intactEnd(Disk.Reader file, ByteBufAllocator allocator, long key, int end) {
        int offset = 0;
        for (int run = -1; run != 0 && offset < end; offset += run) {
            run = intactRun(file, allocator, key, offset, end);
        }
        return offset;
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
            // A reader of several copies can choose between them only by a whole record.
            file.read(offset, bytes.clear().ensureWritable(first), first);
        }
        return new Records().intactPrefix(bytes, key, offset);
    }
}
