package io.weft.client;

import io.weft.protocol.batch.Header;
import io.weft.protocol.feed.Slots;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message in the buffer in which it arrived. The view and its buffers are reused for the next message, so copy what
 * you want to keep. The fields are those of {@link Message}.
 */
public interface MessageView {
    long position();

    String topic();

    /** A read-only buffer with the key between its position and its limit. */
    @Nullable
    ByteBuffer key();

    /** A read-only buffer with the value between its position and its limit. */
    @Nullable
    ByteBuffer value();

    /** The value's length, or -1 if there is none. */
    int valueLength();

    /** A copy of the headers. */
    List<Header> headers();

    long timestamp();

    long publisher();

    /** How many messages its publisher had sent before it. */
    long sequence();

    int routing();

    int partition();

    /** If not, its key, value, headers and timestamp throw {@link UnreadableException}, as a copy of it does. */
    boolean isReadable();

    default int slot() {
        return Slots.ofRouting(routing());
    }

    /** See {@link Message#earlierDeliveries}. */
    default int earlierDeliveries() {
        return receipt().earlierDeliveries();
    }

    /** It stays valid. */
    Receipt receipt();

    /** A copy that stays valid. */
    Message toMessage();
}
