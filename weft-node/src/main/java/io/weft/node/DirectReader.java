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
    /** The largest block that it can read by. */
    static final int STAGE_BYTES = 256 << 10;

    /** JDK 17 would align a heap buffer by itself, but throws when it comes to free the memory that it took for that. */
    private static final ThreadLocal<ByteBuffer> STAGE = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(2 * STAGE_BYTES).alignedSlice(STAGE_BYTES));

    private final FileChannel channel;
    private final int blockBytes;

    DirectReader(Path file, int blockBytes) throws IOException {
        this.blockBytes = blockBytes;
        this.channel = FileChannel.open(file, READ, ExtendedOpenOption.DIRECT);
    }

    @Override
    public int read(long offset, ByteBuf into, int length) throws IOException {
        int done = 0;
        while (done < length) {
            int skipped = (int) ((offset + done) % blockBytes);
            ByteBuffer blocks = STAGE.get().clear().limit(Math.min(STAGE_BYTES, wholeBlocks(skipped + length - done)));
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
