package io.weft.protocol.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** Puts messages of one batch and one topic, which were stored apart, together as a {@linkplain Batches selection}. For one thread. */
public final class SelectionWriter {
    private final ByteBuf rows = Unpooled.buffer();
    private ByteBuf out = Unpooled.EMPTY_BUFFER;
    private int start;
    private int messages;

    public void begin(ByteBuf into) {
        out = into;
        start = out.writerIndex();
        messages = 0;
        rows.clear();
        out.writeZero(Batches.HEADER_BYTES);
    }

    /** Takes what has been appended to the buffer since the last call as a message's body. */
    public void endMessage(int routing, int checksum, int place) {
        rows.writeShort(0)
                .writeInt(routing)
                .writeInt(bodyBytes())
                .writeInt(checksum)
                .writeInt(place);
        messages++;
    }

    public void finish(String topic, long publisher, long firstSequence) {
        Batches.setHeader(out, start, Batches.SELECTION, 1, messages, bodyBytes());
        Batches.stamp(out, start, publisher, firstSequence);
        ByteBufUtil.writeAscii(out.writeBytes(rows).writeByte(topic.length()), topic);
    }

    private int bodyBytes() {
        return out.writerIndex() - start - Batches.HEADER_BYTES;
    }
}
