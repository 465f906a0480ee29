package io.weft.cli.pipe;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads a stream a few chunks ahead on a thread of its own, so that waiting for input can be given up. */
final class Input {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int CHUNKS_AHEAD = 4;
    private static final Chunk END = new Chunk(new byte[0], 0, false);

    /** The first bytes of an array, which is used again after the next call to {@link #next}. */
    record Chunk(byte[] bytes, int length, boolean hasMore) {}

    private final BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(CHUNKS_AHEAD);
    private volatile @Nullable IOException failure;
    private boolean ended;
    private boolean hasMore;

    Input(InputStream stream) {
        Thread thread = new Thread(() -> pump(stream), "input");
        thread.setDaemon(true);
        thread.start();
    }

    /** The next bytes. There are none if the time ran out or the stream has ended. */
    Chunk next(Duration patience) throws IOException, InterruptedException {
        Chunk chunk = chunks.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
        ended = chunk != null && chunk.length == 0;
        hasMore = chunk != null && chunk.hasMore;
        IOException broken = failure;
        if (ended && broken != null) {
            throw new IOException("cannot read standard input: " + broken.getMessage(), broken);
        }
        return chunk == null ? END : chunk;
    }

    boolean hasEnded() {
        return ended;
    }

    /** It is true also while the stream has bytes that the thread has not got to. */
    boolean hasMoreNow() {
        return hasMore || !chunks.isEmpty();
    }

    private void pump(InputStream stream) {
        // Besides those that wait, one is being filled and one is being used.
        byte[][] buffers = new byte[CHUNKS_AHEAD + 2][CHUNK_BYTES];
        try {
            try {
                int length;
                for (int i = 0; (length = stream.read(buffers[i])) >= 0; i = (i + 1) % buffers.length) {
                    chunks.put(new Chunk(buffers[i], length, stream.available() > 0));
                }
            } catch (IOException e) {
                failure = e;
            }
            chunks.put(END);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
