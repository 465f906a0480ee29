package io.weft.kafka.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.kafka.common.Budget;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.netty.Transport;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** The record batches that one fetch has gathered for one partition. Offsets are positions, so they rise with gaps. */
final class Gathering extends Partition {
    static final String TOPIC_HEADER = "weft.topic";

    private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    private static final int FIRST_BUFFER_BYTES = 16 << 10;
    private static final int SMALL_RECORD_BYTES = 64 << 10;

    final PartitionData response;

    private final int maxBytes;
    private final Room room;
    private ByteBuf out = Unpooled.EMPTY_BUFFER;
    private int batchIndex;
    private int batchRecords;
    private long baseOffset;
    private long baseTimestamp;
    private long maxTimestamp;
    private long nextOffset;

    /** What the partitions of one fetch have taken, and may take, together. */
    static final class Room {
        final int maxBytes;
        final Budget budget;
        final int leaderEpoch;
        int takenBytes;

        /** Whether it has no record only because the lane had no memory for one. */
        boolean starved;

        Room(int maxBytes, Budget budget, int leaderEpoch) {
            this.leaderEpoch = leaderEpoch;
            this.maxBytes = maxBytes;
            this.budget = budget;
        }
    }

    Gathering(
            Principal principal,
            String topic,
            int partitions,
            FetchPartition request,
            PartitionData response,
            Room room) {
        super(principal, topic, request.partition(), partitions, request.fetchOffset());
        this.nextOffset = request.fetchOffset();
        this.maxBytes = request.partitionMaxBytes();
        this.response = response;
        this.room = room;
    }

    boolean isEmpty() {
        return !out.isReadable();
    }

    /** A fetch's first record is taken whatever its size, and so is a partition's while the fetch has room. Both need memory. */
    @Override
    boolean take(Block block, int row) {
        int start = block.start(row);
        int length = block.end(row) - start;
        boolean fetchIsFull = room.takenBytes > room.maxBytes - length || room.budget.freeBytes() <= 0;
        if (room.takenBytes > 0 && (fetchIsFull || (!isEmpty() && out.writerIndex() + length > maxBytes))) {
            return false;
        }
        if (room.budget.freeBytes() <= 0 && (length > SMALL_RECORD_BYTES || !room.budget.hasRoomForSmall())) {
            room.starved = true;
            return false;
        }
        int before = out.writerIndex();
        long offset = block.position(row);
        if (batchRecords == 0 || offset - baseOffset > Integer.MAX_VALUE) {
            beginBatch(offset, Math.max(0, block.timestamp(row)));
        }
        if (isWholeLog()) {
            ByteBuf body = withTopic(block, row);
            writeRecord(offset, block.timestamp(row), body, 0, body.writerIndex());
        } else {
            writeRecord(offset, block.timestamp(row), block.bytes, start, length);
        }
        room.takenBytes += out.writerIndex() - before;
        room.budget.take(out.writerIndex() - before);
        return true;
    }

    /** One past the last record taken, or the offset that was asked for. */
    long nextOffset() {
        return nextOffset;
    }

    /** Moves the consumer to an offset that it has been told is the latest, with a batch that has no records. */
    void moveTo(long offset) {
        beginBatch(offset - 1, RecordBatch.NO_TIMESTAMP);
        nextOffset = offset;
        writeHeader();
    }

    /** Valid until {@link #release}. */
    MemoryRecords records() {
        endBatch();
        return isEmpty()
                ? MemoryRecords.EMPTY
                : MemoryRecords.readableRecords(out.nioBuffer().slice());
    }

    void release() {
        out.release();
    }

    private void writeRecord(long offset, long timestamp, ByteBuf body, int index, int length) {
        long timestampDelta = timestamp - baseTimestamp;
        int offsetDelta = (int) (offset - baseOffset);
        Varints.write(out, 1 + ByteUtils.sizeOfVarlong(timestampDelta) + ByteUtils.sizeOfVarint(offsetDelta) + length);
        out.writeByte(0);
        Varints.write(out, timestampDelta);
        Varints.write(out, offsetDelta);
        if (length > out.maxFastWritableBytes()) {
            out.ensureWritable(Math.max(length, Math.min(out.capacity() * 3, maxBytes - out.writerIndex())));
        }
        out.writeBytes(body, index, length);
        batchRecords++;
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        nextOffset = offset + 1;
    }

    private static ByteBuf withTopic(Block block, int row) {
        int start = block.start(row);
        byte[] topic = block.topics().get(block.topicNumber(row)).getBytes(UTF_8);
        ByteBuffer headers = block.bytes.nioBuffer(block.headerIndex(row), block.end(row) - block.headerIndex(row));
        ByteBuf body = Unpooled.buffer(block.end(row) - start + TOPIC_HEADER.length() + topic.length + 4);
        body.writeBytes(block.bytes, start, block.headerIndex(row) - start);
        Varints.write(body, ByteUtils.readVarint(headers) + 1);
        Varints.writeHeader(body.writeBytes(headers), TOPIC_HEADER, topic);
        return body;
    }

    private void beginBatch(long offset, long timestamp) {
        endBatch();
        if (out.capacity() == 0) {
            out = Transport.ALLOCATOR.directBuffer(FIRST_BUFFER_BYTES);
        }
        batchIndex = out.writerIndex();
        out.writeZero(HEADER_BYTES);
        baseOffset = offset;
        baseTimestamp = timestamp;
        maxTimestamp = RecordBatch.NO_TIMESTAMP;
    }

    private void endBatch() {
        if (batchRecords > 0) {
            writeHeader();
        }
    }

    private void writeHeader() {
        int bytes = out.writerIndex() - batchIndex;
        DefaultRecordBatch.writeHeader(
                out.nioBuffer(batchIndex, bytes).slice(),
                baseOffset,
                (int) (nextOffset - 1 - baseOffset),
                bytes,
                RecordBatch.MAGIC_VALUE_V2,
                CompressionType.NONE,
                TimestampType.CREATE_TIME,
                baseTimestamp,
                maxTimestamp,
                RecordBatch.NO_PRODUCER_ID,
                RecordBatch.NO_PRODUCER_EPOCH,
                RecordBatch.NO_SEQUENCE,
                false,
                false,
                false,
                room.leaderEpoch,
                batchRecords);
        batchRecords = 0;
    }
}
