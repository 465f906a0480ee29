package io.weft.node.http;

import io.weft.client.MessageView;
import io.weft.protocol.batch.Header;
import java.nio.ByteBuffer;

/** Ends a poll before a message that needs a turn at the memory for lines. The next poll begins with that message. */
final class LargeLine extends RuntimeException {
    /** Each open read may print so much without a turn. */
    static final int SMALL_BYTES = 16 << 10;

    private static final int HEADER_BYTES = 32;
    private static final long serialVersionUID = 1;

    LargeLine() {
        super(null, null, false, false);
    }

    static void check(MessageView message) {
        ByteBuffer key = message.key();
        long bytes = (long) message.valueLength() + (key == null ? 0 : key.remaining());
        for (Header header : message.headers()) {
            byte[] value = header.value();
            bytes += HEADER_BYTES + header.name().length() + (value == null ? 0 : value.length);
        }
        if (bytes > SMALL_BYTES) {
            throw new LargeLine();
        }
    }
}
