package io.weft.kafka.common;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** A partition's record batches in a response. Full buffers go to the socket as they are, and only the rest is copied. */
public record ChunkedRecords(List<ByteBuf> full, ByteBuf rest) implements BaseRecords {
    public int fullBytes() {
        return full.stream().mapToInt(ByteBuf::readableBytes).sum();
    }

    @Override
    public int sizeInBytes() {
        return fullBytes() + rest.readableBytes();
    }

    @Override
    public RecordsSend<? extends BaseRecords> toSend() {
        throw new UnsupportedOperationException("only Kafka's own server sends this way");
    }
}
