package io.weft.client;

import io.weft.protocol.wire.Failure;

/** A reader needs a position that retention has deleted. It can carry on after a {@link Reader#seek}. */
public final class TrimmedException extends WeftException {
    private static final long serialVersionUID = 1;

    private final long start;
    private final long clear;
    private final boolean certain;

    public TrimmedException(long position, long start) {
        this(position, start, start, false);
    }

    TrimmedException(long position, long start, long clear, boolean certain) {
        super(
                Failure.Code.TRIMMED,
                "position " + position + " has been trimmed: the first position kept is " + start
                        + ", so read from there or later");
        this.start = start;
        this.clear = clear;
        this.certain = certain;
    }

    TrimmedException(String what, long position, long clear, boolean certain) {
        super(
                Failure.Code.TRIMMED,
                what + " at or after position " + position + ": seek to " + position
                        + " to go on with what is kept, or begin again from the start");
        this.start = position;
        this.clear = clear;
        this.certain = certain;
    }

    TrimmedException(String topic, long position, long start, long hiddenEnd) {
        super(
                Failure.Code.TRIMMED,
                "the message of " + topic + " at position " + position + " has been trimmed from its topic: seek to "
                        + start + " to go on with what is kept"
                        + (hiddenEnd > start ? ", or begin again at " + hiddenEnd + " or later" : ""));
        this.start = start;
        this.clear = Math.max(start, hiddenEnd);
        this.certain = true;
    }

    /**
     * Whether a message that the reader would have returned is known to be gone. If not, it may have lost nothing, but what would tell has
     * gone too. That is so for dropped tombstones, a reader of one key, and counts that a recovery has given up.
     */
    public boolean isCertain() {
        return certain;
    }

    /** The first position that is kept. A seek to it goes on with every message that the reader's topics keep. */
    public long start() {
        return start;
    }

    /**
     * A bare position at which a new reader is not told of this loss. That is where the loss ends, so it may pass kept messages. After
     * dropped tombstones it is 0, or -2, which {@link ReaderBuilder#from(long)} takes for the start.
     */
    public long clearPosition() {
        return clear;
    }
}
