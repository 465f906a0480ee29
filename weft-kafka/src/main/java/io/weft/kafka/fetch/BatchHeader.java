package io.weft.kafka.fetch;

import io.netty.buffer.ByteBuf;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/** What a consumer is told of a record batch. It names no producer and no transaction. */
record BatchHeader(
        long baseOffset,
        int lastOffsetDelta,
        int records,
        long baseTimestamp,
        long maxTimestamp,
        CompressionType codec,
        int leaderEpoch) {
    /** Fills in the room at the start of a batch that runs from an index to the end of what has been written, with its checksum. */
    void write(ByteBuf out, int index) {
        int bytes = out.writerIndex() - index;
        DefaultRecordBatch.writeHeader(
                out.nioBuffer(index, bytes).slice(),
                baseOffset,
                lastOffsetDelta,
                bytes,
                RecordBatch.MAGIC_VALUE_V2,
                codec,
                TimestampType.CREATE_TIME,
                baseTimestamp,
                maxTimestamp,
                RecordBatch.NO_PRODUCER_ID,
                RecordBatch.NO_PRODUCER_EPOCH,
                RecordBatch.NO_SEQUENCE,
                false,
                false,
                false,
                leaderEpoch,
                records);
    }
}
