package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.replica.FreeFiles.Use;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Small files that each keep a copy's {@link LastBlock} while it is written again, by a truncation or by an append that no
 * {@link Journal} covers. Each is a {@link JournalFiles journal file} of one entry, which a start replays. There are as many as
 * such writes have been under way at once. Any loop that may block can call it.
 */
final class TailFiles {
    private static final Logger LOG = LoggerFactory.getLogger(TailFiles.class);
    private static final Pattern NAME = Pattern.compile("tail\\.\\d{1,18}");
    private static final int MOST_BYTES = 2 * Disk.Appender.BLOCK_BYTES;

    private final Disk folder;
    private final FreeFiles freeFiles;
    /** The files of lower numbers are an earlier process's, and are never written. */
    private final long firstNumber;

    private final ArrayDeque<Tail> idle = new ArrayDeque<>();
    private long nextNumber;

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
        Tail tail = poll();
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
            // Nothing has checked those bytes, so they must not be replayed into a copy that repair has made since.
            JournalFiles.empty(tail.file);
            release(tail);
        } catch (IOException e) {
            delete(tail);
            throw e;
        }
    }

    private @Nullable Tail saveFromFile(Copy copy, Disk.File file, long size) {
        int bytes = (int) (size % Disk.Appender.BLOCK_BYTES);
        ByteBuf lastBlock = Unpooled.buffer(bytes);
        try {
            return file.read(size - bytes, lastBlock, bytes) == bytes
                    ? save(copy, lastBlock, (int) (size - SegmentFiles.HEADER_BYTES), Use.SYSTEM)
                    : null;
        } catch (IOException e) {
            LOG.debug("Cannot save the last block of segment {}: {}", copy.segment, e.toString());
            return null;
        }
    }

    private void delete(Tail tail) {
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
