package io.weft.kafka.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.Header;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** The zigzag varints of Kafka's records, written straight into Netty's buffers. */
final class ZigzagVarints {
    private ZigzagVarints() {}

    static void write(ByteBuf out, long value) {
        long rest = value << 1 ^ value >> 63;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            out.writeByte((int) rest | 0x80);
        }
        out.writeByte((int) rest);
    }

    /** What comes before a record's key, value and headers, which have that length. */
    static void writeRecordPrefix(ByteBuf out, long timestampDelta, int offsetDelta, int length) {
        write(out, 1 + ByteUtils.sizeOfVarlong(timestampDelta) + ByteUtils.sizeOfVarint(offsetDelta) + length);
        out.writeByte(0);
        write(out, timestampDelta);
        write(out, offsetDelta);
    }

    static void writeSized(ByteBuf out, @Nullable ByteBuffer bytes) {
        write(out, bytes == null ? -1 : bytes.remaining());
        if (bytes != null) {
            out.writeBytes(bytes);
        }
    }

    /** As {@link #writeSized} writes them. */
    static int sizeOf(@Nullable ByteBuffer bytes) {
        return withLength(bytes == null ? -1 : bytes.remaining());
    }

    /** With their number. */
    static int sizeOf(List<Header> headers) {
        int size = ByteUtils.sizeOfVarint(headers.size());
        for (int i = 0; i < headers.size(); i++) {
            byte[] value = headers.get(i).value();
            size += withLength(headers.get(i).name().getBytes(UTF_8).length)
                    + withLength(value == null ? -1 : value.length);
        }
        return size;
    }

    private static int withLength(int length) {
        return ByteUtils.sizeOfVarint(length) + Math.max(0, length);
    }

    static void writeHeader(ByteBuf out, String name, byte @Nullable [] value) {
        writeSized(out, ByteBuffer.wrap(name.getBytes(UTF_8)));
        writeSized(out, value == null ? null : ByteBuffer.wrap(value));
    }
}
