package io.weft.node;

import static java.nio.file.StandardOpenOption.READ;

import com.sun.nio.file.ExtendedOpenOption;
import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Reads a file with direct I/O, which gives only whole blocks. The JDK supplies the aligned memory. */
final class DirectReader implements Disk.Reader {
    private static final int STEP_BYTES = 256 << 10;

    private final FileChannel channel;
    private final int blockBytes;
    private final ByteBuffer blocks;

    DirectReader(Path file, int blockBytes) throws IOException {
        this.blockBytes = blockBytes;
        this.blocks = ByteBuffer.allocate(wholeBlocks(STEP_BYTES));
        this.channel = FileChannel.open(file, READ, ExtendedOpenOption.DIRECT);
    }

    @Override
    public int read(long offset, ByteBuf into, int length) throws IOException {
        int done = 0;
        while (done < length) {
            int skipped = (int) ((offset + done) % blockBytes);
            blocks.clear().limit(Math.min(blocks.capacity(), wholeBlocks(skipped + length - done)));
            int read = Math.min(length - done, channel.read(blocks, offset + done - skipped) - skipped);
            if (read <= 0) {
                break;
            }
            into.writeBytes(blocks.array(), skipped, read);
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
