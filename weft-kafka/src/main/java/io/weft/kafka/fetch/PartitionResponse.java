package io.weft.kafka.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.kafka.common.Budget;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.ChunkedRecords;
import io.weft.kafka.common.CompressedRecords;
import io.weft.kafka.offset.PartitionExtent;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.net.Principal;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** The record batches that one fetch has gathered for one partition. */
final class PartitionResponse extends Partition {
    static final String TOPIC_HEADER = "weft.topic";

    /** A consumer gets it by having this name in its client id. */
    static final String POSITION_HEADER = "weft.position";

    private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    private static final int OWN_HEADERS_BYTES = 64;
    private static final int FIRST_BUFFER_BYTES = 256;
    /** A buffer grows no further. Growing copies it, and beyond the pool's sizes each of its pages would be new. */
    private static final int CHUNK_BYTES = 256 << 10;

    private static final int FIRST_VERSION_WITH_ZSTD = 10;
    private static final SettingText UNCOMPRESSED =
            new SettingText(TopicSettings.KAFKA_PREFIX + "compression.type", "uncompressed");
    private static final int SMALL_RECORD_BYTES = 64 << 10;

    final PartitionData response;

    final int maxBytes;
    /** From this position up to its cursor it has no record, counting earlier fetches. */
    long gapFrom;

    private final Room room;
    private final List<ByteBuf> full = new ArrayList<>(0);
    private int fullBytes;
    private int countedCapacity;
    private ByteBuf out = Unpooled.EMPTY_BUFFER;
    /** The open batch, if it has been written whole and its rows are being counted. */
    private @Nullable CompressedRecords compressed;

    private int batchIndex;
    private int batchRecords;
    private long baseOffset;
    private long baseTimestamp;
    private long maxTimestamp;
    private long nextOffset;
    private long takenEnd = -1;

    /** A partition of a request, and its part of the response. */
    record Wanted(TopicPartition name, FetchPartition request, PartitionData response) {}

    /** What the partitions of one fetch have taken, and may take, together. */
    static final class Room {
        final ByteBufAllocator allocator;
        final int maxBytes;

        /** Its limit once half of the budget is spent. */
        final int quickBytes;

        final Budget budget;
        final RecordRoom forLarge;
        final int leaderEpoch;
        final boolean withPositions;
        final boolean takesZstd;
        int takenBytes;

        /** The size of their buffers, which is what the budget counts. */
        long heldBytes;

        /** Whether it has no record only because the lane had no memory for one. */
        boolean starved;

        /** Whether that record is a large one, which waits in line. */
        boolean awaitsLarge;

        Room(
                ByteBufAllocator allocator,
                int maxBytes,
                int quickBytes,
                Budget budget,
                RecordRoom forLarge,
                int leaderEpoch,
                Caller caller) {
            this.withPositions = caller.clientId().contains(POSITION_HEADER);
            this.takesZstd = caller.version() >= FIRST_VERSION_WITH_ZSTD;
            this.leaderEpoch = leaderEpoch;
            this.allocator = allocator;
            this.maxBytes = maxBytes;
            this.quickBytes = quickBytes;
            this.budget = budget;
            this.forLarge = forLarge;
        }

        void count(int recordBytes, int grownBytes) {
            takenBytes += recordBytes;
            heldBytes += grownBytes;
            budget.take(grownBytes);
        }

        boolean isFull(int nextBytes) {
            int mostBytes = budget.isHalfSpent() ? Math.min(quickBytes, maxBytes) : maxBytes;
            return takenBytes > mostBytes - nextBytes || budget.freeBytes() <= nextBytes;
        }

        boolean admitsFirst(int bytes) {
            boolean isLarge = bytes > SMALL_RECORD_BYTES;
            if (isLarge ? forLarge.lend(bytes) : budget.hasRoomForSmall()) {
                return true;
            }
            starved = true;
            awaitsLarge |= isLarge;
            return false;
        }
    }

    PartitionResponse(
            Principal principal, Wanted wanted, PartitionExtent extent, long position, long counted, Room room) {
        super(principal, wanted.name, extent, position, counted);
        this.nextOffset = wanted.request.fetchOffset();
        this.maxBytes = wanted.request.partitionMaxBytes();
        this.response = wanted.response;
        this.room = room;
        this.gapFrom = position;
    }

    boolean isEmpty() {
        return bytes() == 0;
    }

    private int bytes() {
        return fullBytes + out.writerIndex();
    }

    /** A fetch's first record is taken whatever its size, and so is a partition's while the fetch has room. Both need memory. */
    @Override
    boolean take(Block block, int row, long offset) {
        if (!block.isReadable(row)) {
            response.setErrorCode((isEmpty() ? Errors.CORRUPT_MESSAGE : Errors.NONE).code());
            return false;
        }
        if (compressed == null && !write(block, row, offset)) {
            return false;
        }
        batchRecords++;
        maxTimestamp = Math.max(maxTimestamp, block.timestamp(row));
        onTaken(block.position(row), offset, 1);
        if (compressed != null && batchRecords == compressed.count()) {
            endBatch();
        }
        return true;
    }

    /** One that does not fit is left to be copied, as far as there is room. */
    @Override
    boolean takeAll(Block block, int row, long offset, SharedBatch batch) {
        int before = bytes();
        int length = batch.bytes.writerIndex();
        if (room.isFull(length)
                || length > maxBytes - before
                || !goesWhole(block.position(row), offset, batch.count)
                || (room.takenBytes == 0 && !room.admitsFirst(block.end(row) - block.start(row)))) {
            return false;
        }
        endBatch();
        if (out.capacity() == 0) {
            out = room.allocator.directBuffer(SharedBatch.HEAD_BYTES);
        }
        ByteBuf rest = batch.afterHead(out, offset, room.leaderEpoch);
        // The budget counts only the bytes that a response sends.
        full.add(out.capacity(out.writerIndex()));
        full.add(rest);
        fullBytes = before + length;
        room.count(length, Math.max(0, out.capacity() + rest.readableBytes() - countedCapacity));
        out = Unpooled.EMPTY_BUFFER;
        countedCapacity = 0;
        onTaken(block.position(row), offset, batch.count);
        return true;
    }

    private void onTaken(long position, long offset, int records) {
        nextOffset = offset + records;
        takenEnd = position + records;
        gapFrom = takenEnd;
    }

    /** Writes a record, or the whole compressed batch that begins with it, if there is room. */
    private boolean write(Block block, int row, long offset) {
        CompressedRecords whole = wholeBatchAt(block, row, offset);
        int start = block.start(row);
        int length = whole != null ? whole.bytes().length : block.end(row) - start;
        if (room.takenBytes > 0 && (room.isFull(length) || (!isEmpty() && bytes() + length > maxBytes))) {
            return false;
        }
        if (room.takenBytes == 0 && !room.admitsFirst(length)) {
            return false;
        }
        int before = bytes();
        if (out.writerIndex() > CHUNK_BYTES / 4 * 3 && length + 2 * HEADER_BYTES > out.maxFastWritableBytes()) {
            beginChunk(length);
        }
        if (whole != null || batchRecords == 0 || offset - baseOffset > Integer.MAX_VALUE) {
            beginBatch(offset, whole != null ? whole.baseTimestamp() : Math.max(0, block.timestamp(row)));
        }
        if (whole != null) {
            compressed = whole;
            makeRoom(length).writeBytes(whole.bytes());
        } else if (isWholeLog() || room.withPositions) {
            ByteBuf body = withOwnHeaders(block, row);
            writeRecord(offset, block.timestamp(row), body, 0, body.writerIndex());
        } else {
            writeRecord(offset, block.timestamp(row), block.bytes(row), start, length);
        }
        count(before);
        return true;
    }

    private void count(int bytesBefore) {
        room.count(bytes() - bytesBefore, out.capacity() - countedCapacity);
        countedCapacity = out.capacity();
    }

    private @Nullable CompressedRecords wholeBatchAt(Block block, int row, long offset) {
        CompressedRecords batch = block.compressedAt(row);
        Topic own = extent.topic();
        if (batch == null || own == null || own.settings().values().contains(UNCOMPRESSED)) {
            return null;
        }
        boolean isUnderstood = batch.codec() != CompressionType.ZSTD || room.takesZstd;
        return isUnderstood && goesWhole(block.position(row), offset, batch.count()) ? batch : null;
    }

    /** A batch can go as it is only if all of it will be taken, at consecutive offsets, and nothing is added to its records. */
    private boolean goesWhole(long position, long offset, int count) {
        Topic own = extent.topic();
        long last = position + count - 1;
        long lastOffset = offset + count - 1;
        return own != null
                && !room.withPositions
                && last < until
                && own.partitionsAt(last) == own.partitionsAt(position)
                && extent.numbering().offsetAt(last, lastOffset) == lastOffset;
    }

    /** Compaction has dropped the last records. As in Kafka, a batch with none takes the consumer past their offsets. */
    void passGap(long endOffset) {
        int before = bytes();
        beginBatch(endOffset - 1, RecordBatch.NO_TIMESTAMP);
        nextOffset = endOffset;
        writeBatchHeader();
        count(before);
    }

    /** One past the last record taken, or the offset that was asked for. */
    long nextOffset() {
        return nextOffset;
    }

    /** One past the position of the last record taken, or -1. */
    long takenEnd() {
        return takenEnd;
    }

    /** Valid until {@link #release}. */
    BaseRecords records() {
        endBatch();
        return isEmpty() ? MemoryRecords.EMPTY : new ChunkedRecords(full, out);
    }

    void release() {
        full.forEach(ByteBuf::release);
        out.release();
    }

    /** A batch lies in one buffer, so the open one ends. */
    private void beginChunk(int nextBytes) {
        endBatch();
        ByteBuf next = room.allocator.directBuffer(Math.max(CHUNK_BYTES, nextBytes + 2 * HEADER_BYTES));
        full.add(out);
        fullBytes += out.writerIndex();
        out = next;
        countedCapacity = 0;
    }

    private void writeRecord(long offset, long timestamp, ByteBuf body, int index, int length) {
        ZigzagVarints.writeRecordPrefix(out, timestamp - baseTimestamp, (int) (offset - baseOffset), length);
        makeRoom(length).writeBytes(body, index, length);
    }

    private ByteBuf makeRoom(int length) {
        if (length > Math.max(CHUNK_BYTES, out.maxFastWritableBytes())) {
            // Netty would round up, by as much again.
            return out.capacity(out.writerIndex() + length);
        }
        return length <= out.maxFastWritableBytes()
                ? out
                : out.ensureWritable(Math.max(
                        length, Math.min(out.capacity() * 3, Math.min(maxBytes, CHUNK_BYTES) - out.writerIndex())));
    }

    private ByteBuf withOwnHeaders(Block block, int row) {
        int start = block.start(row);
        ByteBuffer headers =
                block.bytes(row).nioBuffer(block.headerIndex(row), block.end(row) - block.headerIndex(row));
        ByteBuf body = Unpooled.buffer(block.end(row) - start + OWN_HEADERS_BYTES);
        body.writeBytes(block.bytes(row), start, block.headerIndex(row) - start);
        ZigzagVarints.write(
                body, ByteUtils.readVarint(headers) + (room.withPositions ? 1 : 0) + (isWholeLog() ? 1 : 0));
        body.writeBytes(headers);
        if (room.withPositions) {
            ZigzagVarints.writeHeader(
                    body, POSITION_HEADER, Long.toString(block.position(row)).getBytes(UTF_8));
        }
        if (isWholeLog()) {
            ZigzagVarints.writeHeader(
                    body,
                    TOPIC_HEADER,
                    block.topics().get(block.topicNumber(row)).getBytes(UTF_8));
        }
        return body;
    }

    private void beginBatch(long offset, long timestamp) {
        endBatch();
        if (out.capacity() == 0) {
            out = room.allocator.directBuffer(FIRST_BUFFER_BYTES);
        }
        batchIndex = out.writerIndex();
        out.writeZero(HEADER_BYTES);
        baseOffset = offset;
        baseTimestamp = timestamp;
        maxTimestamp = RecordBatch.NO_TIMESTAMP;
    }

    private void endBatch() {
        if (batchRecords > 0) {
            writeBatchHeader();
        }
    }

    private void writeBatchHeader() {
        CompressionType codec = compressed == null ? CompressionType.NONE : compressed.codec();
        int lastDelta = (int) (nextOffset - 1 - baseOffset);
        new BatchHeader(baseOffset, lastDelta, batchRecords, baseTimestamp, maxTimestamp, codec, room.leaderEpoch)
                .write(out, batchIndex);
        compressed = null;
        batchRecords = 0;
    }
}
