package io.weft.node;

import com.sun.jna.Platform;
import io.weft.core.host.Disk;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.NettyLoop;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.IntConsumer;
import org.slf4j.LoggerFactory;

/** A block file on the calling loop's {@link IoRing}. A write and its sync are one request. */
final class RingBlockFile extends AbstractBlockFile {
    static final boolean AVAILABLE = isAvailable();

    private static final int O_DSYNC = 0x1000;
    private static final int O_DIRECT = Platform.isARM() ? 0x10000 : 0x4000;
    private static final int FADV_DONTNEED = 4;
    private static final int LOCK_SH = 1;
    private static final int LOCK_EX = 2;

    private final Kernel kernel;
    private final int descriptor;
    private volatile boolean closed;

    /** The way to the calling loop's ring. */
    interface Kernel {
        Kernel REAL = (loop, direction, file, offset, bytes, onResult) ->
                IoRing.of(loop).submit(direction, file, offset, bytes, onResult);

        /** See {@link IoRing#submit}. */
        void submit(NettyLoop loop, Direction direction, int file, long offset, ByteBuffer bytes, IntConsumer onResult)
                throws IOException;
    }

    RingBlockFile(Path file) throws IOException {
        this(file, Kernel.REAL);
    }

    RingBlockFile(Path file, Kernel kernel) throws IOException {
        this.kernel = kernel;
        descriptor = (int) Libc.check(Libc.open(file.toString(), Libc.O_RDWR | O_DSYNC | O_DIRECT | Libc.O_CLOEXEC));
        if (Libc.flock(descriptor, LOCK_SH) != 0) {
            close();
            throw new IOException("cannot lock " + file);
        }
        // A write over cached pages would be handed to a thread of the kernel.
        Libc.posix_fadvise(descriptor, 0, 0, FADV_DONTNEED);
    }

    /**
     * Waits until no write of an earlier process can still reach a file. A ring's requests outlive a process that is
     * killed, but each keeps its file open, and so locked.
     */
    static void awaitEarlierWrites(Path file) {
        int descriptor = AVAILABLE ? Libc.open(file.toString(), Libc.O_CLOEXEC) : -1;
        if (descriptor >= 0) {
            Libc.flock(descriptor, LOCK_EX);
            Libc.close(descriptor);
        }
    }

    @Override
    void transfer(Loop loop, Direction direction, long offset, ByteBuffer bytes, Completion completion) {
        Transfer transfer = new Transfer((NettyLoop) loop, direction, offset, bytes, completion);
        if (direction == Direction.WRITE) {
            // Others must often sync what this turn sends them, and they start a hop later.
            loop.afterFrames(transfer::submit);
        } else {
            transfer.submit();
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (!closed) {
            closed = true;
            Libc.check(Libc.close(descriptor));
        }
    }

    private static boolean isAvailable() {
        if (!Libc.AVAILABLE) {
            return false;
        }
        try {
            new IoRing().close();
            return true;
        } catch (IOException e) {
            LoggerFactory.getLogger(RingBlockFile.class)
                    .info("Threads write to the disk, since io_uring cannot be used: {}", e.getMessage());
            return false;
        }
    }

    /** It goes on after a short result, which a disk that fills up gives before its error, and after a passing error. */
    private final class Transfer {
        private final NettyLoop loop;
        private final Direction direction;
        private final long offset;
        private final ByteBuffer bytes;
        private final Completion completion;

        Transfer(NettyLoop loop, Direction direction, long offset, ByteBuffer bytes, Completion completion) {
            this.loop = loop;
            this.direction = direction;
            this.offset = offset;
            this.bytes = bytes;
            this.completion = completion;
        }

        void submit() {
            if (closed) {
                throw new IllegalStateException("the file is closed, and another may have its descriptor");
            }
            try {
                // As a task, since Netty would swallow what a completion throws.
                kernel.submit(
                        loop,
                        direction,
                        descriptor,
                        offset + bytes.position(),
                        bytes,
                        result -> loop.execute(() -> onResult(result)));
            } catch (IOException e) {
                loop.execute(() -> completion.onDone(e));
            }
        }

        private void onResult(int result) {
            if (IoRing.isPassing(result)) {
                loop.schedule(Times.FIRST_RETRY_NS, this::submit);
                return;
            } else if (result < 0) {
                completion.onDone(new IOException(Libc.strerror(-result)));
                return;
            }
            bytes.position(bytes.position() + result);
            if (!bytes.hasRemaining()) {
                completion.onDone(null);
            } else if (result > 0 && Disk.restOfBlock(result) == 0) {
                submit();
            } else {
                completion.onDone(direction == Direction.READ ? null : new IOException("only a part was written"));
            }
        }
    }
}
