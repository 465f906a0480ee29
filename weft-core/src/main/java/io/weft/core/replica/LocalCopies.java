package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.core.host.Settings;
import io.weft.core.replica.FreeFiles.Free;
import io.weft.core.replica.FreeFiles.Use;
import io.weft.core.segment.SegmentInfo;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies that this node has, shared by the loops that append, serve and tend them.
 *
 * <p>A pinned copy's file is never closed or reused. The local copies's lock is never held while the disk is used, so the
 * methods that throw no {@link IOException} never block. Only the keeper's disk loop renames files.
 */
public final class LocalCopies {
    private static final Logger LOG = LoggerFactory.getLogger(LocalCopies.class);

    /** Files beyond this many are closed, oldest first, unless they are pinned. */
    private static final int MAX_OPEN_FILES = 128;

    /** This much of what was last written counts as new, and this much of what was last cached as in memory still. */
    private static final long RECENT_BYTES = 4L << 30;

    private final Disk disk;
    private final FreeFiles freeFiles;
    private final TailFiles tails;
    private final DiskProbe probe;
    private final Long2ObjectLinkedOpenHashMap<Copy> copies = new Long2ObjectLinkedOpenHashMap<>();
    private final Set<Copy> opened = new LinkedHashSet<>();
    private final Set<Copy> unsealed = new LinkedHashSet<>();
    private final List<Copy> discarded = new ArrayList<>();
    /** Discarded copies whose files are not fit for reuse, and only wait to be closed. */
    private final List<Copy> dropped = new ArrayList<>();

    private List<Copy> created = new ArrayList<>();
    private volatile long writtenBytes;
    private volatile long cachedBytes;

    /** Reads the folder. A file whose header cannot be read is left alone, so its copy is missing. */
    public LocalCopies(Disk disk, Settings settings) throws IOException {
        this.disk = disk;
        this.freeFiles = new FreeFiles(disk, settings);
        this.probe = new DiskProbe(disk, this::has);
        List<String> names = disk.list();
        this.tails = new TailFiles(disk, freeFiles, names);
        Map<String, Long> owners = JournalReplay.owners(disk, names);
        owners.keySet().forEach(name -> freeFiles.skipNumber(SegmentFiles.number(name)));
        for (String name : names.stream().filter(SegmentFiles::isSealedName).toList()) {
            Copy copy = new Copy(SegmentFiles.number(name), name, Integer.MAX_VALUE);
            copy.sealed = true;
            copies.put(copy.segment, copy);
        }
        for (String name : names.stream().filter(SegmentFiles::isOpenName).toList()) {
            freeFiles.skipNumber(SegmentFiles.number(name));
            long segment;
            try (Disk.File file = disk.open(name)) {
                segment = SegmentFiles.readHeader(file);
            } catch (SegmentFiles.LaterVersionException e) {
                throw e;
            } catch (IOException e) {
                LOG.warn(
                        "Cannot read the file {}, so its copy will be made again from the others: {}",
                        name,
                        e.toString());
                continue;
            }
            // A power cut may have garbled the header with the rest of its block.
            segment = segment == SegmentFiles.NO_SEGMENT ? owners.getOrDefault(name, segment) : segment;
            if (segment == SegmentFiles.NO_SEGMENT || copies.containsKey(segment)) {
                freeFiles.delete(name);
            } else {
                copies.put(segment, new Copy(segment, name, Integer.MAX_VALUE));
            }
        }
    }

    /** A file for a new copy, which is pinned and is not on the local copies yet. */
    public Copy create(long segment, Use use, boolean cached) throws IOException {
        probe.keepMark();
        Free free = freeFiles.take(use, cached);
        Copy copy = new Copy(segment, free.name(), 0);
        copy.file = free.file();
        copy.fileBytes = free.bytes();
        copy.writtenHere = true;
        copy.cached = cached;
        copy.pins = 1;
        return copy;
    }

    /** Puts a new copy on the local copies. It returns false, and gives the file up, if there is one of that segment. */
    public synchronized boolean add(Copy copy) {
        if (copies.putIfAbsent(copy.segment, copy) != null) {
            discarded.add(copy);
            return false;
        }
        opened.add(copy);
        unsealed.add(copy);
        created.add(copy);
        return true;
    }

    /** Gives up a new copy that was never added. */
    public synchronized void abandon(Copy copy) {
        discarded.add(copy);
    }

    /** Makes sure that there is room for a pinned copy's segment to reach a length. */
    public void claim(Copy copy, int length, Use use) throws IOException {
        long end = (long) SegmentFiles.HEADER_BYTES + length;
        freeFiles.claim(Math.max(0, end - copy.fileBytes), use);
        copy.fileBytes = Math.max(copy.fileBytes, end);
    }

    /** Makes sure that there is room for a file that is no copy to grow. */
    public void claim(long bytes, Use use) throws IOException {
        freeFiles.claim(bytes, use);
    }

    /** Writes the next bytes of a pinned copy's file to the page cache. It must stay pinned until {@link #sync}. */
    void append(Copy copy, long fileOffset, List<ByteBuf> pieces) throws IOException {
        try {
            open(copy).append(fileOffset, pieces);
        } finally {
            copy.dirty = true;
        }
    }

    /** The same for bytes from a journal, in a copy that an earlier process wrote. */
    void restore(Copy copy, long fileOffset, ByteBuf bytes) throws IOException {
        long end = fileOffset + bytes.readableBytes();
        open(copy).write(fileOffset, bytes);
        copy.readableBytes = (int) Math.max(copy.readableBytes, end - SegmentFiles.HEADER_BYTES);
        copy.fileBytes = Math.max(copy.fileBytes, end);
        copy.dirty = true;
    }

    /** Syncs what the page cache has been given of a pinned copy. After a failure it is read through before it is sealed. */
    public void sync(Copy copy) throws IOException {
        synchronized (copy) {
            if (copy.dirty) {
                copy.dirty = false;
                try {
                    open(copy).sync();
                } catch (IOException e) {
                    copy.dirty = true;
                    copy.syncFailed = true;
                    copy.writtenHere = false;
                    throw e;
                }
            }
        }
    }

    /** Fails unless all that was ever appended to a copy is durable in its file. The copy need not be pinned. */
    void checkpoint(Copy copy) throws IOException {
        synchronized (copy) {
            if (copy.syncFailed) {
                throw new IOException("a sync of segment " + copy.segment + " has failed");
            }
            sync(copy);
        }
    }

    /** What writes a new, pinned copy's file past the page cache, header first. */
    Disk.Appender overwrite(Copy copy) throws IOException {
        synchronized (copy) {
            return disk.overwrite(copy.name);
        }
    }

    /** Lets readers have a copy up to an offset. */
    public synchronized void onSynced(Copy copy, int end) {
        if (!copy.sealed) {
            writtenBytes += end - copy.readableBytes;
            cachedBytes += copy.cached ? end - copy.readableBytes : 0;
            copy.writtenAt = writtenBytes;
            copy.cachedAt = cachedBytes;
            copy.readableBytes = end;
        }
    }

    public synchronized void onClosed(long segment, SegmentInfo.Kind kind, long nowNs) {
        Copy copy = copies.get(segment);
        if (copy != null && !copy.batches && kind == SegmentInfo.Kind.BATCHES) {
            copy.onBatches(nowNs);
        }
    }

    /** Whether reading a copy is unlikely to wait for the disk. */
    boolean isWarm(Copy copy) {
        return copy.cached && cachedBytes - copy.cachedAt < RECENT_BYTES;
    }

    /** Whether this process has written a copy, and little since. */
    public synchronized boolean isRecent(long segment) {
        Copy copy = copies.get(segment);
        return copy != null && copy.writtenHere && writtenBytes - copy.writtenAt < RECENT_BYTES;
    }

    public synchronized @Nullable Copy pin(long segment) {
        Copy copy = copies.get(segment);
        if (copy != null) {
            copy.pins++;
        }
        return copy;
    }

    public synchronized void unpin(Copy copy) {
        if (--copy.pins < 0) {
            throw new IllegalStateException("segment " + copy.segment + " was unpinned twice");
        }
    }

    /** The file of a pinned copy. */
    public Disk.File open(Copy copy) throws IOException {
        Disk.File file = copy.file;
        if (file != null) {
            return file;
        }
        closeExcess();
        synchronized (copy) {
            file = copy.file;
            if (file == null) {
                file = disk.open(copy.name);
                copy.fileBytes = file.size();
                copy.readableBytes = (int) Math.min(copy.readableBytes, copy.fileBytes - SegmentFiles.HEADER_BYTES);
                copy.file = file;
                synchronized (this) {
                    opened.add(copy);
                }
            }
            return file;
        }
    }

    /** A pinned copy's file as the medium has it. The caller closes it. */
    public Disk.Reader openUncached(Copy copy) throws IOException {
        synchronized (copy) {
            return disk.openUncached(copy.name);
        }
    }

    /** How much this process has written of a copy that is not sealed yet and not known to be damaged, or else 0. */
    public synchronized int openBytes(long segment) {
        Copy copy = copies.get(segment);
        return copy != null && copy.writtenHere && !copy.sealed ? copy.readableBytes : 0;
    }

    /** The segments that have {@link #openBytes}. */
    public synchronized long[] openSegments() {
        return unsealed.stream()
                .mapToLong(copy -> copy.segment)
                .filter(segment -> openBytes(segment) > 0)
                .toArray();
    }

    /** Has a copy read through before it is sealed. */
    public synchronized void distrust(long segment) {
        Copy copy = copies.get(segment);
        if (copy != null) {
            copy.writtenHere = false;
        }
    }

    /**
     * Gives a pinned copy its final name, and the disk what is left over in its file. If the name cannot be had, as on a full
     * disk, the copy counts under its old one, and the next start finds it by its header.
     */
    public void seal(Copy copy, int length) throws IOException {
        seal(copy, length, false);
    }

    /** With {@code keepsTail}, the file keeps what it has beyond the segment's end. */
    public void seal(Copy copy, int length, boolean keepsTail) throws IOException {
        Disk.File file = open(copy);
        // A file that somebody has deleted can still be read through its handle, but is no copy.
        if (!rename(copy, SegmentFiles.sealedName(copy.segment)) && !disk.list().contains(copy.name)) {
            remove(copy, dropped);
            throw new FileNotFoundException(copy.name);
        }
        long keptBytes;
        synchronized (this) {
            // Bytes that another loop is sending must stay, even beyond the segment's end.
            keptBytes = SegmentFiles.HEADER_BYTES + (copy.pins > 1 ? Math.max(length, copy.readableBytes) : length);
            copy.sealed = true;
            unsealed.remove(copy);
            copy.readableBytes = length;
        }
        if (!keepsTail && file.size() > keptBytes + keptBytes / 8) {
            tails.truncate(copy, file, keptBytes);
            copy.fileBytes = keptBytes;
        }
    }

    /**
     * Takes a copy off the local copies. Its name is free at once, and its file once nobody has it pinned. A file that cannot be
     * opened or renamed is deleted, which needs no space.
     */
    public void discard(long segment) {
        tails.forget(segment);
        Copy copy = pin(segment);
        if (copy != null) {
            if (canOpen(copy) && rename(copy, freeFiles.newName())) {
                remove(copy, discarded);
            } else {
                remove(copy, dropped);
                freeFiles.delete(copy.name);
            }
            unpin(copy);
            closeDropped();
            if (discardedCount() >= MAX_OPEN_FILES) {
                takeDiscarded(0).forEach(freeFiles::delete);
            }
        }
    }

    /** Frees the files of discarded copies, and keeps the number of open and free files within bounds. */
    public void tend(long nowNs) throws IOException {
        closeDropped();
        closeExcess();
        tails.check(nowNs);
        List<Free> freed = takeDiscarded(nowNs);
        try {
            if (!freed.isEmpty()) {
                freeFiles.give(freed);
            }
        } catch (IOException e) {
            // A file that could not be blanked is not fit for reuse.
            freed.forEach(freeFiles::delete);
        }
        freeFiles.tend(nowNs);
    }

    Disk folder() {
        return disk;
    }

    TailFiles tails() {
        return tails;
    }

    /** Deletes a file that is no copy, or leaves it for the next start. */
    void deleteFile(String name) {
        freeFiles.delete(name);
    }

    public void syncFolder() throws IOException {
        disk.syncFolder();
    }

    /** Fails exactly when an append would, so what writers and status are told is what happens. */
    void requireRoom(Use use) throws IOException {
        freeFiles.claim(0, use);
        probe.runIfDoubted();
    }

    /** Whether so many more bytes would leave publishers room. */
    public boolean hasSpare(long bytes) throws IOException {
        return freeFiles.hasSpare(bytes);
    }

    public DiskProbe probe() {
        return probe;
    }

    /** The segments of the copies that have been added since the last call. */
    public synchronized long[] takeCreated() {
        List<Copy> taken = created;
        created = new ArrayList<>();
        return taken.stream().mapToLong(copy -> copy.segment).toArray();
    }

    public synchronized long[] segments() {
        return copies.keySet().toLongArray();
    }

    public synchronized boolean has(long segment) {
        return copies.containsKey(segment);
    }

    public synchronized int size() {
        return copies.size();
    }

    public long writtenBytes() {
        return writtenBytes;
    }

    private boolean rename(Copy copy, String name) {
        synchronized (copy) {
            try {
                if (!copy.name.equals(name)) {
                    disk.rename(copy.name, name);
                    copy.name = name;
                }
                return true;
            } catch (IOException e) {
                LOG.warn("Cannot rename the file of segment {}: {}", copy.segment, e.toString());
                return false;
            }
        }
    }

    private boolean canOpen(Copy copy) {
        try {
            open(copy);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private synchronized void remove(Copy copy, List<Copy> into) {
        copies.remove(copy.segment);
        opened.remove(copy);
        unsealed.remove(copy);
        into.add(copy);
    }

    private void closeDropped() {
        List<Copy> idle;
        synchronized (this) {
            idle = dropped.stream().filter(copy -> copy.pins == 0).toList();
            dropped.removeAll(idle);
            idle.forEach(opened::remove);
        }
        idle.stream().map(copy -> copy.file).filter(Objects::nonNull).forEach(FreeFiles::close);
    }

    /** Closes a copy's file unless it is in use, so that the next read sees what the folder holds now. */
    public void closeIfIdle(long segment) throws IOException {
        Disk.File file = null;
        synchronized (this) {
            Copy copy = copies.get(segment);
            if (copy != null && copy.pins == 0 && opened.remove(copy)) {
                file = copy.file;
                copy.file = null;
            }
        }
        if (file != null) {
            file.close();
        }
    }

    private synchronized int discardedCount() {
        return discarded.size();
    }

    private synchronized List<Free> takeDiscarded(long nowNs) {
        List<Free> freed = new ArrayList<>();
        discarded.removeIf(copy -> {
            Disk.File file = copy.file;
            return copy.pins == 0
                    && file != null
                    && freed.add(new Free(copy.name, file, copy.fileBytes, copy.cached, nowNs));
        });
        return freed;
    }

    private void closeExcess() throws IOException {
        for (Disk.File file = takeExcess(); file != null; file = takeExcess()) {
            file.close();
        }
    }

    private synchronized Disk.@Nullable File takeExcess() {
        for (Iterator<Copy> each = opened.iterator(); opened.size() >= MAX_OPEN_FILES && each.hasNext(); ) {
            Copy copy = each.next();
            if (copy.pins == 0) {
                each.remove();
                Disk.File file = copy.file;
                copy.file = null;
                return file;
            }
        }
        return null;
    }
}
