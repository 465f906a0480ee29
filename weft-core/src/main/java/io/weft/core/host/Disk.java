package io.weft.core.host;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;

/**
 * A folder of files. Every call blocks, and any thread may make it.
 *
 * <p>A power cut may drop or tear whatever has not been synced: a file's bytes until {@link File#sync}, and its
 * creation, renaming or deletion until {@link #syncFolder}. Blocks are written whole, and a torn one may hold anything. So
 * synced bytes that share a block with new ones must be durable somewhere else too, until that block has been synced again.
 *
 * <p>A call that fails may have taken effect. It does so, if at all, before a later call succeeds.
 *
 * <p>If the folder has been deleted, opening, listing, renaming, syncing it and asking for its free space throw {@link
 * java.io.FileNotFoundException}.
 */
public interface Disk {
    int BLOCK_BYTES = 4096;

    /** How many bytes there are from an offset in a file to the start of a block, which may be none. */
    static int restOfBlock(long offset) {
        return (int) -offset & (BLOCK_BYTES - 1);
    }

    /** A folder inside this one, created durably if it is missing. */
    Disk folder(String name) throws IOException;

    /** Opens a file, and creates it empty if it is missing. */
    File open(String name) throws IOException;

    /** Opens a file to change it, and throws {@link java.io.FileNotFoundException} if it is missing. */
    File openExisting(String name) throws IOException;

    /**
     * Opens a file for requests that do not block. What they have written, other handles of the file see.
     *
     * @throws java.io.FileNotFoundException if it is missing
     */
    BlockFile openBlocks(String name) throws IOException;

    /** Gives an empty file its length and its blocks without writing them, which makes writes quicker. False if the system cannot. */
    boolean allocate(String name, long bytes) throws IOException;

    /** An empty buffer of whole blocks for a {@link BlockFile}. The caller counts it against its share of memory, and releases it. */
    ByteBuf blockBuffer(int leastBytes);

    /** Opens a file that exists, to read it through the page cache. */
    Reader openToRead(String name) throws IOException;

    /**
     * Opens a file to read what the medium holds, and not what the page cache remembers of it.
     *
     * @throws java.io.FileNotFoundException if it is missing, and for no other cause
     */
    Reader openUncached(String name) throws IOException;

    /** The names of the files in this folder, and of any entry that cannot be examined, sorted. */
    List<String> list() throws IOException;

    /** Renames atomically, replacing any file of the new name. Open handles stay valid. */
    void rename(String from, String to) throws IOException;

    /** Deletes a file if it is there. Open handles stay valid. */
    void delete(String name) throws IOException;

    void syncFolder() throws IOException;

    long freeBytes() throws IOException;

    /** A file that is open for reading. */
    interface Reader extends AutoCloseable {
        /** Adds to the buffer, which must have room, and returns how many bytes. They are fewer at the end of the file. */
        int read(long offset, ByteBuf into, int length) throws IOException;

        @Override
        void close() throws IOException;
    }

    /** An open file. */
    interface File extends Reader {
        /** Writes all readable bytes, and leaves the buffer's indexes alone. */
        void write(long offset, ByteBuf bytes) throws IOException;

        /** After a failed sync, nothing written since the last good one may be trusted, whatever a retry says. */
        void sync() throws IOException;

        long size() throws IOException;

        void truncate(long size) throws IOException;

        @Override
        void close() throws IOException;
    }
}
