package io.weft.client;

import io.weft.protocol.wire.Failure;

/**
 * A reader has come to messages that their publisher damaged, and that a broker stored unchecked. Nothing can bring their
 * contents back. It can carry on after a {@link Reader#seek} to {@link #end}.
 */
public final class UnreadableException extends WeftException {
    private static final long serialVersionUID = 1;

    private final long position;
    private final long end;

    UnreadableException(String topic, long position, long end) {
        super(
                Failure.Code.INVALID,
                (end == position + 1
                                ? "the message at position " + position + " of topic " + topic + " was"
                                : "the messages at positions " + position + " to " + (end - 1) + " were")
                        + " published damaged, and cannot be read: go on from position " + end);
        this.position = position;
        this.end = end;
    }

    /** The first of them. */
    public long position() {
        return position;
    }

    /** The position after the last of them. */
    public long end() {
        return end;
    }
}
