package io.weft.protocol.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.weft.protocol.record.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one batch, as {@link Batches} describes. It owns a buffer until {@link #finish} or {@link #discard}. */
public final class BatchBuilder {
    private static final int ROW_INTS = 4;
    private static final int MAX_VARINT_BYTES = 5;

    private final int largeBytes;
    private final Records checksums = new Records();
    private final List<String> topics = new ArrayList<>(1);
    private ByteBuf out;
    private int[] rows = new int[ROW_INTS];
    private int messages;
    private int tableBytes;
    private int lastTopic;
    private @Nullable BitSet pins;
    private int kafkaCodec;
    private boolean finished;

    /** The buffer grows if it must, which copies it, so a good guess of the size saves time. */
    public BatchBuilder(ByteBufAllocator allocator, int expectedBytes) {
        this(allocator, expectedBytes, 0);
    }

    /** @param largeBytes what to expect instead, if a batch that was to be small turns out large */
    public BatchBuilder(ByteBufAllocator allocator, int expectedBytes, int largeBytes) {
        this.largeBytes = largeBytes;
        int capacity = Math.max(expectedBytes, Batches.HEADER_BYTES);
        out = capacity <= SmallBuffer.MOST_BYTES ? new SmallBuffer(allocator, capacity) : allocator.buffer(capacity);
        out.writerIndex(Batches.HEADER_BYTES);
    }

    /** The most that a message adds to a batch, beyond its key, its value and its {@link #headerBytes}. */
    public static int overheadBytes(String topic) {
        return Long.BYTES + 3 * MAX_VARINT_BYTES + Batches.ROW_BYTES + 1 + topic.length();
    }

    /** The most that these headers add to a batch. */
    public static long headerBytes(List<Header> headers) {
        long bytes = 0;
        for (int i = 0; i < headers.size(); i++) {
            Header header = headers.get(i);
            byte[] value = header.value();
            bytes += 2 * MAX_VARINT_BYTES + ByteBufUtil.utf8Bytes(header.name()) + (value == null ? 0L : value.length);
        }
        return bytes;
    }

    public int messages() {
        return messages;
    }

    /** The size that the batch would have now, uncompressed. */
    public int bytes() {
        return out.writerIndex() + tableBytes;
    }

    public int capacityBytes() {
        return out.capacity();
    }

    /** Whether it is finished, or the format has no room for one more message of any topic, whatever its size. */
    public boolean isFull() {
        return finished || messages == Batches.MAX_MESSAGES || topics.size() == Batches.MAX_TOPICS;
    }

    /**
     * Adds a message, whose value is a part of an array. The caller keeps the batch within the format's limits. If it throws,
     * as for want of memory, the batch is as it was.
     */
    public void add(
            String topic,
            int routing,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value,
            int valueOffset,
            int valueLength) {
        add(topic, routing, false, timestampMs, key, headers, value, valueOffset, valueLength);
    }

    /** The same for a message that may be {@link Batches pinned}, and then has no key that is too long for that. */
    public void add(
            String topic,
            int routing,
            boolean pinned,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value,
            int valueOffset,
            int valueLength) {
        int topicNumber = numberOf(topic);
        boolean isNewTopic = topicNumber == topics.size();
        int newTableBytes = tableBytes + Batches.ROW_BYTES + (isNewTopic ? 1 + topic.length() : 0);
        int row = messages * ROW_INTS;
        if (row == rows.length) {
            rows = Arrays.copyOf(rows, row * 4);
        }
        if (pinned || pins != null) {
            pins = pins == null ? new BitSet() : pins;
            pins.set(messages, pinned);
        }
        leaveHeapFor(bytes() + overheadBytes(topic) + (key == null ? 0 : key.length) + valueLength);
        int start = out.writerIndex();
        int end = start;
        try {
            out.writeLong(timestampMs);
            writeKey(key, pinned, routing);
            writeRest(headers, value, valueOffset, valueLength);
            out.ensureWritable(newTableBytes); // So that finishing needs no memory.
            int crc = checksums.crc(out, start, out.writerIndex() - start);
            rows[row + 3] = Batches.checksum(crc, topic, routing, messages);
            if (isNewTopic) {
                topics.add(topic);
            }
            end = out.writerIndex();
        } finally {
            out.writerIndex(end);
        }
        rows[row] = topicNumber;
        rows[row + 1] = routing;
        rows[row + 2] = end - Batches.HEADER_BYTES;
        lastTopic = topicNumber;
        tableBytes = newTableBytes;
        messages++;
    }

    /** Adds a message whose body is as a batch has held it, to one that has only this topic. A pinned one stays so. */
    public void addBody(String topic, int routing, ByteBuf body) {
        if (topics.isEmpty()) {
            topics.add(topic);
            tableBytes += 1 + topic.length();
        }
        int row = messages * ROW_INTS;
        rows = row == rows.length ? Arrays.copyOf(rows, row * 4) : rows;
        leaveHeapFor(bytes() + Batches.ROW_BYTES + body.readableBytes());
        int start = out.writerIndex();
        out.writeBytes(body);
        if (Batches.hasPaddedKey(out, start, out.writerIndex())) {
            pins = pins == null ? new BitSet() : pins;
            pins.set(messages);
        }
        rows[row + 1] = routing;
        rows[row + 2] = out.writerIndex() - Batches.HEADER_BYTES;
        rows[row + 3] =
                Batches.checksum(checksums.crc(out, start, out.writerIndex() - start), topic, routing, messages);
        tableBytes += Batches.ROW_BYTES;
        messages++;
    }

    /** Has it compressed, and notes Kafka's number for the codec in which it was produced. */
    public void setKafkaCodec(int codec) {
        kafkaCodec = codec;
    }

    /**
     * Hands over the batch, yet to be {@link Batches#stamp stamped}. Bodies that do not shrink stay uncompressed.
     * A caller that has failed to take it over may call this again.
     */
    public ByteBuf finish(Compression compression) {
        if (finished) {
            return out;
        }
        Compression used = compress(compression);
        Batches.setHeader(out, 0, used.ordinal(), topics.size(), messages, out.writerIndex() - Batches.HEADER_BYTES);
        for (int row = 0; row < messages * ROW_INTS; row += ROW_INTS) {
            out.writeShort(rows[row]).writeInt(rows[row + 1]);
            out.writeInt(rows[row + 2]).writeInt(rows[row + 3]);
        }
        for (int i = 0; i < topics.size(); i++) {
            ByteBufUtil.writeAscii(out.writeByte(topics.get(i).length()), topics.get(i));
        }
        finished = true;
        return out;
    }

    /** The CRC-32C of the finished batch from the end of its header on, which stamping does not change. */
    public int crcAfterHeader() {
        return checksums.crc(out, Batches.HEADER_BYTES, out.writerIndex() - Batches.HEADER_BYTES);
    }

    public void discard() {
        out.release();
    }

    private Compression compress(Compression compression) {
        if (kafkaCodec == 0 && (compression == Compression.NONE || pins == null)) {
            return compression == Compression.NONE ? compression : compression.pack(out, Batches.HEADER_BYTES, null);
        }
        Preamble preamble = new Preamble(kafkaCodec, pins == null ? new BitSet() : pins, messages);
        return compression.pack(out, Batches.HEADER_BYTES, preamble);
    }

    /** A topic that the batch lacks would get the next number. */
    /** On the heap, a batch would leave twice its size in garbage as it grew, and be copied once more to be sent. */
    private void leaveHeapFor(int bytes) {
        if (bytes > SmallBuffer.MOST_BYTES && out instanceof SmallBuffer small) {
            out = small.alloc().buffer(Math.max(largeBytes, bytes)).writeBytes(small);
            small.release();
        }
    }

    private int numberOf(String topic) {
        int known = !topics.isEmpty() && topics.get(lastTopic).equals(topic) ? lastTopic : topics.indexOf(topic);
        if (known < 0) {
            Topics.checkWritable(topic);
        }
        return known < 0 ? topics.size() : known;
    }

    private void writeKey(byte @Nullable [] key, boolean pinned, int routing) {
        if (pinned) {
            int length = key == null ? 0 : key.length + 1;
            int digits = (length & 0x7F) << 24 | (length >>> 7 & 0x7F) << 16 | length >>> 14 << 8;
            if (routing >>> Byte.SIZE >= Batches.MAX_PARTITIONS && length <= Batches.MAX_WIDE_PIN_KEY_BYTES + 1) {
                out.writeMedium((Batches.SHORT_PADDING | digits) >>> Byte.SIZE);
            } else {
                out.writeInt(Batches.PADDING | digits);
            }
            if (key != null) {
                out.writeBytes(key);
            }
        } else {
            writeBytes(key);
        }
    }

    private void writeRest(List<Header> headers, byte @Nullable [] value, int valueOffset, int valueLength) {
        int headerCount = headers.size();
        writeVarint(headerCount);
        for (int i = 0; i < headerCount; i++) {
            Header header = headers.get(i);
            writeBytes(header.name().getBytes(UTF_8));
            writeBytes(header.value());
        }
        writeBytes(value, valueOffset, valueLength);
    }

    private void writeBytes(byte @Nullable [] bytes) {
        writeBytes(bytes, 0, bytes == null ? 0 : bytes.length);
    }

    private void writeBytes(byte @Nullable [] bytes, int offset, int length) {
        writeVarint(bytes == null ? 0 : length + 1);
        if (bytes != null) {
            out.writeBytes(bytes, offset, length);
        }
    }

    private void writeVarint(int value) {
        int rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            out.writeByte(rest | 0x80);
        }
        out.writeByte(rest);
    }
}
