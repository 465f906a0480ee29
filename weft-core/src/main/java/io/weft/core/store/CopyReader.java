package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.core.host.Disk;
import io.weft.core.store.RunIndex.Run;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads one copy from wherever its bytes are: the tail cache, extents or its file. It is for one thread and a short time, and keeps
 * one file open.
 *
 * <p>It holds nothing back. Bytes from an extent count only if that has not been freed by the end of the read, and are otherwise
 * looked for again.
 */
final class CopyReader implements Disk.Reader {
    /** Runs that lie this close together take one read, which costs about as much as passing over so many bytes. */
    private static final int MAX_GAP_BYTES = 64 << 10;

    private static final int MAX_GATHERED_BYTES = 1 << 20;

    private final Disk folder;
    private final CopyTable table;
    private final ByteBufAllocator allocator;
    private final Copy copy;
    private final Route route;
    private final boolean fromMedium;
    private Disk.@Nullable Reader file;

    /** For {@link #file}, if that is thin. */
    private @Nullable ThinReader thin;

    /** The extent that {@link #file} is of, or null for the copy's own file. */
    private @Nullable Extent opened;

    /** Which caches a read of the log may use. */
    enum Route {
        CACHED,

        /** The tail cache alone. The page cache would read ahead through the other copies in an extent, for nobody. */
        ONCE,

        /** None, and it checks what a start would need. */
        MEDIUM
    }

    CopyReader(Disk folder, CopyTable table, ByteBufAllocator allocator, Copy copy, Route route) {
        this.folder = folder;
        this.table = table;
        this.allocator = allocator;
        this.copy = copy;
        this.route = route;
        this.fromMedium = route == Route.MEDIUM;
    }

    /** Whether the tail cache has a copy's byte at an offset, and so all later ones that are in the log. */
    static boolean isCached(CopyTable table, Copy copy, int offset) {
        CopySpan span = table.spanFrom(copy, offset);
        if (span == null || span.start() > offset) {
            return false;
        }
        Extent extent = span.extent();
        RunIndex index = extent.index;
        TailCache cache = extent.cache;
        List<Run> runs = index == null ? List.of() : index.runs(copy.segment, offset, offset + 1);
        return cache != null
                && !runs.isEmpty()
                && cache.has(extent.cacheStart + runs.get(0).position());
    }

    @Override
    public int read(long offset, ByteBuf into, int length) throws IOException {
        int end = (int) Math.min(Integer.MAX_VALUE, offset + length);
        int start = (int) Math.min(offset, end);
        int at = start;
        while (at < end) {
            CopySpan span = table.spanFrom(copy, at);
            boolean inLog = span != null && span.start() <= at;
            int to = span == null ? end : Math.min(end, inLog ? span.end() : span.start());
            int before = into.writerIndex();
            if (span == null || !inLog) {
                readFile(at, to, into);
            } else if (!tryExtent(span.extent(), at, to, into)) {
                into.writerIndex(before);
                continue;
            }
            at += into.writerIndex() - before;
            if (at < to) {
                break;
            }
        }
        return at - start;
    }

    @Override
    public void close() throws IOException {
        Disk.Reader open = file;
        file = null;
        thin = null;
        if (open != null) {
            open.close();
        }
    }

    private void readFile(int from, int to, ByteBuf into) throws IOException {
        if (file == null || opened != null) {
            close();
            opened = null;
            file = copy.open(fromMedium ? folder::openUncached : folder::openToRead);
        }
        // A deleted copy has lost its spans, and its file has holes where they were.
        if (file == null || copy.removed) {
            return;
        }
        if (copy.fillerBytes > 0) {
            thin = thin != null ? thin : new ThinReader(file, copy.segment);
            thin.read(from, to, into);
            return;
        }
        if (route == Route.CACHED) {
            int piece = from - from % ShortReads.PIECE_BYTES;
            table.shortReads.prepare(file, copy.segment, piece, ShortReads.PIECE_BYTES, to - from, allocator);
        }
        if (!fromMedium || from > 0 || SegmentFiles.readHeader(file) == copy.segment) {
            file.read((long) SegmentFiles.HEADER_BYTES + from, into, to - from);
        }
    }

    /** Returns false if the bytes have moved meanwhile. */
    private boolean tryExtent(Extent extent, int from, int to, ByteBuf into) throws IOException {
        try {
            readExtent(extent, from, to, into);
        } catch (IOException e) {
            if (!extent.freed) {
                extent.unfit = true;
                throw e;
            }
        }
        return !extent.freed;
    }

    private void readExtent(Extent extent, int from, int to, ByteBuf into) throws IOException {
        List<Run> runs = index(extent).runs(copy.segment, from, to);
        TailCache cache = fromMedium ? null : extent.cache;
        int base = into.writerIndex() - from;
        // It stops at a run that came short, and at one that a damaged extent has lost.
        for (int i = 0; i < runs.size() && runs.get(i).offset() <= into.writerIndex() - base; ) {
            Run wanted = runs.get(i).within(from, to);
            int next = i + 1;
            if (cache == null || !cache.read(extent.cacheStart + wanted.position(), into, wanted.length())) {
                while (next < runs.size() && isNear(wanted, runs.get(next - 1), runs.get(next))) {
                    next++;
                }
                gather(extent, runs.subList(i, next), from, to, into);
            }
            i = next;
        }
    }

    private static boolean isNear(Run first, Run last, Run next) {
        return next.offset() == last.end()
                && next.position() - last.endPosition() <= MAX_GAP_BYTES
                && next.endPosition() - first.position() <= MAX_GATHERED_BYTES;
    }

    /** Takes one read. A start finds the runs of an extent without a footer by their entries, so a check covers those too. */
    private void gather(Extent extent, List<Run> runs, int from, int to, ByteBuf into) throws IOException {
        boolean checksEntries = fromMedium && !extent.hasFooter;
        Run first = runs.get(0);
        Run last = runs.get(runs.size() - 1);
        int start = checksEntries
                ? first.position() - ExtentFormat.ENTRY_BYTES
                : first.within(from, to).position();
        int length = (checksEntries ? last : last.within(from, to)).endPosition() - start;
        if (runs.size() == 1 && !checksEntries) {
            readAround(extent, first, first.within(from, to));
            open(extent).read(start, into, length);
            return;
        }
        ExtentFormat format = new ExtentFormat();
        ByteBuf bytes = allocator.directBuffer(length);
        try {
            int end = start + open(extent).read(start, bytes, length);
            for (Run run : runs) {
                Run wanted = run.within(from, to);
                int entry = run.position() - ExtentFormat.ENTRY_BYTES;
                if (wanted.position() >= end
                        || (checksEntries && !format.isEntry(bytes, entry - start, extent.key, entry))) {
                    return;
                }
                into.writeBytes(bytes, wanted.position() - start, Math.min(wanted.length(), end - wanted.position()));
            }
        } finally {
            bytes.release();
        }
    }

    /** Brings the neighbours of a short part of a run into the page cache, if {@link ShortReads} expects them to be wanted. */
    private void readAround(Extent extent, Run run, Run wanted) throws IOException {
        int from = wanted.offset() - (wanted.offset() - run.offset()) % ShortReads.PIECE_BYTES;
        Run piece = run.within(from, Math.max(wanted.end(), from + ShortReads.PIECE_BYTES));
        if (usesPageCache(extent)) {
            table.shortReads.prepare(
                    open(extent), extent.key, piece.position(), piece.length(), wanted.length(), allocator);
        }
    }

    private RunIndex index(Extent extent) throws IOException {
        RunIndex index = extent.index;
        if (index == null) {
            ExtentScan scan = new ExtentScan(open(extent), extent);
            index = Objects.requireNonNullElseGet(scan.footer(), scan::entries);
            if (scan.hasReadAll()) {
                table.onIndexed(extent, index);
            }
        }
        return index;
    }

    /** The page cache serves the next reader too, but would hold up the writes to an extent that is still being filled. */
    private boolean usesPageCache(Extent extent) {
        return extent.hasFooter && route == Route.CACHED;
    }

    private Disk.Reader open(Extent extent) throws IOException {
        if (file == null || opened != extent) {
            close();
            file = usesPageCache(extent) ? folder.openToRead(extent.name) : folder.openUncached(extent.name);
            opened = extent;
        }
        return file;
    }
}
