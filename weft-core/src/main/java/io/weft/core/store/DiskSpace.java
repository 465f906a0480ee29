package io.weft.core.store;

import io.weft.core.host.Disk;
import io.weft.core.host.Settings;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreSettings;
import io.weft.core.store.SegmentStore.FullException;
import io.weft.core.store.SegmentStore.Use;
import io.weft.core.writer.SegmentWriter;
import java.io.IOException;

/** Decides who may take the disk's free space. Any loop may call it, but whatever throws waits for the disk. */
final class DiskSpace {
    private static final long MAX_MARGIN_BYTES = 4 << 20;
    private static final long MAX_UNMEASURED_BYTES = 16 << 20;

    private final Disk disk;
    private final ExtentPool pool;
    private final long reservedBytes;
    /** It is less than a segment, so trimming a single one lets writers back. */
    private final long marginBytes;
    /** By use: 0, or the room that must be there again before anything more is let in. */
    private final long[] awaitedBytes = new long[Use.values().length];
    /** How much files may grow before the disk is asked again. */
    private long unmeasuredBytes;
    /** How often it has been told that time has passed since that was set. */
    private int age;

    private volatile long measuredBytes;
    private volatile boolean takesNoFiles;

    DiskSpace(Disk disk, ExtentPool pool, Settings settings) {
        this.disk = disk;
        this.pool = pool;
        this.reservedBytes = settings.get(StoreSettings.RESERVED_BYTES);
        this.marginBytes = Math.min(MAX_MARGIN_BYTES, SegmentWriter.segmentBytes(settings, Kind.BATCHES) / 2);
    }

    /** Others fill the disk too, so a measure is renewed after one call of this, and counts for nothing after two. */
    synchronized void onTick() {
        age = Math.min(age + 1, 2);
    }

    private synchronized void forgetMeasure() {
        unmeasuredBytes = 0;
    }

    /** A disk on which no file can be made, as for lack of inodes, counts as having no free space. */
    void setTakesNoFiles(boolean refuses) {
        takesNoFiles = refuses;
        forgetMeasure();
    }

    boolean takesNoFiles() {
        return takesNoFiles;
    }

    /** Whether batches are being refused. */
    synchronized boolean isShort() {
        return awaitedBytes[Use.BATCHES.ordinal()] > 0;
    }

    /** A {@link #claim} that the last measure is enough for. If it returns false, nothing has been claimed. */
    synchronized boolean tryClaim(long bytes, Use use) {
        boolean fits = age < 2 && unmeasuredBytes > bytes && awaitedBytes[use.ordinal()] == 0;
        unmeasuredBytes -= fits ? bytes : 0;
        return fits;
    }

    /** Whether {@link #tryClaim} will soon fail for want of a {@link #renew}. */
    synchronized boolean isDue() {
        return age > 0 || unmeasuredBytes < allowance(measuredBytes) / 2;
    }

    /** Measures ahead of need. It refuses nobody and deletes nothing, which is left to a claim. */
    void renew() throws IOException {
        long freeBytes = measure();
        pool.onRoom(freeBytes - reservedBytes);
        allow(freeBytes);
    }

    private synchronized void allow(long freeBytes) {
        unmeasuredBytes = allowance(freeBytes);
        age = 0;
    }

    private long allowance(long freeBytes) {
        return Math.min(MAX_UNMEASURED_BYTES, (freeBytes - reservedBytes) / 16);
    }

    /**
     * Makes sure that a file may be written and grow by so much, or throws {@link FullException}. After one refusal the
     * disk is full for all of that use until it has a margin, so no writer is let back for a single append.
     */
    void claim(long bytes, Use use) throws IOException {
        long wantedBytes;
        synchronized (this) {
            if (age == 0 && tryClaim(bytes, use)) {
                return;
            }
            unmeasuredBytes -= bytes;
            wantedBytes = Math.max(bytes, awaitedBytes[use.ordinal()]);
        }
        long keptBytes = use == Use.BATCHES ? reservedBytes : use == Use.REPAIR ? reservedBytes / 2 : reservedBytes / 4;
        long freeBytes = measure();
        pool.onRoom(freeBytes - reservedBytes);
        while (freeBytes - wantedBytes < keptBytes) {
            if (!pool.deleteOne()) {
                synchronized (this) {
                    awaitedBytes[use.ordinal()] = Math.max(wantedBytes, marginBytes);
                }
                throw new FullException();
            }
            freeBytes = measure();
        }
        synchronized (this) {
            awaitedBytes[use.ordinal()] = 0;
            allow(freeBytes - bytes);
        }
    }

    /** Why a file could not be made: a full disk may have no room even for a name, and has not failed. */
    IOException blame(IOException failure, Use use) {
        try {
            claim(Disk.BLOCK_BYTES, use);
            return failure;
        } catch (IOException e) {
            return e;
        }
    }

    /** See {@link SegmentStore#spareBytes}. It claims nothing. */
    long spareBytes() throws IOException {
        return measure() + pool.spareBytes() - reservedBytes - 2 * marginBytes;
    }

    /** Asks the disk for its free space. */
    long measure() throws IOException {
        long freeBytes = takesNoFiles ? 0 : disk.freeBytes();
        measuredBytes = freeBytes;
        return freeBytes;
    }

    /** The room for batches, without asking the disk. */
    long measuredRoomBytes() {
        return measuredBytes + pool.spareBytes() - reservedBytes - marginBytes;
    }
}
