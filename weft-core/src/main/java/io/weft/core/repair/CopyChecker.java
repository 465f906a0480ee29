package io.weft.core.repair;

import io.netty.buffer.ByteBufAllocator;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import io.weft.core.replica.Copy;
import io.weft.core.replica.DiskLoops;
import io.weft.core.replica.LocalCopies;
import io.weft.core.replica.SegmentFiles;
import io.weft.protocol.wire.Done;
import java.io.FileNotFoundException;
import java.io.IOException;

/**
 * Checks copies as the medium has them, since the page cache can hide damage until the power is cut. Its calls block, so
 * they belong on a disk loop.
 */
public final class CopyChecker {
    /** What {@link #check} returns for a copy that is missing, short, unreadable or damaged. */
    static final int BAD = -1;

    private final LocalCopies localCopies;
    private final ByteBufAllocator allocator;

    public CopyChecker(LocalCopies localCopies, ByteBufAllocator allocator) {
        this.localCopies = localCopies;
        this.allocator = allocator;
    }

    /**
     * Checks the next run of records below a length, and the header with the first. Returns the offset after the run.
     *
     * @throws IOException if no file can be opened now, which says nothing about the copy
     */
    int check(long segment, int length, int offset) throws IOException {
        return blamingTheFile(() -> checkOnce(segment, length, offset), BAD);
    }

    /** A failure is the file's own if it comes again after the disk has been found working, and the process to have handles. */
    private <T> T blamingTheFile(DiskLoops.Work<T> work, T bad) throws IOException {
        try {
            return work.run();
        } catch (IOException first) {
            localCopies.probe().run();
            try {
                return work.run();
            } catch (IOException again) {
                return bad;
            }
        }
    }

    private int checkOnce(long segment, int length, int offset) throws IOException {
        if (offset == 0) {
            localCopies.closeIfIdle(segment);
        }
        Copy copy = localCopies.pin(segment);
        if (copy == null) {
            return BAD;
        }
        try {
            // Readers use this handle, so it must be the file that is checked. A file that is gone comes back empty.
            localCopies.open(copy);
            try (Disk.Reader file = localCopies.openUncached(copy)) {
                return check(file, segment, length, offset);
            }
        } catch (FileNotFoundException e) {
            return BAD;
        } finally {
            localCopies.unpin(copy);
        }
    }

    private int check(Disk.Reader file, long segment, int length, int offset) throws IOException {
        int intact = offset == 0 && SegmentFiles.readHeader(file) != segment
                ? 0
                : StoredRecords.intactRun(file, allocator, SegmentFiles.HEADER_BYTES, segment, offset, length);
        return intact == 0 ? BAD : offset + intact;
    }

    boolean isIntact(Closed segment) throws IOException {
        return intactEnd(segment.id(), 0, segment.length()) == segment.length();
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
     * Seals the copy of a closed segment if it is all there. A file that an earlier process left open is read through,
     * since its size says nothing: it may be from an old disk, and end in another segment's bytes.
     */
    boolean seal(Closed segment, boolean keepsTail) throws IOException {
        return blamingTheFile(() -> sealOnce(segment, keepsTail), false);
    }

    /** Seals a copy that has been read through. What was read may have been only in memory, if its writer crashed. */
    Done adopt(Closed segment) throws IOException {
        Copy copy = localCopies.pin(segment.id());
        if (copy == null) {
            throw new IOException("segment " + segment.id() + " was deleted meanwhile");
        }
        try {
            localCopies.open(copy).sync();
            localCopies.seal(copy, segment.length());
            localCopies.syncFolder();
            return new Done();
        } finally {
            localCopies.unpin(copy);
        }
    }

    private boolean sealOnce(Closed segment, boolean keepsTail) throws IOException {
        Copy copy = localCopies.pin(segment.id());
        if (copy == null) {
            return false;
        }
        try {
            localCopies.open(copy);
            localCopies.sync(copy);
            boolean whole =
                    copy.readableBytes >= segment.length() && (copy.sealed || copy.writtenHere || isIntact(segment));
            if (whole) {
                localCopies.seal(copy, segment.length(), keepsTail);
            }
            return whole;
        } finally {
            localCopies.unpin(copy);
        }
    }
}
