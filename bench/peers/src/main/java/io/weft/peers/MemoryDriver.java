package io.weft.peers;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A log with no servers, which acknowledges at once. It shows the cost and the limit of the benchmark itself. */
public final class MemoryDriver extends SingleWriterDriver {
    private record Entry(long first, ByteBuffer bytes) {}

    private final BlockingQueue<Entry> unread = new LinkedBlockingQueue<>(4096);
    private volatile boolean hasReader;
    private long next;

    public MemoryDriver(List<String> topics, Map<String, String> settings) {
        super(topics);
        start(0, 64 << 10);
    }

    @Override
    public String name() {
        return "memory";
    }

    @Override
    void append(ByteBuffer bytes, Acknowledgement acknowledgement) throws InterruptedException {
        long first = next;
        next += bytes.getInt(0);
        acknowledgement.at(first);
        if (hasReader) {
            unread.put(new Entry(
                    first, ByteBuffer.allocate(bytes.remaining()).put(bytes).flip()));
        }
    }

    @Override
    void openReader() {
        hasReader = true;
    }

    @Override
    void read(Duration timeout, Reader reader) throws InterruptedException {
        Entry entry = unread.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
        if (entry != null) {
            reader.deliver(entry.first, entry.bytes);
        }
    }

    @Override
    void disconnect() {
        unread.clear();
    }
}
