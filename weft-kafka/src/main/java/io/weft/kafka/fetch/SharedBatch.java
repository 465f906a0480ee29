package io.weft.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.protocol.batch.BatchReader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * A stored batch of one partition, as one of Kafka's uncompressed record batches. It is laid out and checksummed once, and every
 * response refers to these bytes. They are a buffer of their own, so a response that waits for a slow client keeps no more than it sends.
 */
final class SharedBatch {
    /** A smaller batch is copied as cheaply as it is referred to. */
    static final int LEAST_BYTES = 8 << 10;

    /** The offset, the size and the leader epoch. The checksum leaves them out, and each response has its own. */
    static final int HEAD_BYTES = 16;

    /** Of a record in a batch whose timestamps are close. The buffer grows for others. */
    private static final int USUAL_PREFIX_BYTES = 10;

    final ByteBuf bytes;
    final int count;
    private final long position;
    private int added;
    private long baseTimestamp;
    private long maxTimestamp = RecordBatch.NO_TIMESTAMP;

    SharedBatch(long position, BatchReader stored, ByteBufAllocator allocator) {
        this.position = position;
        this.count = stored.messages();
        this.bytes = allocator.directBuffer(
                DefaultRecordBatch.RECORD_BATCH_OVERHEAD + stored.bodyBytes() + count * USUAL_PREFIX_BYTES);
        bytes.writeZero(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    }

    /** Whether the message at a position is its next. Once one has been left out, none is. */
    boolean continuesAt(long next) {
        return !isWhole() && next == position + added;
    }

    boolean isWhole() {
        return added == count;
    }

    /** The caller then writes a key, a value and headers of that length. */
    void beginRecord(long timestamp, int length) {
        baseTimestamp = added == 0 ? Math.max(0, timestamp) : baseTimestamp;
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        ZigzagVarints.writeRecordPrefix(bytes, timestamp - baseTimestamp, added, length);
    }

    void endRecord() {
        if (++added == count) {
            new BatchHeader(0, count - 1, count, baseTimestamp, maxTimestamp, CompressionType.NONE, 0).write(bytes, 0);
        }
    }

    /** Writes its head for one response, and returns what follows that, which the caller must release. */
    ByteBuf afterHead(ByteBuf head, long baseOffset, int leaderEpoch) {
        head.writeLong(baseOffset).writeInt(bytes.getInt(Long.BYTES)).writeInt(leaderEpoch);
        return bytes.retainedSlice(HEAD_BYTES, bytes.writerIndex() - HEAD_BYTES);
    }
}
