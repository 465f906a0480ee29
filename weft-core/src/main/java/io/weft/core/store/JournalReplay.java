package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import io.weft.core.store.JournalFiles.Piece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts what a release up to 0.3 left in its {@link JournalFiles} into the copies' files. Every call blocks.
 *
 * <p>A segment's bytes never change, so files can be replayed in any order and any number of times. Only blocks that the medium
 * has wrong are written. Such a block was being written when the process ended, so a file that is still to be deleted has all
 * its confirmed bytes, and the power may go again. Any other block may have later bytes that are nowhere else.
 *
 * <p>A tail file may have saved bytes that were damaged already, and may outlast that copy's repair. So its bytes never replace
 * records that are intact.
 */
final class JournalReplay {
    private static final Logger LOG = LoggerFactory.getLogger(JournalReplay.class);
    private static final ByteBufAllocator ALLOCATOR = UnpooledByteBufAllocator.DEFAULT;

    private JournalReplay() {}

    /**
     * Makes all that those files hold durable in the segments' own files, and then deletes them. If a file fails, it does what it
     * can for the others, keeps the journal that has the rest, and throws.
     *
     * @param hasAllCopies otherwise the table may lack a file that a journal completes, so none is deleted
     */
    static void run(Disk folder, CopyTable table, boolean hasAllCopies) throws IOException {
        List<IOException> failures = new ArrayList<>();
        for (String name : folder.list()) {
            if (JournalFiles.isName(name)) {
                try {
                    if (replay(folder, name, table) && hasAllCopies) {
                        StoreFiles.delete(folder, name);
                    }
                } catch (IOException e) {
                    failures.add(e);
                }
            }
        }
        if (!failures.isEmpty()) {
            throw failures.get(0);
        }
    }

    /** The segments that open files were taken for, by their names, as far as a replay could put their headers back. */
    record Owners(Map<String, Long> byName, boolean hasReadAll) {}

    static Owners owners(Disk folder, List<String> names) {
        JournalFiles journals = new JournalFiles();
        boolean hasFailed = false;
        Map<String, Long> owners = new HashMap<>();
        for (String name : names) {
            if (JournalFiles.isName(name)) {
                try (Disk.File file = folder.openExisting(name)) {
                    for (Piece piece : journals.read(file, name)) {
                        if (piece.fileName() != null && piece.fileOffset() == 0) {
                            owners.put(piece.fileName(), piece.segment());
                        }
                    }
                } catch (IOException e) {
                    hasFailed = true;
                    LOG.debug("Cannot read {}, which its replay will report: {}", name, e.toString());
                }
            }
        }
        return new Owners(owners, !hasFailed && journals.hasReadAll());
    }

    /** Returns whether it could read all of the journal. */
    private static boolean replay(Disk folder, String name, CopyTable table) throws IOException {
        JournalFiles journal = new JournalFiles();
        try (Disk.File file = folder.openExisting(name)) {
            List<Piece> pieces = journal.read(file, name);
            List<IOException> failures = new ArrayList<>();
            runsBySegment(pieces).forEach((segment, runs) -> {
                try {
                    restore(folder, table, segment, runs, JournalFiles.isTail(name));
                } catch (IOException e) {
                    failures.add(e);
                }
            });
            if (!failures.isEmpty()) {
                throw failures.get(0);
            }
        }
        return journal.hasReadAll();
    }

    /** Joins the pieces that follow each other, so that each run takes one read. */
    private static Map<Long, List<Piece>> runsBySegment(List<Piece> pieces) {
        Map<Long, List<Piece>> bySegment = new LinkedHashMap<>();
        for (Piece piece : pieces) {
            List<Piece> runs = bySegment.computeIfAbsent(piece.segment(), segment -> new ArrayList<>());
            Piece last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
            if (last == null || last.fileOffset() + last.bytes().readableBytes() != piece.fileOffset()) {
                last = new Piece(piece.segment(), null, piece.fileOffset(), Unpooled.buffer());
                runs.add(last);
            }
            last.bytes().writeBytes(piece.bytes());
        }
        return bySegment;
    }

    /**
     * A copy was synced before it was sealed, but an append that came too late to count may have rewritten its last block since.
     * If its file fails, that is damage like any other, and no reason to keep a journal.
     */
    private static void restore(Disk folder, CopyTable table, long segment, List<Piece> runs, boolean isTail)
            throws IOException {
        Copy copy = table.find(segment);
        String name = copy == null ? null : copy.fileName;
        if (copy == null || name == null) {
            return;
        }
        try (Disk.File file = folder.openExisting(name);
                Disk.Reader medium = folder.openUncached(name);
                Disk.Reader records = new CopyReader(folder, table, ALLOCATOR, copy, CopyReader.Route.MEDIUM)) {
            long end = copy.sealed ? file.size() : Long.MAX_VALUE;
            for (Piece run : runs) {
                int length = (int) Math.max(0, Math.min(run.bytes().readableBytes(), end - run.fileOffset()));
                long intactEnd = isTail && length > 0 ? intactEnd(records, segment, run.fileOffset() + length) : 0;
                restore(file, medium, run.fileOffset(), run.bytes().slice(0, length), intactEnd);
            }
            // What a killed process wrote may be right, and not be durable yet.
            file.sync();
        } catch (IOException e) {
            if (!copy.sealed) {
                throw e;
            }
            LOG.warn("Cannot compare the file of segment {} with the journal: {}", copy.segment, e.toString());
        }
    }

    private static void restore(Disk.File file, Disk.Reader medium, long fileOffset, ByteBuf bytes, long intactEnd)
            throws IOException {
        int length = bytes.readableBytes();
        ByteBuf stored = Unpooled.buffer(length);
        try {
            medium.read(fileOffset, stored, length);
        } catch (IOException e) {
            LOG.debug("What cannot be read of a copy is written again: {}", e.toString());
        }
        for (int at = (int) Math.max(0, intactEnd - fileOffset); at < length; ) {
            int inBlock = Math.min(length - at, 1 + Disk.restOfBlock(fileOffset + at + 1));
            if (!ByteBufUtil.equals(bytes, at, stored, at, inBlock)) {
                file.write(fileOffset + at, bytes.slice(at, inBlock));
            }
            at += inBlock;
        }
    }

    /** Where in a copy's file the undamaged records from its start end, up to an offset of the file. */
    private static long intactEnd(Disk.Reader medium, long segment, long fileEnd) {
        int offset = StoredRecords.intactEnd(medium, ALLOCATOR, segment, (int) (fileEnd - SegmentFiles.HEADER_BYTES));
        return offset == 0 ? 0 : (long) SegmentFiles.HEADER_BYTES + offset;
    }
}
