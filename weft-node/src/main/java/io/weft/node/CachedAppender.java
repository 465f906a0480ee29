package io.weft.node;

import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Writes a file from its start through the page cache. Each append is padded to a whole block, or the kernel would first
 * read the rest of a reused file's old block from the disk.
 */
final class CachedAppender implements Disk.Appender {
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(BLOCK_BYTES);

    private final FileChannel channel;
    private final ByteBuffer padding = ZEROS.duplicate();
    private ByteBuffer[] gathered = new ByteBuffer[8];
    private long end;

    CachedAppender(Path file) throws IOException {
        channel = FileChannel.open(file, WRITE);
    }

    @Override
    public void appendAndSync(List<ByteBuf> pieces) throws IOException {
        int count = pieces.size();
        if (gathered.length <= count) {
            gathered = new ByteBuffer[2 * count];
        }
        long start = end;
        for (int i = 0; i < count; i++) {
            gathered[i] = pieces.get(i).nioBuffer();
            end += gathered[i].remaining();
        }
        gathered[count] = padding.clear().limit((int) -end & (BLOCK_BYTES - 1));
        channel.position(start);
        for (long left = end - start + padding.limit(); left > 0; ) {
            left -= channel.write(gathered, 0, count + 1);
        }
        Arrays.fill(gathered, 0, count, null);
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
