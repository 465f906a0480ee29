package io.weft.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.kafka.common.CompressedRecords;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Compresses a batch in its producer's codec, when the bytes that the producer sent are no longer at hand. */
final class Recompression {
    /** The most that a record has beside its key, value and headers. */
    private static final int RECORD_PREFIX_BYTES = 21;

    private Recompression() {}

    static CompressedRecords of(Block block, int firstRow, int count, CompressionType codec) {
        long baseTimestamp = Math.max(0, block.timestamp(firstRow));
        int bodyBytes = block.end(firstRow + count - 1) - block.start(firstRow);
        ByteBuf plain = Unpooled.buffer(bodyBytes + count * RECORD_PREFIX_BYTES);
        for (int row = firstRow; row < firstRow + count; row++) {
            int length = block.end(row) - block.start(row);
            ZigzagVarints.writeRecordPrefix(plain, block.timestamp(row) - baseTimestamp, row - firstRow, length);
            plain.writeBytes(block.bytes(row), block.start(row), length);
        }
        // At its default level, gzip would make a replay three times as slow.
        Compression compression = codec == CompressionType.GZIP
                ? Compression.gzip().level(Deflater.BEST_SPEED).build()
                : Compression.of(codec).build();
        ByteBufferOutputStream packed = new ByteBufferOutputStream(plain.writerIndex() / 4);
        try (OutputStream out = compression.wrapForOutput(packed, RecordBatch.MAGIC_VALUE_V2)) {
            plain.readBytes(out, plain.readableBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new CompressedRecords(
                codec, count, baseTimestamp, Utils.toArray(packed.buffer().flip()));
    }
}
