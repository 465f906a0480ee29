package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import io.weft.core.replica.JournalFiles.Piece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts what an earlier process left in its {@link Journal}s and {@link TailFiles} into the copies. Every call blocks.
 *
 * <p>A segment's bytes never change, so files can be replayed in any order and any number of times. Only blocks that the medium
 * has wrong are written. Such a block was being written when the process ended, so a file that is still to be emptied has all
 * its confirmed bytes, and the power may go again. Any other block may have later bytes that are nowhere else.
 *
 * <p>A tail file may have saved bytes that were damaged already, and may outlast that copy's repair. So its bytes never replace
 * records that are intact.
 */
public final class JournalReplay {
    private static final Logger LOG = LoggerFactory.getLogger(JournalReplay.class);

    private JournalReplay() {}

    /**
     * Makes all that those files hold durable in the segments' own files, and then empties them. If a file fails, it does what it
     * can for the others, keeps the journal that has the rest, and throws.
     */
    public static void run(LocalCopies localCopies) throws IOException {
        Disk folder = localCopies.folder();
        List<IOException> failures = new ArrayList<>();
        for (String name : folder.list()) {
            if (JournalFiles.isName(name) || localCopies.tails().isLeftOver(name)) {
                try {
                    replay(folder, name, localCopies);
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
    static Map<String, Long> owners(Disk folder, List<String> names) {
        Map<String, Long> owners = new HashMap<>();
        for (String name : names) {
            if (JournalFiles.isName(name) || TailFiles.isName(name)) {
                try (Disk.File file = folder.open(name)) {
                    for (Piece piece : new JournalFiles().read(file, name)) {
                        if (piece.fileName() != null && piece.fileOffset() == 0) {
                            owners.put(piece.fileName(), piece.segment());
                        }
                    }
                } catch (IOException e) {
                    LOG.debug("Cannot read {}, which its replay will report: {}", name, e.toString());
                }
            }
        }
        return owners;
    }

    private static void replay(Disk folder, String name, LocalCopies localCopies) throws IOException {
        try (Disk.File file = folder.open(name)) {
            List<Piece> pieces = new JournalFiles().read(file, name);
            List<IOException> failures = new ArrayList<>();
            runsBySegment(pieces).forEach((segment, runs) -> {
                try {
                    restore(segment, runs, TailFiles.isName(name), localCopies);
                } catch (IOException e) {
                    failures.add(e);
                }
            });
            if (!failures.isEmpty()) {
                throw failures.get(0);
            }
            if (!pieces.isEmpty()) {
                empty(file, name);
            }
        }
        if (TailFiles.isName(name)) {
            localCopies.deleteFile(name);
        }
    }

    /** A tail file is deleted next, and does no harm if it stays. */
    private static void empty(Disk.File file, String name) throws IOException {
        try {
            JournalFiles.empty(file);
            file.sync();
        } catch (IOException e) {
            if (!TailFiles.isName(name)) {
                throw e;
            }
            LOG.warn("Cannot empty the file {}: {}", name, e.toString());
        }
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
    private static void restore(long segment, List<Piece> runs, boolean isTail, LocalCopies localCopies)
            throws IOException {
        Copy copy = localCopies.pin(segment);
        if (copy == null) {
            return;
        }
        try {
            long end = copy.sealed ? localCopies.open(copy).size() : Long.MAX_VALUE;
            for (Piece run : runs) {
                int length = (int) Math.max(0, Math.min(run.bytes().readableBytes(), end - run.fileOffset()));
                restore(copy, run.fileOffset(), run.bytes().slice(0, length), isTail, localCopies);
            }
            // What a killed process wrote may be right, and not be durable yet.
            copy.dirty = true;
            localCopies.sync(copy);
        } catch (IOException e) {
            if (!copy.sealed) {
                throw e;
            }
            LOG.warn("Cannot compare the file of segment {} with the journal: {}", segment, e.toString());
        } finally {
            localCopies.unpin(copy);
        }
    }

    private static void restore(Copy copy, long fileOffset, ByteBuf bytes, boolean isTail, LocalCopies localCopies)
            throws IOException {
        int length = bytes.readableBytes();
        ByteBuf stored = Unpooled.buffer(length);
        long intactEnd = 0;
        try (Disk.Reader medium = localCopies.openUncached(copy)) {
            medium.read(fileOffset, stored, length);
            if (isTail && !bytes.equals(stored)) {
                intactEnd = intactEnd(medium, copy.segment, fileOffset + length);
            }
        } catch (IOException e) {
            LOG.debug("What cannot be read of segment {} is written again: {}", copy.segment, e.toString());
        }
        for (int at = (int) Math.max(0, intactEnd - fileOffset); at < length; ) {
            int inBlock = Math.min(length - at, 1 + Disk.restOfBlock(fileOffset + at + 1));
            if (!ByteBufUtil.equals(bytes, at, stored, at, inBlock)) {
                localCopies.restore(copy, fileOffset + at, bytes.slice(at, inBlock));
            }
            at += inBlock;
        }
    }

    /** Where in a copy's file the undamaged records from its start end, up to an offset of the file. */
    private static long intactEnd(Disk.Reader medium, long segment, long fileEnd) throws IOException {
        if (SegmentFiles.readHeader(medium) != segment) {
            return 0;
        }
        int end = (int) (fileEnd - SegmentFiles.HEADER_BYTES);
        ByteBuf bytes = Unpooled.buffer();
        int offset = 0;
        for (int run = -1; run != 0 && offset < end; offset += run) {
            run = StoredRecords.readRun(medium, bytes.clear(), SegmentFiles.HEADER_BYTES, segment, offset, end);
        }
        return (long) SegmentFiles.HEADER_BYTES + offset;
    }
}
