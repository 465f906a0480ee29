package io.weft.core.store;

import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.wire.Done;
import java.io.IOException;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a disk that has failed from one that is full or has a bad file, by opening and syncing a file of its own. */
public final class DiskProbe {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final String FILE = "write-test";

    /** With less free space, a new file or a write may be refused for that. */
    private static final long LEAST_FREE_BYTES = 1 << 20;

    private final Disk folder;
    private final LongPredicate hasCopy;
    private final WritesUnderWay writes = new WritesUnderWay();
    private volatile boolean exists;
    private volatile boolean doubted;
    private volatile @Nullable String fault;
    private volatile @Nullable String mark;
    private volatile Predicate<String> isMark = name -> false;

    DiskProbe(Disk folder, LongPredicate hasCopy) {
        this.hasCopy = hasCopy;
        this.folder = folder;
    }

    /** Throws unless the disk works. It blocks. */
    public Done run() throws IOException {
        boolean mayTakeSpace = !exists;
        try (Disk.File file = folder.open(FILE)) {
            exists = true;
            mayTakeSpace = true;
            file.write(0, Unpooled.wrappedBuffer(new byte[1]));
            file.sync();
        } catch (IOException e) {
            if (!mayTakeSpace || folder.freeBytes() >= LEAST_FREE_BYTES) {
                doubted = true;
                forgetFile();
                throw e;
            }
        }
        doubted = false;
        keepMark();
        return new Done();
    }

    /** The fault may be a bad block under that one file, so the next run takes a new one. */
    private void forgetFile() {
        try {
            folder.delete(FILE);
            exists = false;
        } catch (IOException e) {
            LOG.debug("Cannot delete the file {}: {}", FILE, e.toString());
        }
    }

    /** Names an empty file without which the next start would refuse the folder, and says which names such files have. */
    public void setMark(String name, Predicate<String> isMark) {
        this.isMark = isMark;
        mark = name;
    }

    /** Makes that file again if somebody has deleted it. A failure is left for the next call, so that it stops no write. */
    void keepMark() {
        String name = mark;
        try {
            if (name != null
                    && !StoreFiles.exists(folder, name)
                    && folder.list().stream().noneMatch(this::isForeign)) {
                folder.open(name).close();
                folder.syncFolder();
            }
        } catch (IOException e) {
            LOG.debug("Cannot make the file {} again: {}", name, e.toString());
        }
    }

    /** Whether a file shows that another folder has been put in this one's place, which the next start must refuse. */
    private boolean isForeign(String name) {
        long segment = segmentIn(name);
        return isMark.test(name) || (segment != SegmentFiles.NO_SEGMENT && !hasCopy.test(segment));
    }

    /** A start passes over an open file that it cannot read, too. */
    private long segmentIn(String name) {
        if (!SegmentFiles.isOpenName(name)) {
            return SegmentFiles.isSealedName(name) || SegmentFiles.isPartName(name)
                    ? SegmentFiles.number(name)
                    : SegmentFiles.NO_SEGMENT;
        }
        try (Disk.Reader file = folder.openUncached(name)) {
            return SegmentFiles.readHeader(file);
        } catch (IOException e) {
            return SegmentFiles.NO_SEGMENT;
        }
    }

    /** Why the disk counts as failed, or null. It never blocks, so it also tells of a disk that hangs. */
    public @Nullable String fault() {
        return fault;
    }

    /** Why nothing can be stored just now, or null. A hang shows here long before it counts as a fault. It never blocks. */
    public @Nullable String obstacle() {
        String cause = fault;
        return cause == null && writes.hang() ? "no write has ended for seconds" : cause;
    }

    public WritesUnderWay writes() {
        return writes;
    }

    public void setFault(@Nullable String cause) {
        fault = cause;
    }

    /** Notes that something has failed which the whole disk may be to blame for. */
    public void doubt() {
        doubted = true;
    }

    /** Runs it if anything has failed since it last succeeded. */
    void runIfDoubted() throws IOException {
        if (doubted) {
            run();
        }
    }
}
