package io.weft.kafka.produce;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.batch.Header;
import io.weft.protocol.batch.PackedHeaders;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * A view of one of Kafka's records. Kafka's own parser makes 200 bytes of objects for a header of two, and keeps them all.
 * Here a header is made only while it is looked at.
 */
record KafkaRecord(
        long timestampDeltaMs,
        int offsetDelta,
        @Nullable ByteBuffer key,
        @Nullable ByteBuffer value,
        List<Header> headers) {
    private static final int LEAST_HEADER_BYTES = 2;

    /** Moves beyond the record, or throws {@link InvalidRecordException}. */
    static KafkaRecord read(ByteBuffer records) {
        try {
            ByteBuffer in = required(sized(records));
            in.get(); // Attributes, of which there are none.
            long timestampDeltaMs = ByteUtils.readVarlong(in);
            int offsetDelta = ByteUtils.readVarint(in);
            KafkaRecord record = new KafkaRecord(timestampDeltaMs, offsetDelta, sized(in), sized(in), headers(in));
            if (in.hasRemaining()) {
                throw new IllegalArgumentException("it is shorter than it says");
            }
            return record;
        } catch (RuntimeException e) {
            throw new InvalidRecordException("a record cannot be parsed: " + e.getMessage(), e);
        }
    }

    private static List<Header> headers(ByteBuffer in) {
        int count = ByteUtils.readVarint(in);
        if (count < 0 || count > in.remaining() / LEAST_HEADER_BYTES) {
            throw new IllegalArgumentException("it cannot have " + count + " headers");
        } else if (count == 0) {
            return List.of();
        }
        ByteBuffer bytes = in.slice();
        PackedHeaders headers = new PackedHeaders(
                count, index -> skipHeader(bytes.position(index)), index -> header(bytes.position(index)));
        in.position(in.position() + headers.end());
        return headers;
    }

    private static int skipHeader(ByteBuffer in) {
        ByteBuffer name = required(sized(in));
        if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(name), StandardCharsets.UTF_8)) {
            throw new IllegalArgumentException("a header's name is not UTF-8");
        }
        sized(in);
        return in.position();
    }

    private static Header header(ByteBuffer in) {
        return new Header(Utils.utf8(required(sized(in))), Utils.toNullableArray(sized(in)));
    }

    private static @Nullable ByteBuffer sized(ByteBuffer in) {
        return Utils.readBytes(in, ByteUtils.readVarint(in));
    }

    private static ByteBuffer required(@Nullable ByteBuffer bytes) {
        if (bytes == null) {
            throw new IllegalArgumentException("a length is negative");
        }
        return bytes;
    }
}
