package io.weft.cli.check;

import io.weft.cli.check.HistoryFormat.Kind;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Writes one process's history, under one clock. A thread of its own does the writing, so that a slow disk does not
 * hold up a client's thread until 64 MiB are waiting.
 */
public final class HistoryWriter implements AutoCloseable {
    private static final byte[] END = new byte[HistoryFormat.BLOCK_HEADER_BYTES];

    private final BlockingQueue<byte[]> blocks = new ArrayBlockingQueue<>(1024);
    private final List<Stream> streams = new ArrayList<>();
    private final CompletableFuture<Void> written;

    /** Takes over the stream, and closes it. */
    public HistoryWriter(OutputStream out, long clock) {
        this(out, clock, 0);
    }

    /** For a history whose tags count from {@link History#firstTag}. */
    public HistoryWriter(OutputStream out, long clock, int firstTag) {
        written = CompletableFuture.runAsync(() -> write(out), task -> {
            Thread thread = new Thread(task, "history-writer");
            thread.setDaemon(true);
            thread.start();
        });
        enqueue(ByteBuffer.allocate(12)
                .putLong(HistoryFormat.MAGIC)
                .putInt(HistoryFormat.VERSION)
                .array());
        Stream first = new Stream();
        first.clock(clock);
        if (firstTag != 0) {
            first.firstTag(firstTag);
        }
        first.flush();
    }

    /** A new stream of events, for one thread at a time. Keep each publisher and each reader to one stream. */
    public synchronized History stream() {
        Stream stream = new Stream();
        streams.add(stream);
        return stream;
    }

    /** No stream may be in use any more. */
    @Override
    public synchronized void close() throws IOException {
        streams.forEach(Stream::flush);
        enqueue(END);
        try {
            written.join();
        } catch (CompletionException e) {
            throw new IOException("could not write the history: " + e.getCause(), e);
        }
    }

    private void enqueue(byte[] block) {
        try {
            blocks.put(block);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            written.completeExceptionally(e);
        }
    }

    /** Goes on taking blocks after a failure, so that no recorder waits for ever. */
    private void write(OutputStream out) {
        @Nullable IOException failure = null;
        try (out) {
            byte[] block;
            do {
                block = blocks.take();
                try {
                    out.write(block);
                } catch (IOException e) {
                    failure = e;
                }
            } while (block != END);
            if (failure != null) {
                throw failure;
            }
        } catch (IOException | InterruptedException e) {
            throw new CompletionException(e);
        }
    }

    private final class Stream implements History {
        private final ByteBuffer block = ByteBuffer.allocate(HistoryFormat.MAX_BLOCK_BYTES);
        private long[][] previous = HistoryFormat.noPreviousArguments();
        private long[] arguments = previous[0];
        private int argument;

        @Override
        public void clock(long clock) {
            begin(Kind.CLOCK).put(clock);
        }

        @Override
        public void firstTag(int tag) {
            begin(Kind.FIRST_TAG).put(tag);
        }

        @Override
        public void waive(Promise promise) {
            begin(Kind.WAIVE).put(promise.ordinal());
        }

        @Override
        public void published(
                long publisher,
                long sequence,
                int count,
                int tag,
                long digest,
                Outcome outcome,
                long position,
                long sentNs,
                long outcomeNs) {
            begin(Kind.PUBLISHED).put(publisher).put(sequence).put(count).put(tag);
            put(digest).put(outcome.ordinal()).put(position).put(sentNs).put(outcomeNs);
        }

        @Override
        public void resumed(long publisher, long ordered) {
            begin(Kind.RESUMED).put(publisher).put(ordered);
        }

        @Override
        public void finished(long publisher) {
            begin(Kind.FINISHED).put(publisher);
        }

        @Override
        public void readerOpened(long reader, String group, boolean shared, long tags, long from) {
            byte[] name = group.getBytes(StandardCharsets.UTF_8);
            if (name.length > HistoryFormat.MAX_GROUP_BYTES) {
                throw new IllegalArgumentException(
                        "a group's name is over " + HistoryFormat.MAX_GROUP_BYTES + " bytes");
            }
            begin(Kind.READER_OPENED).put(reader);
            HistoryFormat.putVarint(block, name.length);
            block.put(name);
            put(shared ? 1 : 0).put(tags).put(from);
        }

        @Override
        public void read(long reader, long position, int count, long publisher, long sequence, long digest) {
            begin(Kind.READ).put(reader).put(position).put(count);
            put(publisher).put(sequence).put(digest);
        }

        @Override
        public void damaged(long reader, long position) {
            begin(Kind.DAMAGED).put(reader).put(position);
        }

        @Override
        public void trimmed(long reader, long firstKept) {
            begin(Kind.TRIMMED).put(reader).put(firstKept);
        }

        @Override
        public void reached(long reader, long position) {
            begin(Kind.REACHED).put(reader).put(position);
        }

        @Override
        public void endSeen(long end, long askedNs, long answeredNs) {
            begin(Kind.END_SEEN).put(end).put(askedNs).put(answeredNs);
        }

        private Stream begin(Kind kind) {
            if (block.remaining() < HistoryFormat.MAX_EVENT_BYTES) {
                flush();
            }
            block.put((byte) kind.ordinal());
            arguments = previous[kind.ordinal()];
            argument = 0;
            return this;
        }

        private Stream put(long value) {
            HistoryFormat.putVarint(block, value - arguments[argument]);
            arguments[argument++] = value;
            return this;
        }

        void flush() {
            int length = block.position();
            if (length > 0) {
                enqueue(ByteBuffer.allocate(HistoryFormat.BLOCK_HEADER_BYTES + length)
                        .putInt(length)
                        .putInt(HistoryFormat.checksum(block.array(), 0, length))
                        .put(block.array(), 0, length)
                        .array());
                block.clear();
                previous = HistoryFormat.noPreviousArguments();
            }
        }
    }
}
