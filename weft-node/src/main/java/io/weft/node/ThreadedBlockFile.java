package io.weft.node;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.internal.PlatformDependent;
import io.weft.protocol.net.Loop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A block file for where there is no io_uring or no direct I/O. Each request in flight has a thread. */
final class ThreadedBlockFile extends AbstractBlockFile {
    static final ExecutorService THREADS = Executors.newCachedThreadPool(new DefaultThreadFactory("block-io", true));

    /** Copying this much takes about as long as waking a thread. */
    private static final int MOST_INLINE_BYTES = 128 << 10;

    /** Where the bytes go. */
    enum Route {
        DIRECT,
        PAGE_CACHE,
        MEMORY_ONLY
    }

    private final FileChannel channel;
    private final Route route;

    /** Each write syncs itself. A separate sync could take the error of another write, which would then seem to succeed. */
    ThreadedBlockFile(Path file, Route route) throws IOException {
        this.route = route;
        this.channel = route == Route.DIRECT
                ? FileChannel.open(file, READ, WRITE, DSYNC, ExtendedOpenOption.DIRECT)
                : FileChannel.open(file, READ, WRITE, DSYNC);
    }

    @Override
    void transfer(Loop loop, Direction direction, long offset, ByteBuffer bytes, Completion completion) {
        Executor thread = route == Route.MEMORY_ONLY && bytes.limit() <= MOST_INLINE_BYTES ? Runnable::run : THREADS;
        thread.execute(() -> {
            try {
                transfer(direction, offset, bytes);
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

    private void transfer(Direction direction, long offset, ByteBuffer bytes) throws IOException {
        if (direction == Direction.READ) {
            while (bytes.hasRemaining() && offset + bytes.position() < channel.size()) {
                channel.read(bytes, offset + bytes.position());
            }
        } else if (route == Route.PAGE_CACHE) {
            // The page cache reports a failure once for each open file, to whichever write asks first.
            synchronized (this) {
                write(offset, bytes);
            }
        } else {
            write(offset, bytes);
        }
    }

    private void write(long offset, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes, offset + bytes.position());
        }
        if (PlatformDependent.isOsx()) {
            // There only this call empties the drive's own cache.
            channel.force(false);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
