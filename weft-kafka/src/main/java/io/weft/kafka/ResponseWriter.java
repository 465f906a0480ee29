package io.weft.kafka;

import io.netty.buffer.ByteBuf;
import io.weft.kafka.common.ChunkedRecords;
import io.weft.protocol.net.netty.Transport;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.BaseRecords;

/** Writes one response into a buffer, and splices in the full buffers of its {@link ChunkedRecords}. */
final class ResponseWriter extends ByteBufferAccessor implements AutoCloseable {
    private final ByteBuf out;
    private final List<ByteBuf> parts = new ArrayList<>(0);

    /** @param bytes the size of the whole response */
    ResponseWriter(ApiMessage body, int bytes) {
        this(Transport.ALLOCATOR.directBuffer(bytes - splicedBytes(body)));
    }

    private ResponseWriter(ByteBuf out) {
        super(out.nioBuffer(0, out.capacity()).slice());
        this.out = out.writerIndex(out.capacity());
    }

    @Override
    public void writeRecords(BaseRecords records) {
        if (records instanceof ChunkedRecords chunks) {
            if (!chunks.full().isEmpty()) {
                parts.add(out.readSlice(buffer().position() - out.readerIndex()));
                parts.addAll(chunks.full());
            }
            writeByteBuffer(chunks.rest().nioBuffer());
        } else {
            super.writeRecords(records);
        }
    }

    /** The response, which the caller must release. */
    ByteBuf finish() {
        if (parts.isEmpty()) {
            return out.retain();
        }
        parts.add(out);
        parts.forEach(ByteBuf::retain);
        return Transport.ALLOCATOR.compositeDirectBuffer(parts.size()).addComponents(true, parts);
    }

    @Override
    public void close() {
        out.release();
    }

    private static int splicedBytes(ApiMessage body) {
        return body instanceof FetchResponseData fetch
                ? fetch.responses().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .mapToInt(partition ->
                                partition.records() instanceof ChunkedRecords chunks ? chunks.fullBytes() : 0)
                        .sum()
                : 0;
    }
}
