package io.weft.node;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file that is read through the page cache and written past it. A torn write may harm only the blocks that it changes, but
 * before Linux 6.6 XFS writes back a whole folio for one dirty byte, and a folio that was read ahead holds many synced blocks.
 */
final class DirectFile extends CachedFile {
    private static final int BLOCK_BYTES = Disk.BLOCK_BYTES;
    private static final int STAGE_BYTES = 256 << 10;
    private static final Pattern KERNEL = Pattern.compile("(\\d+)\\.(\\d+)");

    private final FileChannel direct;

    DirectFile(Path file, boolean creates) throws IOException {
        super(file, creates);
        try {
            direct = FileChannel.open(file, READ, WRITE, ExtendedOpenOption.DIRECT);
        } catch (IOException e) {
            super.close();
            throw e;
        }
    }

    static boolean isNeededOn(FileStore store) throws IOException {
        return store.getBlockSize() <= BLOCK_BYTES && writesWholeFolios(store.type(), System.getProperty("os.version"));
    }

    static boolean writesWholeFolios(String fileSystem, String kernel) {
        Matcher version = KERNEL.matcher(kernel);
        return fileSystem.equals("xfs")
                && version.lookingAt()
                && Integer.parseInt(version.group(1)) * 1000 + Integer.parseInt(version.group(2)) < 6006;
    }

    @Override
    public synchronized void write(long offset, ByteBuf bytes) throws IOException {
        long size = Math.max(size(), offset + bytes.readableBytes());
        writeBlocks(offset, bytes);
        super.truncate(size);
    }

    /** The kernel zeroes the rest of the last block in the cache. Writing that block first drops the folio around it. */
    @Override
    public synchronized void truncate(long size) throws IOException {
        if (size < size() && Disk.restOfBlock(size) > 0) {
            writeBlocks(size, Unpooled.wrappedBuffer(new byte[Disk.restOfBlock(size)]));
        }
        super.truncate(size);
    }

    @Override
    public void close() throws IOException {
        try (direct) {
            super.close();
        }
    }

    /** Keeps what the first and the last block hold beside the new bytes. */
    private synchronized void writeBlocks(long offset, ByteBuf bytes) throws IOException {
        ByteBuf stage = BlockBuffers.allocate(STAGE_BYTES);
        try {
            writeBlocks(offset, bytes, stage.nioBuffer(0, STAGE_BYTES));
        } finally {
            stage.release();
        }
    }

    private void writeBlocks(long offset, ByteBuf bytes, ByteBuffer stage) throws IOException {
        for (int done = 0; done < bytes.readableBytes(); ) {
            int head = (int) ((offset + done) % BLOCK_BYTES);
            int length = Math.min(bytes.readableBytes() - done, stage.capacity() - head);
            int padded = head + length + Disk.restOfBlock(head + length);
            long start = offset + done - head;
            if (head > 0) {
                load(stage.clear().slice(0, BLOCK_BYTES), start);
            }
            if (padded > head + length) {
                load(stage.clear().slice(padded - BLOCK_BYTES, BLOCK_BYTES), start + padded - BLOCK_BYTES);
            }
            bytes.getBytes(bytes.readerIndex() + done, stage.clear().slice(head, length));
            for (stage.limit(padded); stage.hasRemaining(); ) {
                direct.write(stage, start + stage.position());
            }
            done += length;
        }
    }

    private void load(ByteBuffer block, long offset) throws IOException {
        direct.read(block, offset);
        block.put(new byte[block.remaining()]);
    }
}
