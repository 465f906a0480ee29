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
    LENGTH;

    private static final FrameType[] ALL = values();

    public static FrameType of(int code) {
        MalformedException.require(code >= 0 && code < ALL.length, "unknown frame type");
        return ALL[code];
    }
}
