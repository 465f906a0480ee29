package io.weft.peers;

import io.weft.cli.bench.Driver;
import io.weft.cli.check.History;
import io.weft.cli.check.Outcome;
import io.weft.cli.check.Promise;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Drives a log that takes whole entries from one writer, and has one reader.
 *
 * <p>It gives that log its best case. All publishers share the writer, which packs whatever is waiting into one entry,
 * so single messages cost the log no more than batches do. Publishers on other machines would need a further hop for that.
 */
abstract class SingleWriterDriver implements Driver {
    private record Batch(List<byte[]> messages, Answers answers) {}

    /** Consecutive messages of one batch in an entry. */
    private record Part(Answers answers, int messages) {}

    private final List<String> topics;
    private final BlockingQueue<Batch> waiting = new LinkedBlockingQueue<>();
    private final Thread writer = new Thread(this::write, "writer");
    private ByteBuffer entry = ByteBuffer.allocate(0);
    private List<Part> parts = new ArrayList<>();
    private volatile long acknowledgedEnd;
    private volatile boolean closed;
    private boolean reading;

    SingleWriterDriver(List<String> topics) {
        this.topics = topics;
    }

    /** Told an entry's first position. Entries must be acknowledged in order, by one thread at a time. */
    interface Acknowledgement {
        void at(long position);
    }

    /** Sends an entry, whose bytes are good only during the call. It may block, and throws if the log has failed. */
    abstract void append(ByteBuffer bytes, Acknowledgement acknowledgement) throws InterruptedException;

    /** Gives the reader's next entries to {@link Reader#deliver}, or nothing if none comes in time. */
    abstract void read(Duration timeout, Reader reader) throws InterruptedException;

    /** Called before any load, if there is to be a reader. */
    abstract void openReader();

    abstract void disconnect();

    final void start(long end, int entryBytes) {
        acknowledgedEnd = end;
        entry = ByteBuffer.allocateDirect(entryBytes).position(EntryFormat.HEADER_BYTES);
        writer.setDaemon(true);
        writer.start();
    }

    private void write() {
        Queue<Batch> taken = new ArrayDeque<>();
        try {
            while (!closed) {
                Batch first = waiting.poll(50, TimeUnit.MILLISECONDS);
                if (first != null) {
                    waiting.drainTo(taken);
                    for (Batch batch = first; batch != null; batch = taken.poll()) {
                        pack(batch);
                    }
                    flush();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void pack(Batch batch) throws InterruptedException {
        int packed = 0;
        for (byte[] message : batch.messages) {
            if (message.length > entry.remaining()) {
                if (packed > 0) {
                    parts.add(new Part(batch.answers, packed));
                }
                packed = 0;
                flush();
            }
            entry.put(message);
            packed++;
        }
        parts.add(new Part(batch.answers, packed));
    }

    private void flush() throws InterruptedException {
        List<Part> sent = parts;
        parts = new ArrayList<>();
        int count = sent.stream().mapToInt(Part::messages).sum();
        append(entry.putInt(0, count).flip(), first -> {
            acknowledgedEnd = first + count;
            long position = first;
            for (Part part : sent) {
                part.answers.onOutcome(part.messages, Outcome.ACKNOWLEDGED, position);
                position += part.messages;
            }
        });
        entry.clear().position(EntryFormat.HEADER_BYTES);
    }

    @Override
    public final Set<Promise> waived() {
        return Set.of(Promise.ATOMIC_BATCHES, Promise.READABLE_AT_ONCE);
    }

    @Override
    public final CompletableFuture<Sender> openSender() {
        return CompletableFuture.completedFuture(new Publisher());
    }

    @Override
    public final synchronized Source openSource(Subscription subscription, int member) {
        if (reading || subscription.tags() != History.ALL_TAGS) {
            throw new IllegalArgumentException("the " + name() + " driver has one reader, with no filter");
        }
        reading = true;
        openReader();
        return new Reader();
    }

    @Override
    public final OptionalLong end() {
        return OptionalLong.empty();
    }

    @Override
    public final OptionalDouble heldShare() {
        return OptionalDouble.empty();
    }

    @Override
    public final void close() {
        closed = true;
        try {
            writer.join(1000);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        writer.interrupt();
        disconnect();
    }

    private final class Publisher implements Sender {
        private List<byte[]> messages = new ArrayList<>(1);

        @Override
        public void add(int tag, byte @Nullable [] key, byte[] value, int length) {
            byte[] message = EntryFormat.message(tag, key, value, length);
            if (message.length > entry.capacity() - EntryFormat.HEADER_BYTES) {
                throw new IllegalArgumentException("a message must fit an entry of " + entry.capacity() + " bytes");
            }
            messages.add(message);
        }

        @Override
        public boolean trySend(Answers answers) {
            waiting.add(new Batch(messages, answers));
            messages = new ArrayList<>(messages.size());
            return true;
        }

        @Override
        public void close() {
            messages.clear();
        }
    }

    final class Reader implements Source {
        private final long from = acknowledgedEnd;
        private long position = from;
        private long end = -1;
        private @Nullable Deliveries deliveries;

        void deliver(long first, ByteBuffer bytes) {
            position = EntryFormat.deliver(bytes, first, topics, Objects.requireNonNull(deliveries));
        }

        @Override
        public long from() {
            return from;
        }

        @Override
        public void poll(Duration timeout, Deliveries receiver) {
            deliveries = receiver;
            try {
                read(timeout, this);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public long behind() {
            end = end < 0 ? acknowledgedEnd : end;
            return Math.max(0, end - position);
        }

        @Override
        public long end() {
            return end;
        }

        @Override
        public void close() {
            deliveries = null;
        }
    }
}
