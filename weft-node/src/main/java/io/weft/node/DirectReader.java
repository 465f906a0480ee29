package io.weft.node;

import static java.nio.file.StandardOpenOption.READ;

import com.sun.nio.file.ExtendedOpenOption;
import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Reads a file with direct I/O, which gives only whole blocks, into aligned memory. */
final class DirectReader implements Disk.Reader {
    /** The most for one request, and so the largest block that it can read by. */
    static final int STAGE_BYTES = 1 << 20;

    private final FileChannel channel;
    private final int blockBytes;

    DirectReader(Path file, int blockBytes) throws IOException {
        this.blockBytes = blockBytes;
        this.channel = FileChannel.open(file, READ, ExtendedOpenOption.DIRECT);
    }

    @Override
    public int read(long offset, ByteBuf into, int length) throws IOException {
        // The pool aligns only to the usual size of a block.
        int stageBytes = Math.min(STAGE_BYTES, wholeBlocks((int) (offset % blockBytes) + length));
        ByteBuf stage = BlockBuffers.allocate(stageBytes + Math.max(0, blockBytes - Disk.BLOCK_BYTES));
        try {
            return length == 0
                    ? 0
                    : read(
                            offset,
                            into,
                            length,
                            stage.nioBuffer(0, stage.capacity()).alignedSlice(blockBytes));
        } finally {
            stage.release();
        }
    }

    private int read(long offset, ByteBuf into, int length, ByteBuffer stage) throws IOException {
        int done = 0;
        while (done < length) {
            int skipped = (int) ((offset + done) % blockBytes);
            ByteBuffer blocks = stage.clear().limit(Math.min(STAGE_BYTES, wholeBlocks(skipped + length - done)));
            int read = Math.min(length - done, channel.read(blocks, offset + done - skipped) - skipped);
            if (read <= 0) {
                break;
            }
            into.writeBytes(blocks.limit(skipped + read).position(skipped));
            done += read;
        }
        return done;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private int wholeBlocks(int bytes) {
        return (bytes + blockBytes - 1) / blockBytes * blockBytes;
    }
}
