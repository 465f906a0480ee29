package io.weft.protocol.segment;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;

/**
 * What is said on the {@code FETCH} service, which needs the right to read every topic.
 *
 * <p>A {@code FETCH} frame is an id (4 bytes), a segment (8), an offset (4) and a length (4). Its {@code BYTES} frame is
 * the id and then either the whole range or nothing, which means "not here". Answers come in any order, unchecked.
 */
public final class FetchMessages {
    public static final int FETCH_BYTES = 20;
    public static final int PUSHED_HEADER_BYTES = 12;

    private FetchMessages() {}

    static void fetch(Connection connection, int id, long segment, int offset, int length) {
        ByteBuf frame = connection.frame(FrameType.FETCH, FETCH_BYTES);
        connection.send(frame.writeInt(id).writeLong(segment).writeInt(offset).writeInt(length));
    }

    /** Tells a replica that its bytes failed their check. It checks them itself before it does anything about it. */
    public record Damaged(long segment) {}

    /**
     * Asks a broker for the batches that it takes from now on, as it sends them to their replicas. Each comes in an
     * {@code APPEND} frame: a segment (8 bytes), an offset (4) and whole records, unchecked. They are not ordered yet and may never be, and
     * any may be left out. A broker that will not push closes the session.
     */
    public record Push() {}

    /** Tells a reader that it may not fetch raw bytes. */
    public record FetchDenied(String message) {}
}
