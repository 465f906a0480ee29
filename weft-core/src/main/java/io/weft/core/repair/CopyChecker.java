package io.weft.core.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.DiskSet;
import io.weft.core.store.SegmentStore;
import io.weft.protocol.wire.Done;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Objects;

/**
 * Checks copies as the medium has them, since the page cache can hide damage until the power is cut. Its calls block, so
 * they belong on a disk loop.
 */
public final class CopyChecker {
    /** What {@link #check} returns for a copy that is missing, short, unreadable or damaged. */
    static final int BAD = -1;

    private final DiskSet store;
    private final ByteBufAllocator allocator;

    public CopyChecker(DiskSet store, ByteBufAllocator allocator) {
        this.store = store;
        this.allocator = allocator;
    }

    /**
     * Checks the next run of records below a length, and the header with the first. Returns the offset after the run.
     *
     * @throws IOException if no file can be opened now, which says nothing about the copy
     */
    int check(long segment, int length, int offset) throws IOException {
        SegmentStore.CopyState read = store.find(segment);
        int reached = blamingTheFile(segment, () -> checkOnce(segment, length, offset), BAD);
        boolean isReplaced = !Objects.equals(read, store.find(segment));
        return reached == BAD && isReplaced ? check(segment, length, offset) : reached;
    }

    /** A failure is the file's own if it comes again after the disk has been found working, and the process to have handles. */
    private <T> T blamingTheFile(long segment, DiskLoops.Work<T> work, T bad) throws IOException {
        try {
            return work.run();
        } catch (IOException first) {
            store.testDiskOf(segment);
            try {
                return work.run();
            } catch (IOException again) {
                return bad;
            }
        }
    }

    private int checkOnce(long segment, int length, int offset) throws IOException {
        try (Disk.Reader copy = store.readMedium(segment)) {
            int intact = StoredRecords.intactRunOrThrow(copy, allocator, segment, offset, length);
            return intact == 0 ? BAD : offset + intact;
        } catch (FileNotFoundException e) {
            return BAD;
        }
    }

    boolean isIntact(Closed segment) throws IOException {
        return !store.isOnFailedDisk(segment.id()) && intactEnd(segment.id(), 0, segment.length()) == segment.length();
    }

    /** The next run of undamaged records of a copy, which the caller releases. It is empty if there is none, or it cannot be read. */
    ByteBuf readIntact(Closed segment, int offset) {
        ByteBuf run = allocator.directBuffer();
        try (Disk.Reader copy = store.readMedium(segment.id())) {
            return run.writerIndex(StoredRecords.readRun(copy, run, segment.id(), offset, segment.length()));
        } catch (IOException e) {
            return run.clear();
        }
    }

    /** Where the undamaged records that start at an offset end, up to a length. */
    public int intactEnd(long segment, int offset, int length) throws IOException {
        int end = offset;
        for (int next = offset; next != BAD && end < length; end = Math.max(end, next)) {
            next = check(segment, length, end);
        }
        return end;
    }

    /**
     * Seals the copy of a closed segment if it is all there. One that an earlier process left open is read through,
     * since it may be from an old disk, have holes, or end in torn bytes.
     */
    boolean seal(Closed segment, boolean keepsTail) throws IOException {
        return !store.isOnFailedDisk(segment.id())
                && blamingTheFile(segment.id(), () -> sealOnce(segment, keepsTail), false);
    }

    /** Seals a copy that has been read through. */
    Done adopt(Closed segment) throws IOException {
        store.seal(segment.id(), segment.length(), false);
        return new Done();
    }

    private boolean sealOnce(Closed segment, boolean keepsTail) throws IOException {
        boolean whole = store.isWhole(segment.id(), segment.length()) || (store.has(segment.id()) && isIntact(segment));
        if (whole) {
            store.seal(segment.id(), segment.length(), keepsTail);
        }
        return whole;
    }
}
