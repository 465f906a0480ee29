package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.replica.FreeFiles.Use;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Small files that each keep a copy's {@link LastBlock} while it is written again, by a truncation or by an append that no
 * {@link Journal} covers. Each is a {@link JournalFiles journal file} of one entry, which a start replays. There are as many as
 * such appends have been under way at once, and one for truncations. Any loop that may block can save and release. The rest is
 * for the keeper's disk loop.
 */
final class TailFiles {
    private static final Logger LOG = LoggerFactory.getLogger(TailFiles.class);
    private static final Pattern NAME = Pattern.compile("tail\\.\\d{1,18}");
    private static final int MOST_BYTES = 2 * Disk.Appender.BLOCK_BYTES;
    private static final long CHECK_NS = 1_000_000_000L;

    private final Disk folder;
    private final FreeFiles freeFiles;
    /** The files of lower numbers are an earlier process's, and are never written. */
    private final long firstNumber;

    private final ArrayDeque<Tail> idle = new ArrayDeque<>();
    /** The files that may be used again. */
    private final Set<Tail> fit = new LinkedHashSet<>();

    private long nextNumber;
    private long checkedNs;

    /** The file of the last truncation, which has been emptied and not synced. */
    private @Nullable Tail emptied;

    private long emptiedSegment;

    /** One of the files. */
    record Tail(String name, Disk.File file, JournalFiles format) {}

    /** @param names what the folder holds */
    TailFiles(Disk folder, FreeFiles freeFiles, List<String> names) {
        this.folder = folder;
        this.freeFiles = freeFiles;
        this.firstNumber = names.stream()
                .filter(TailFiles::isName)
                .mapToLong(name -> number(name) + 1)
                .max()
                .orElse(0);
        this.nextNumber = firstNumber;
    }

    static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    boolean isLeftOver(String name) {
        return isName(name) && number(name) < firstNumber;
    }

    /** Makes the last block of a segment of that length durable, in a file that keeps it until {@link #release}. */
    Tail save(Copy copy, ByteBuf lastBlock, int length, Use use) throws IOException {
        return save(poll(), copy, lastBlock, length, use);
    }

    private Tail save(@Nullable Tail used, Copy copy, ByteBuf lastBlock, int length, Use use) throws IOException {
        Tail tail = used;
        if (tail != null && !isFit(tail)) {
            delete(tail);
            tail = null;
        }
        boolean isNew = tail == null;
        if (tail == null) {
            freeFiles.claim(MOST_BYTES, use);
            String name = newName();
            tail = new Tail(name, folder.open(name), new JournalFiles());
        }
        try {
            ByteBuf bytes =
                    Unpooled.buffer(JournalFiles.HEADER_BYTES + JournalFiles.entryBytes(lastBlock.readableBytes()));
            tail.format.addHeader(bytes, 0);
            tail.format.addEntry(bytes, 0, bytes.writerIndex(), copy, lastBlock, length, 0);
            tail.file.append(0, List.of(bytes));
            tail.file.sync();
            if (isNew) {
                folder.syncFolder();
                setFit(tail, true);
            }
            return tail;
        } catch (IOException e) {
            delete(tail);
            throw e;
        }
    }

    /** Takes a file back, once the block that it keeps has been synced in its copy. */
    synchronized void release(Tail tail) {
        idle.add(tail);
    }

    /** Shortens a copy's file, which zeroes the rest of its last block. If that block cannot be saved, it is kept whole. */
    void truncate(Copy copy, Disk.File file, long size) throws IOException {
        Tail tail = Disk.restOfBlock(size) == 0 ? null : saveFromFile(copy, file, size);
        if (tail == null) {
            file.truncate(size + Disk.restOfBlock(size));
            return;
        }
        try {
            file.truncate(size);
            file.sync();
            JournalFiles.empty(tail.file);
            emptied = tail;
            emptiedSegment = copy.segment;
        } catch (IOException e) {
            delete(tail);
            throw e;
        }
    }

    /**
     * Call it before a copy is given up. Nothing has checked the bytes that its truncation saved, so they must not be replayed into
     * a copy that repair makes. If the file has to be deleted, repair's sync of the folder makes that durable.
     */
    void forget(long segment) {
        Tail tail = emptiedSegment == segment ? takeEmptied() : null;
        if (tail != null) {
            try {
                tail.file.sync();
                release(tail);
            } catch (IOException e) {
                delete(tail);
            }
        }
    }

    /** Finds the files that a start could not read. Writes still succeed in one that is deleted, and may in one with a bad block. */
    void check(long nowNs) {
        if (Math.abs(nowNs - checkedNs) < CHECK_NS) {
            return;
        }
        checkedNs = nowNs;
        for (Tail tail : fitFiles()) {
            try (Disk.Reader medium = folder.openUncached(tail.name)) {
                medium.read(0, Unpooled.buffer(MOST_BYTES), MOST_BYTES);
            } catch (IOException e) {
                LOG.warn("Cannot read the file {}, so another will take its place: {}", tail.name, e.toString());
                setFit(tail, false);
            }
        }
    }

    private @Nullable Tail saveFromFile(Copy copy, Disk.File file, long size) {
        int bytes = (int) (size % Disk.Appender.BLOCK_BYTES);
        ByteBuf lastBlock = Unpooled.buffer(bytes);
        try {
            if (file.read(size - bytes, lastBlock, bytes) != bytes) {
                return null;
            }
            Tail used = emptied == null ? poll() : takeEmptied();
            return save(used, copy, lastBlock, (int) (size - SegmentFiles.HEADER_BYTES), Use.SYSTEM);
        } catch (IOException e) {
            LOG.debug("Cannot save the last block of segment {}: {}", copy.segment, e.toString());
            return null;
        }
    }

    private @Nullable Tail takeEmptied() {
        Tail tail = emptied;
        emptied = null;
        return tail;
    }

    private synchronized boolean isFit(Tail tail) {
        return fit.contains(tail);
    }

    private synchronized void setFit(Tail tail, boolean isFit) {
        if (isFit) {
            fit.add(tail);
        } else {
            fit.remove(tail);
        }
    }

    private synchronized List<Tail> fitFiles() {
        return List.copyOf(fit);
    }

    private void delete(Tail tail) {
        setFit(tail, false);
        FreeFiles.close(tail.file);
        freeFiles.delete(tail.name);
    }

    private synchronized @Nullable Tail poll() {
        return idle.pollLast();
    }

    private synchronized String newName() {
        return "tail." + nextNumber++;
    }

    private static long number(String name) {
        return Long.parseLong(name.substring(name.indexOf('.') + 1));
    }
}
