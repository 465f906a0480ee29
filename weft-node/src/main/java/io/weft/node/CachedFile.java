package io.weft.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;

/** A file that is read and written through the page cache. */
class CachedFile implements Disk.File {
    private final FileChannel channel;

    CachedFile(FileChannel channel) {
        this.channel = channel;
    }

    CachedFile(Path file, boolean creates) throws IOException {
        this(FileChannel.open(file, creates ? Set.of(CREATE, READ, WRITE) : Set.of(READ, WRITE)));
    }

    @Override
    public void write(long offset, ByteBuf bytes) throws IOException {
        long position = offset;
        for (ByteBuffer piece : bytes.nioBuffers()) {
            while (piece.hasRemaining()) {
                position += channel.write(piece, position);
            }
        }
    }

    @Override
    public int read(long offset, ByteBuf into, int length) throws IOException {
        int done = 0;
        while (done < length) {
            int read = into.writeBytes(channel, offset + done, length - done);
            if (read < 0) {
                break;
            }
            done += read;
        }
        return done;
    }

    @Override
    public void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public long size() throws IOException {
        return channel.size();
    }

    @Override
    public void truncate(long size) throws IOException {
        channel.truncate(size);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
