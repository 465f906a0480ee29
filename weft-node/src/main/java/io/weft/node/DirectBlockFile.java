package io.weft.node;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.weft.core.host.BlockFile;
import io.weft.protocol.net.Loop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** A real {@link BlockFile}. Each request in flight has a thread. Without direct I/O it goes through the page cache. */
final class DirectBlockFile implements BlockFile {
    private static final Executor THREADS = Executors.newCachedThreadPool(new DefaultThreadFactory("block-io", true));

    private final FileChannel channel;

    DirectBlockFile(Path file, boolean direct) throws IOException {
        channel = direct ? openDirect(file) : FileChannel.open(file, READ, WRITE);
    }

    @Override
    public void write(Loop loop, long offset, List<ByteBuf> pieces, Completion completion) {
        ByteBuf blocks = BlockBuffers.gather(pieces);
        ByteBuffer bytes = blocks.nioBuffer();
        Completion releasing = failure -> {
            blocks.release();
            completion.onDone(failure);
        };
        onThread(loop, releasing, () -> {
            while (bytes.hasRemaining()) {
                channel.write(bytes, offset + bytes.position());
            }
            channel.force(false);
        });
    }

    @Override
    public void read(Loop loop, long offset, ByteBuf into, int length, Completion completion) {
        ByteBuffer bytes = into.nioBuffer(into.writerIndex(), length);
        Completion advancing = failure -> {
            into.writerIndex(into.writerIndex() + bytes.position());
            completion.onDone(failure);
        };
        onThread(loop, advancing, () -> {
            while (bytes.hasRemaining() && offset + bytes.position() < channel.size()) {
                channel.read(bytes, offset + bytes.position());
            }
        });
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static FileChannel openDirect(Path file) throws IOException {
        try {
            return FileChannel.open(file, READ, WRITE, ExtendedOpenOption.DIRECT);
        } catch (FileSystemException | UnsupportedOperationException e) {
            // Only an open shows that a file system has no direct I/O.
            return FileChannel.open(file, READ, WRITE);
        }
    }

    private static void onThread(Loop loop, Completion completion, Call call) {
        THREADS.execute(() -> {
            try {
                call.run();
                loop.execute(() -> completion.onDone(null));
            } catch (IOException e) {
                loop.execute(() -> completion.onDone(e));
            } catch (RuntimeException | Error e) {
                loop.execute(() -> {
                    throw e;
                });
            }
        });
    }

    private interface Call {
        void run() throws IOException;
    }
}
