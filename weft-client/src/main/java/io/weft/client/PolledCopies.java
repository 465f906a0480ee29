package io.weft.client;

import io.weft.protocol.batch.Header;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers the copies that one poll returns, up to a size. */
final class PolledCopies {
    /** About what the copy of a message, or of a header, takes besides its bytes. */
    private static final int OBJECT_BYTES = 120;

    final List<Message> messages = new ArrayList<>();
    private long heapBytes;

    /** Returns whether there is room for another. */
    boolean add(Message message) {
        messages.add(message);
        heapBytes += OBJECT_BYTES + length(message.key()) + length(message.value());
        for (Header header : message.headers()) {
            heapBytes += OBJECT_BYTES + header.name().length() + length(header.value());
        }
        return heapBytes < Delivery.POLL_BYTES;
    }

    private static int length(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }
}
