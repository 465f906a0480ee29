package io.weft.core.store;

import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.store.RunIndex.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the copies in a folder at a start. It blocks, and writes no block.
 *
 * <p>A name does not show that a file is good, so each file of a segment is a copy, and several are {@link Rivals}. What the log has
 * belongs to each partial file, or else is a copy by itself. A file that cannot be read is left alone, and what it holds is missing
 * until a {@link #retry} succeeds.
 */
final class FolderScan {
    private static final Logger LOG = LoggerFactory.getLogger(FolderScan.class);
    private static final Comparator<CopySpan> IN_ORDER =
            Comparator.comparingInt(CopySpan::start).thenComparingInt(CopySpan::end);

    private final Disk folder;
    private final CopyTable table;
    private final Map<Long, List<CopySpan>> spans = new LinkedHashMap<>();
    /** Those that are kept from being freed until the end of this scan. */
    private final Set<Extent> extents = new LinkedHashSet<>();

    private final List<Extent> unsynced = new ArrayList<>();

    private final Map<String, Unread> unread = new ConcurrentSkipListMap<>();

    /** A file has no header, and the journal that may have it could not be read. Both are left to the next start. */
    private volatile boolean hasUnownedFile;

    /** Where reading a file failed, and the extent that has what could be read of it, if any. */
    private record Unread(int offset, @Nullable Extent extent) {}

    FolderScan(Disk folder, CopyTable table) {
        this.folder = folder;
        this.table = table;
    }

    void run(List<String> names) throws IOException {
        for (String name : names.stream().filter(SegmentFiles::isSealedName).toList()) {
            addCopy(SegmentFiles.number(name), name).sealed = true;
        }
        scan(names, JournalReplay.owners(folder, names));
    }

    /** Whether every file that an earlier release was writing is in the table. */
    boolean hasAllOpenFiles() {
        return !hasUnownedFile && unread.keySet().stream().noneMatch(SegmentFiles::isOpenName);
    }

    boolean hasUnread() {
        return !unread.isEmpty();
    }

    /** Scans the files again that can now be read where they failed, and says whether it got further. For the keeper's disk loop. */
    boolean retry() throws IOException {
        Map<String, Unread> before = Map.copyOf(unread);
        List<String> names =
                unread.keySet().stream().filter(this::isReadableNow).toList();
        if (!names.isEmpty()) {
            scan(names, JournalReplay.owners(folder, folder.list()));
        }
        return !unread.equals(before);
    }

    private boolean isReadableNow(String name) {
        try (Disk.Reader file = folder.openUncached(name)) {
            file.read(Objects.requireNonNull(unread.get(name)).offset, Unpooled.buffer(1), 1);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private void scan(List<String> names, JournalReplay.Owners owners) throws IOException {
        for (String name : names) {
            try {
                if (SegmentFiles.isOpenName(name)) {
                    addOpenFile(name, owners);
                } else if (Extent.isName(name)) {
                    addExtent(name);
                }
            } catch (SegmentFiles.LaterVersionException e) {
                throw e;
            } catch (IOException e) {
                if (unread.putIfAbsent(name, new Unread(0, null)) == null) {
                    LOG.warn("Cannot read the file {}, so what it holds is missing for now: {}", name, e.toString());
                }
            }
        }
        names.stream().filter(SegmentFiles::isPartName).forEach(name -> addFile(SegmentFiles.number(name), name));
        spans.forEach(this::addSpans);
        extents.forEach(table::onClosed);
        spans.clear();
        extents.clear();
        unsynced.clear();
    }

    private void addOpenFile(String name, JournalReplay.Owners owners) throws IOException {
        long segment;
        try (Disk.File file = folder.openExisting(name)) {
            segment = SegmentFiles.readHeader(file);
        }
        // Under an earlier release, a power cut may have garbled the header with the rest of its block.
        segment = segment == SegmentFiles.NO_SEGMENT ? owners.byName().getOrDefault(name, segment) : segment;
        if (segment != SegmentFiles.NO_SEGMENT || owners.hasReadAll()) {
            addFile(segment, name);
        } else {
            hasUnownedFile = true;
        }
        unread.remove(name);
    }

    private void addFile(long segment, String name) {
        if (segment == SegmentFiles.NO_SEGMENT) {
            StoreFiles.delete(folder, name);
        } else {
            addCopy(segment, name);
        }
    }

    private Copy addCopy(long segment, @Nullable String fileName) {
        Copy copy = new Copy(segment, false);
        copy.fileName = fileName;
        copy.fillerBytes = fileName == null ? 0 : SegmentFiles.fillerBytes(fileName);
        copy.readableBytes = fileName == null ? 0 : Integer.MAX_VALUE;
        table.addBeside(copy);
        return copy;
    }

    private void addExtent(String name) throws IOException {
        try (Disk.File file = folder.openExisting(name);
                Disk.Reader medium = folder.openUncached(name)) {
            Extent extent = extentOf(name, file.size());
            ExtentScan scan = new ExtentScan(medium, extent);
            RunIndex index = scan.footer();
            extent.hasFooter = index != null;
            if (index == null) {
                index = scan.entries();
                extent.index = index;
                extent.stays = !scan.hasReadAll();
                sync(file, extent);
            }
            if (!scan.hasReadAll()) {
                unread.put(name, new Unread(scan.firstUnread(), extent));
            }
            for (long segment : index.segments()) {
                collectSpans(
                        extent,
                        index.runs(segment, 0, Integer.MAX_VALUE),
                        spans.computeIfAbsent(segment, absent -> new ArrayList<>()));
            }
        } catch (IOException e) {
            // Only closing can fail once the extent has been taken, and it must not be taken twice.
            if (extents.stream().noneMatch(extent -> extent.name.equals(name))) {
                throw e;
            }
        }
    }

    /** Copies may have spans in an extent that was read in part, so it stays the same object. */
    private Extent extentOf(String name, long fileBytes) {
        Unread before = unread.remove(name);
        Extent extent =
                before == null || before.extent == null ? new Extent(Extent.keyIn(name), fileBytes) : before.extent;
        hold(extent);
        extent.stays = false;
        extent.index = null;
        return extent;
    }

    private void hold(Extent extent) {
        table.reopen(extent);
        extents.add(extent);
    }

    /** A killed process's last commit may be readable and not durable, and the bytes that it carries over replace others. */
    private void sync(Disk.File file, Extent extent) {
        try {
            file.sync();
        } catch (IOException e) {
            LOG.warn("Cannot sync {}: {}", extent.name, e.toString());
            extent.unfit = true;
            unsynced.add(extent);
        }
    }

    private static void collectSpans(Extent extent, List<Run> runs, List<CopySpan> into) {
        int start = runs.get(0).offset();
        for (int i = 1; i <= runs.size(); i++) {
            int end = runs.get(i - 1).end();
            if (i == runs.size() || runs.get(i).offset() != end) {
                // Only damage or a torn commit leaves a stretch that starts inside a block.
                int whole = SegmentFiles.blockStart(start) == start
                        ? start
                        : SegmentFiles.blockStart(start + Disk.BLOCK_BYTES);
                if (whole < end) {
                    into.add(new CopySpan(extent, whole, end));
                }
                start = i == runs.size() ? end : runs.get(i).offset();
            }
        }
    }

    private void addSpans(long segment, List<CopySpan> found) {
        found.sort(IN_ORDER);
        for (int i = 1; i < found.size(); i++) {
            found.get(i - 1).extent().stays |= unsynced.contains(found.get(i).extent());
        }
        List<Copy> partial =
                table.all(segment).stream().filter(FolderScan::isPartial).toList();
        for (Copy copy : partial.isEmpty() ? List.of(addCopy(segment, null)) : partial) {
            giveSpans(copy, found);
        }
    }

    private static boolean isPartial(Copy copy) {
        String name = copy.fileName;
        return !copy.sealed && !copy.writtenHere && (name == null || SegmentFiles.isPartName(name));
    }

    private void giveSpans(Copy copy, List<CopySpan> found) {
        List<CopySpan> all = Stream.concat(table.spans(copy).stream(), found.stream())
                .sorted(IN_ORDER)
                .toList();
        all.forEach(span -> hold(span.extent()));
        table.setSpans(copy, all);
    }
}
