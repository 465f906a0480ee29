package io.weft.core.replica;

import io.weft.core.host.Disk;
import io.weft.core.host.Settings;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreSettings;
import io.weft.core.writer.SegmentWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that wait for a segment, and the disk's free space. Any loop that may block can call it.
 *
 * <p>A free file's name and blank header are durable. Used files are kept, because overwriting one is several times
 * faster than growing a new one, and deleting one can hold up the whole disk. One is deleted after a minute, after a few
 * seconds if none is being reused, and at once if space runs short.
 */
public final class FreeFiles {
    private static final Logger LOG = LoggerFactory.getLogger(FreeFiles.class);
    private static final int EMPTY_FILES = 4;
    private static final int MAX_USED_FILES = 32;
    private static final long MAX_MARGIN_BYTES = 4 << 20;
    private static final long IDLE_NS = 4_000_000_000L;
    private static final long KEEP_NS = 60_000_000_000L;

    /** A trim of a busy log frees many files at once, and writers take them all before the next. */
    private static final long SURPLUS_NS = IDLE_NS / 4;

    private static final long MAX_UNMEASURED_BYTES = 16 << 20;

    private final Disk disk;
    private final long reservedBytes;
    /** They take a sixteenth of {@code retention.bytes} at most, which is one for each open segment, except just after a trim. */
    private final long mostUsedFiles;
    /** It is less than a segment, so trimming a single one lets writers back. */
    private final long marginBytes;

    private final ArrayDeque<Free> empty = new ArrayDeque<>();
    private final ArrayDeque<Free> used = new ArrayDeque<>();
    private long nextNumber;
    private boolean reused;
    private long reusedNs;
    /** How much files may grow before the disk is asked again. It lapses at each tending, as others fill it too. */
    private long unmeasuredBytes;
    /** By use: 0, or the room that must be there again before anything more is let in. */
    private final long[] awaitedBytes = new long[Use.values().length];

    /** An open file that no segment uses. */
    record Free(String name, Disk.File file, long bytes, boolean cached, long sinceNs) {}

    /** Who wants space. Batches leave all of the reserve, copies that are made again leave half, and the rest a quarter, for the root's log. */
    public enum Use {
        BATCHES,
        REPAIR,
        SYSTEM
    }

    /** There is no room for that use. */
    public static final class FullException extends IOException {
        private static final long serialVersionUID = 1;

        public FullException() {
            super("the disk is full: trim the log, set retention.bytes or add brokers");
        }
    }

    FreeFiles(Disk disk, Settings settings) {
        this.disk = disk;
        this.reservedBytes = settings.get(StoreSettings.RESERVED_BYTES);
        int segmentBytes = SegmentWriter.segmentBytes(settings, Kind.BATCHES);
        this.marginBytes = Math.min(MAX_MARGIN_BYTES, segmentBytes / 2);
        this.mostUsedFiles = Math.min(MAX_USED_FILES, settings.get(StoreSettings.RETENTION_BYTES) / 16 / segmentBytes);
    }

    synchronized void skipNumber(long number) {
        nextNumber = Math.max(nextNumber, number + 1);
    }

    synchronized String newName() {
        return SegmentFiles.openName(nextNumber++);
    }

    Free take(Use use, boolean cached) throws IOException {
        Free free = poll(use != Use.SYSTEM, cached);
        if (free == null) {
            free = create();
            disk.syncFolder();
        }
        return free;
    }

    /** Takes back files that have the names of open files. */
    void give(List<Free> files) throws IOException {
        for (Free free : files) {
            free.file.write(0, SegmentFiles.header(SegmentFiles.NO_SEGMENT));
            free.file.sync();
        }
        disk.syncFolder();
        synchronized (this) {
            used.addAll(files);
        }
    }

    /** Deletes the used files that nobody has wanted, and tops up the empty ones. */
    void tend(long nowNs) throws IOException {
        synchronized (this) {
            unmeasuredBytes = 0;
        }
        for (Free free = pollUnwanted(nowNs); free != null; free = pollUnwanted(nowNs)) {
            delete(free);
        }
        List<Free> created = new ArrayList<>();
        try {
            for (int missing = missingEmpty(); missing > 0; missing--) {
                created.add(create());
            }
            if (!created.isEmpty()) {
                disk.syncFolder();
            }
        } catch (IOException e) {
            for (Free free : created) {
                delete(free);
            }
            throw e;
        }
        synchronized (this) {
            empty.addAll(created);
        }
    }

    /**
     * Makes sure that a file may be written and grow by so much, or throws {@link FullException}. After one refusal the
     * disk is full for all of that use until it has a margin, so no writer is let back for a single append.
     */
    void claim(long bytes, Use use) throws IOException {
        long wantedBytes;
        synchronized (this) {
            unmeasuredBytes -= bytes;
            if (unmeasuredBytes > 0 && awaitedBytes[use.ordinal()] == 0) {
                return;
            }
            wantedBytes = Math.max(bytes, awaitedBytes[use.ordinal()]);
        }
        long keptBytes = use == Use.BATCHES ? reservedBytes : use == Use.REPAIR ? reservedBytes / 2 : reservedBytes / 4;
        long freeBytes = disk.freeBytes();
        while (freeBytes - wantedBytes < keptBytes) {
            Free spare = pollUsed();
            if (spare == null) {
                synchronized (this) {
                    awaitedBytes[use.ordinal()] = Math.max(wantedBytes, marginBytes);
                }
                throw new FullException();
            }
            delete(spare);
            freeBytes = disk.freeBytes();
        }
        synchronized (this) {
            awaitedBytes[use.ordinal()] = 0;
            unmeasuredBytes = Math.min(MAX_UNMEASURED_BYTES, (freeBytes - bytes - reservedBytes) / 16);
        }
    }

    /** Whether so many more bytes would leave publishers room beyond the reserve. It claims nothing. */
    boolean hasSpare(long bytes) throws IOException {
        long reusableBytes;
        synchronized (this) {
            reusableBytes = used.stream().mapToLong(Free::bytes).sum();
        }
        return disk.freeBytes() + reusableBytes - bytes >= reservedBytes + 2 * marginBytes;
    }

    void delete(Free free) {
        close(free.file);
        delete(free.name);
    }

    /** For a file whose bytes no longer matter. */
    static void close(Disk.File file) {
        try {
            file.close();
        } catch (IOException e) {
            LOG.warn("Cannot close a file: {}", e.toString());
        }
    }

    /** A file that cannot be deleted costs its space, and the next start tries again. */
    void delete(String name) {
        try {
            disk.delete(name);
        } catch (IOException e) {
            LOG.warn("Cannot delete the file {}: {}", name, e.toString());
        }
    }

    private Free create() throws IOException {
        String name = newName();
        return new Free(name, disk.open(name), 0, false, 0);
    }

    /**
     * The latest used file is taken first, so that those beyond what the load needs grow old. One that was written the same
     * way is preferred, since filling the page cache and emptying it both take time.
     */
    private synchronized @Nullable Free poll(boolean large, boolean cached) {
        reused |= large && !used.isEmpty();
        if (used.isEmpty() || (!large && !empty.isEmpty())) {
            return empty.poll();
        }
        for (Iterator<Free> each = used.descendingIterator(); each.hasNext(); ) {
            Free free = each.next();
            if (free.cached == cached) {
                each.remove();
                return free;
            }
        }
        return used.pollLast();
    }

    private synchronized @Nullable Free pollUsed() {
        return used.pollFirst();
    }

    private synchronized @Nullable Free pollUnwanted(long nowNs) {
        if (reused) {
            reused = false;
            reusedNs = nowNs;
        }
        long keepNs = nowNs - reusedNs < IDLE_NS ? KEEP_NS : IDLE_NS;
        if (used.size() > mostUsedFiles) {
            keepNs = keepNs == KEEP_NS && used.size() <= MAX_USED_FILES ? SURPLUS_NS : Long.MIN_VALUE;
        }
        boolean unwanted = !used.isEmpty() && nowNs - used.getFirst().sinceNs > keepNs;
        return unwanted ? used.removeFirst() : null;
    }

    private synchronized int missingEmpty() {
        return EMPTY_FILES - empty.size();
    }
}
