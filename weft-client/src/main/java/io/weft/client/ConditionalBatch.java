package io.weft.client;

import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Header;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Messages of one key, for {@link Weft#publishIf}. They get consecutive positions, all of them or none. It belongs to one thread at a
 * time. Its arrays are copied only when it is published.
 */
public final class ConditionalBatch {
    final String topic;
    final byte[] key;
    final long unchangedSince;
    int tag;
    long deletedEnd = Long.MAX_VALUE;
    long timeoutNs = TimeUnit.SECONDS.toNanos(30);
    private final List<Entry> entries = new ArrayList<>(1);
    private int bytes = Batches.HEADER_BYTES;

    private record Entry(@Nullable Long timestampMs, List<Header> headers, byte @Nullable [] value) {}

    /** @param unchangedSince the batch is ordered only if the key has no message at or after this position */
    public ConditionalBatch(String topic, byte[] key, long unchangedSince) {
        if (Objects.requireNonNull(key, "a condition needs a key").length > Filter.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("the key of a condition may have 512 KiB at most");
        }
        this.topic = Topics.checkWritable(topic);
        this.key = key;
        this.unchangedSince = Bounds.checkPosition(unchangedSince);
    }

    /** Adds a message, with the time at which the batch is published. */
    public ConditionalBatch add(byte @Nullable [] value) {
        return append(null, List.of(), value);
    }

    /** @throws IllegalArgumentException if the batch would pass 16 MiB or 65,536 messages. The brokers' limit may be lower */
    public ConditionalBatch add(long timestampMs, List<Header> headers, byte @Nullable [] value) {
        return append(timestampMs, headers, value);
    }

    private ConditionalBatch append(@Nullable Long timestampMs, List<Header> headers, byte @Nullable [] value) {
        long total = bytes
                + BatchBuilder.headerBytes(headers)
                + BatchBuilder.overheadBytes(topic)
                + key.length
                + (value == null ? 0 : value.length);
        if (total > Batches.MAX_BYTES || entries.size() == Batches.MAX_MESSAGES) {
            throw new IllegalArgumentException("a batch holds up to 16 MiB and 65,536 messages: send less at once");
        }
        entries.add(new Entry(timestampMs, List.copyOf(headers), value));
        bytes = (int) total;
        return this;
    }

    /** How long the call may take, 30 s by default. */
    public ConditionalBatch timeout(Duration timeout) {
        if (timeout.isNegative() || timeout.isZero()) {
            throw new IllegalArgumentException("the timeout must be above zero");
        }
        timeoutNs = TimeUnit.NANOSECONDS.convert(timeout);
        return this;
    }

    /**
     * For Weft's own use: has its messages' sequences show a number, which no copy of a message can carry along.
     *
     * @hidden
     */
    public ConditionalBatch tag(int number) {
        tag = tagOf(number);
        return this;
    }

    /**
     * For Weft's own use: the call passes over deleted topics of its name only below this position, and else fails as {@code FENCED}.
     *
     * @hidden
     */
    public ConditionalBatch passDeletedBelow(long position) {
        deletedEnd = position;
        return this;
    }

    /**
     * For Weft's own use.
     *
     * @hidden
     */
    public static boolean hasTag(MessageView message, int number) {
        return message.sequence() >>> Integer.SIZE == tagOf(number);
    }

    private static int tagOf(int number) {
        return 1 + (number >>> 3);
    }

    /** The most that it takes when it is encoded. */
    int bytes() {
        return bytes;
    }

    BatchBuilder encode(Loop loop, int routing) {
        if (entries.isEmpty()) {
            throw new IllegalArgumentException("the batch is empty: add a message first");
        }
        BatchBuilder builder = new BatchBuilder(loop.allocator(), bytes);
        for (Entry entry : entries) {
            long timestampMs = entry.timestampMs == null ? loop.wallMs() : entry.timestampMs;
            builder.add(
                    topic,
                    routing,
                    timestampMs,
                    key,
                    entry.headers,
                    entry.value,
                    0,
                    entry.value == null ? 0 : entry.value.length);
        }
        return builder;
    }
}
