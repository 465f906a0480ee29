package io.weft.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.weft.client.KafkaPartitions;
import io.weft.client.MessageView;
import io.weft.kafka.common.CompressedRecords;
import io.weft.kafka.common.ProducedBatches;
import io.weft.protocol.batch.BatchBuilder;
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
 * serving one is a copy. A batch that was produced compressed is also kept in its producer's codec. One scan fills it. Once it is in the cache it never changes, and whoever reads it holds a
 * reference to its bytes.
 */
final class Block {
    private static final int OBJECT_BYTES = 512;
    private static final int MOST_VARINT_BYTES = 5;

    final long from;
    final ByteBuf bytes;

    final Interests.Selection selection;
    private final Map<String, Integer> topicNumbers = new HashMap<>();
    private final List<String> topics = new ArrayList<>();
    /** By their first rows. */
    private final Map<Integer, CompressedRecords> compressed = new HashMap<>();

    private long compressedBytes;
    private @Nullable Begun begun;
    private int lastTopic;
    private int count;
    private long to;
    private int[] places;
    private int[] topicOf;
    private int[] partitionings;
    private int[] headerIndexes;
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
        ends = new int[expectedMessages];
        timestamps = new long[expectedMessages];
    }

    /** As {@link #add(MessageView)}, but a batch that was produced compressed is taken whole or not at all. */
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
        return batch.kafkaCodec() > 0
                && batch.kafkaCodec() <= CompressionType.ZSTD.id
                && batch.topicCount() == 1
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
        if (message.isReadable() && !write(message)) {
            return false;
        }
        places[count] = (int) (to - from);
        topicOf[count] = number(message.topic());
        partitionings[count] = KafkaPartitions.partitioning(message);
        timestamps[count] = message.isReadable() ? message.timestamp() : RecordBatch.NO_TIMESTAMP;
        ends[count++] = bytes.writerIndex();
        return true;
    }

    private boolean write(MessageView message) {
        ByteBuffer key = message.key();
        List<Header> headers = message.headers();
        long mostBytes = (key == null ? 0 : key.remaining())
                + message.valueLength()
                + BatchBuilder.headerBytes(headers)
                + 3 * MOST_VARINT_BYTES;
        if (count > 0 && begun == null && mostBytes > bytes.writableBytes()) {
            return false;
        }
        ZigzagVarints.writeSized(bytes, key);
        ZigzagVarints.writeSized(bytes, message.value());
        headerIndexes[count] = bytes.writerIndex();
        ZigzagVarints.write(bytes, headers.size());
        for (int i = 0; i < headers.size(); i++) {
            Header header = headers.get(i);
            ZigzagVarints.writeHeader(bytes, header.name(), header.value());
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
        return OBJECT_BYTES + bytes.capacity() + compressedBytes + 28L * ends.length + 64L * topics.size();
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

    int start(int row) {
        return row == 0 ? 0 : ends[row - 1];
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
        ends = Arrays.copyOf(ends, 2 * count);
        timestamps = Arrays.copyOf(timestamps, 2 * count);
    }
}
