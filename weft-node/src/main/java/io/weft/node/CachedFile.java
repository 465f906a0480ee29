package io.weft.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.protocol.net.netty.FileSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;

/** A file that is read and written through the page cache. */
class CachedFile implements Disk.File, FileSource {
    private final FileChannel channel;

    CachedFile(FileChannel channel) {
        this.channel = channel;
    }

    /** Creates the file if it is missing. */
    CachedFile(Path file) throws IOException {
        this(FileChannel.open(file, CREATE, READ, WRITE));
    }

    @Override
    public FileChannel channel() {
        return channel;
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
    public long transferTo(long offset, long length, WritableByteChannel target) throws IOException {
        return channel.transferTo(offset, length, target);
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
