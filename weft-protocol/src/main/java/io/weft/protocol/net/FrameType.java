package io.weft.protocol.net;

import io.weft.protocol.wire.MalformedException;

/** The type byte of a frame. The ordinal is on the wire, so new types go last. */
public enum FrameType {
    HELLO,
    WELCOME,
    GOODBYE,
    REQUEST,
    REPLY,
    FAILURE,
    NOTICE,
    BATCHES,
    OUTCOMES,
    APPEND,
    SYNCED,
    DESCRIPTORS,
    ANSWERS,
    EPOCHS,
    FETCH,
    BYTES,
    CHUNK,
    /** The length of the next frame. Only the transport sees it. */
    LENGTH,
    /** The node lives, but keeps this client waiting for its turn. Only the transport sees it. */
    WAITING,
    /** The connection works, though the node has nothing else to say. Only the transport sees it. */
    ALIVE;

    private static final FrameType[] ALL = values();

    /** Whether only the transport sees it. */
    public boolean isOfTransport() {
        return ordinal() <= GOODBYE.ordinal() || this == LENGTH || this == WAITING || this == ALIVE;
    }

    public static FrameType of(int code) {
        MalformedException.require(code >= 0 && code < ALL.length, "unknown frame type");
        return ALL[code];
    }
}
