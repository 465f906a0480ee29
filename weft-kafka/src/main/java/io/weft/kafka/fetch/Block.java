package io.weft.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.weft.client.KafkaPartitions;
import io.weft.client.MessageView;
import io.weft.kafka.common.CompressedRecords;
import io.weft.kafka.common.ProducedBatches;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Header;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The selected messages of a range of positions, with keys, values and headers laid out as in Kafka's records, so that
 * serving one is a copy. A large batch of one partition lies in a {@link SharedBatch}, and is served with none. A batch that was produced
 * compressed is also kept in its producer's codec. One scan fills it. Once it is in the cache it never changes, and whoever reads it holds
 * a reference to it.
 */
final class Block {
    private static final int OBJECT_BYTES = 512;
    /** It begins no shared batch once it has this much of them. */
    private static final int MOST_SHARED_BYTES = 1 << 20;

    final long from;

    final Interests.Selection selection;
    /** The rows that are in no shared batch. Its references are the block's. */
    private final ByteBuf bytes;

    private final Map<String, Integer> topicNumbers = new HashMap<>();
    private final List<String> topics = new ArrayList<>();
    /** By their first rows. */
    private final Map<Integer, CompressedRecords> compressed = new HashMap<>();

    /** By their first rows. */
    private final Map<Integer, SharedBatch> shared = new HashMap<>();

    private @Nullable SharedBatch lastShared;
    private int sharedBytes;
    private long compressedBytes;
    private @Nullable Begun begun;
    private int lastTopic;
    private int count;
    private long to;
    private int[] places;
    private int[] topicOf;
    private int[] partitionings;
    private int[] headerIndexes;
    private ByteBuf[] buffers;
    private int[] starts;
    private int[] ends;
    private long[] timestamps;

    /** A batch that was produced compressed, and whose messages are being added. */
    private record Begun(long position, long publisher, int firstRow, int count, CompressionType codec) {}

    Block(long from, Interests.Selection selection, ByteBuf bytes, int expectedMessages) {
        this.from = from;
        this.to = from;
        this.selection = selection;
        this.bytes = bytes;
        places = new int[expectedMessages];
        topicOf = new int[expectedMessages];
        partitionings = new int[expectedMessages];
        headerIndexes = new int[expectedMessages];
        buffers = new ByteBuf[expectedMessages];
        starts = new int[expectedMessages];
        ends = new int[expectedMessages];
        timestamps = new long[expectedMessages];
    }

    /** As {@link #add(MessageView)}, but a batch that is shared or was produced compressed is taken whole or not at all. */
    boolean add(MessageView message, ProducedBatches produced) {
        BatchReader batch = KafkaPartitions.batchBegunBy(message);
        if (batch != null && isKeptCompressed(batch)) {
            // No message grows by more than an eighth in Kafka's layout.
            int mostBytes = batch.bodyBytes() + batch.bodyBytes() / 8;
            if (count > 0 && mostBytes > bytes.writableBytes()) {
                return false;
            }
            bytes.capacity(Math.max(bytes.capacity(), mostBytes));
            CompressionType codec = CompressionType.forId(batch.kafkaCodec());
            begun = new Begun(message.position(), batch.publisher(), count, batch.messages(), codec);
        } else if (batch != null && batch.bodyBytes() >= SharedBatch.LEAST_BYTES && isOfOnePartition(batch)) {
            if (hasEnoughShared() || !reach(message.position())) {
                return false;
            }
            lastShared = new SharedBatch(message.position(), batch, bytes.alloc());
            shared.put(count, lastShared);
            sharedBytes += batch.bodyBytes();
        }
        boolean added = add(message);
        if (begun != null && to >= begun.position + begun.count) {
            keepCompressed(begun, produced.at(begun.position, begun.publisher));
            begun = null;
        }
        return added;
    }

    /** Any publisher can claim a codec for any batch. */
    private boolean isKeptCompressed(BatchReader batch) {
        return batch.kafkaCodec() > 0 && batch.kafkaCodec() <= CompressionType.ZSTD.id && isOfOnePartition(batch);
    }

    private boolean isOfOnePartition(BatchReader batch) {
        return batch.topicCount() == 1
                && selection.names(batch.topic(0), batch.partitioning(0))
                && IntStream.range(1, batch.messages()).allMatch(i -> batch.partitioning(i) == batch.partitioning(0));
    }

    private void keepCompressed(Begun batch, @Nullable CompressedRecords asProduced) {
        if (count == batch.firstRow + batch.count
                && IntStream.range(batch.firstRow, count).allMatch(this::isReadable)) {
            CompressedRecords records = asProduced != null && asProduced.count() == batch.count
                    ? asProduced
                    : Recompression.of(this, batch.firstRow, batch.count, batch.codec);
            compressed.put(batch.firstRow, records);
            compressedBytes += OBJECT_BYTES / 4 + records.bytes().length;
        }
    }

    /** The batch that begins at a row, if that was produced compressed. Its rows have one partition and consecutive positions. */
    @Nullable
    CompressedRecords compressedAt(int row) {
        return compressedBytes == 0 ? null : compressed.get(row);
    }

    /** The shared batch that begins at a row, if it has all of one. Its rows have one partition and consecutive positions. */
    @Nullable
    SharedBatch sharedAt(int row) {
        boolean begins = buffers[row] != bytes && (row == 0 || buffers[row] != buffers[row - 1]);
        SharedBatch batch = begins ? shared.get(row) : null;
        return batch != null && batch.isWhole() ? batch : null;
    }

    boolean hasEnoughShared() {
        return sharedBytes >= MOST_SHARED_BYTES;
    }

    /** Takes in a message, unless it is selected and does not fit. No selected one lies between it and the last. */
    boolean add(MessageView message) {
        if (message.position() < to) {
            throw new IllegalStateException("expected position " + to + " or later, but read " + message.position());
        }
        if (!reach(message.position())
                || (selection.has(message.topic(), KafkaPartitions.partitioning(message)) && !keep(message))) {
            return false;
        }
        to++;
        return true;
    }

    /** Extends its range over positions that have no selected message, and returns whether it could go all the way. */
    boolean reach(long position) {
        to = Math.max(to, Math.min(position, from + Integer.MAX_VALUE - 1));
        return to >= position;
    }

    private boolean keep(MessageView message) {
        if (count == ends.length) {
            grow();
        }
        SharedBatch batch = lastShared != null && lastShared.continuesAt(to) ? lastShared : null;
        buffers[count] = batch == null ? bytes : batch.bytes;
        starts[count] = buffers[count].writerIndex();
        if (message.isReadable() && !write(message, batch)) {
            return false;
        }
        places[count] = (int) (to - from);
        topicOf[count] = number(message.topic());
        partitionings[count] = KafkaPartitions.partitioning(message);
        timestamps[count] = message.isReadable() ? message.timestamp() : RecordBatch.NO_TIMESTAMP;
        ends[count] = buffers[count].writerIndex();
        count++;
        return true;
    }

    private boolean write(MessageView message, @Nullable SharedBatch batch) {
        ByteBuffer key = message.key();
        ByteBuffer value = message.value();
        List<Header> headers = message.headers();
        int length = ZigzagVarints.sizeOf(key) + ZigzagVarints.sizeOf(value) + ZigzagVarints.sizeOf(headers);
        if (batch != null) {
            batch.beginRecord(message.timestamp(), length);
        } else if (count > 0 && begun == null && length > bytes.writableBytes()) {
            return false;
        }
        ByteBuf out = buffers[count];
        starts[count] = out.writerIndex();
        ZigzagVarints.writeSized(out, key);
        ZigzagVarints.writeSized(out, value);
        headerIndexes[count] = out.writerIndex();
        ZigzagVarints.write(out, headers.size());
        for (int i = 0; i < headers.size(); i++) {
            Header header = headers.get(i);
            ZigzagVarints.writeHeader(out, header.name(), header.value());
        }
        if (batch != null) {
            batch.endRecord();
        }
        return true;
    }

    /** The position after its range. */
    long to() {
        return to;
    }

    long version() {
        return selection.version();
    }

    long position(int row) {
        return from + places[row];
    }

    /** The first row at or after a position in its range, or the number of rows if there is none. */
    int row(long position) {
        int found = Arrays.binarySearch(places, 0, count, (int) (position - from));
        return found >= 0 ? found : -found - 1;
    }

    int count() {
        return count;
    }

    long memoryBytes() {
        return OBJECT_BYTES
                + bytes.capacity()
                + compressedBytes
                + 36L * ends.length
                + 64L * topics.size()
                + sharedMemoryBytes();
    }

    private long sharedMemoryBytes() {
        long sum = 0;
        for (SharedBatch batch : shared.values()) {
            sum += OBJECT_BYTES / 4 + batch.bytes.capacity();
        }
        return sum;
    }

    /** The size of the rows that are in no shared batch. */
    int looseBytes() {
        return bytes.writerIndex();
    }

    int recordBytes() {
        return looseBytes() + sharedBytes;
    }

    void retain() {
        bytes.retain();
    }

    void release() {
        if (bytes.release()) {
            shared.values().forEach(batch -> batch.bytes.release());
        }
    }

    List<String> topics() {
        return topics;
    }

    /** -1 if it has no message of that topic. */
    int topicNumber(String topic) {
        return topicNumbers.getOrDefault(topic, -1);
    }

    int topicNumber(int row) {
        return topicOf[row];
    }

    int partitioning(int row) {
        return partitionings[row];
    }

    long timestamp(int row) {
        return timestamps[row];
    }

    /** Not if its stored body is malformed. */
    boolean isReadable(int row) {
        return end(row) > start(row);
    }

    /** The buffer in which a row starts and ends. */
    ByteBuf bytes(int row) {
        return buffers[row];
    }

    int start(int row) {
        return starts[row];
    }

    /** Where the number of headers is. */
    int headerIndex(int row) {
        return headerIndexes[row];
    }

    int end(int row) {
        return ends[row];
    }

    private int number(String topic) {
        if (topics.isEmpty() || !topics.get(lastTopic).equals(topic)) {
            lastTopic = topicNumbers.computeIfAbsent(topic, absent -> topics.size());
            if (lastTopic == topics.size()) {
                topics.add(topic);
            }
        }
        return lastTopic;
    }

    private void grow() {
        places = Arrays.copyOf(places, 2 * count);
        topicOf = Arrays.copyOf(topicOf, 2 * count);
        partitionings = Arrays.copyOf(partitionings, 2 * count);
        headerIndexes = Arrays.copyOf(headerIndexes, 2 * count);
        buffers = Arrays.copyOf(buffers, 2 * count);
        starts = Arrays.copyOf(starts, 2 * count);
        ends = Arrays.copyOf(ends, 2 * count);
        timestamps = Arrays.copyOf(timestamps, 2 * count);
    }
}
