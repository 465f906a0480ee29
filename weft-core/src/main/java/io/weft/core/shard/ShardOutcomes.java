package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.publish.Outcomes;

/**
 * The layout of a shard's answer to a descriptor. An {@code ANSWERS} frame is any number of them.
 *
 * <p>The code is one of {@link Outcomes}, which the broker passes on to the publisher, or {@link #NOT_NOW}. After {@link
 * Outcomes#HELD} the broker parks the descriptor, and one more answer follows with the same token. After any other code
 * the shard has finished with the descriptor. A broker may forget a descriptor at any time, since the publisher resends.
 */
public final class ShardOutcomes {
    public static final int BYTES = 33;

    /**
     * For the broker alone: keep the descriptor and send it again in a few milliseconds, to whoever owns the bucket then.
     * This node does not own it, is still taking it over, has too much uncommitted, or has not heard of the segment yet.
     */
    public static final byte NOT_NOW = -1;

    /** For a conditional batch, the value of a {@link #NOT_NOW} that entered no slice. After any other, that slice may have committed. */
    public static final long NOT_TAKEN = 1;

    /** {@link Outcomes#ORDERED} for a batch that had its position already. So only one broker counts it. */
    static final byte ORDERED_BEFORE = -2;

    /**
     * Ends a frame of committed answers, and is for no descriptor. The sequence is a leader term, and the value an end that the log
     * reached in it. A broker of release 0.3 passes over it, as over any token that it does not know.
     */
    public static final byte GRANTED = -3;

    static final long NO_TOKEN = -1;

    private ShardOutcomes() {}

    public static void write(ByteBuf out, byte code, long token, long publisher, long sequence, long value) {
        out.writeLong(token)
                .writeLong(publisher)
                .writeLong(sequence)
                .writeLong(value)
                .writeByte(code);
    }

    public static long token(ByteBuf bytes, int index) {
        return bytes.getLong(index);
    }

    public static long publisher(ByteBuf bytes, int index) {
        return bytes.getLong(index + 8);
    }

    public static long sequence(ByteBuf bytes, int index) {
        return bytes.getLong(index + 16);
    }

    public static long value(ByteBuf bytes, int index) {
        return bytes.getLong(index + 24);
    }

    public static byte code(ByteBuf bytes, int index) {
        byte code = bytes.getByte(index + 32);
        return code == ORDERED_BEFORE ? Outcomes.ORDERED : code;
    }

    /** Whether the batch had its position before this descriptor came. */
    public static boolean wasOrderedBefore(ByteBuf bytes, int index) {
        return bytes.getByte(index + 32) == ORDERED_BEFORE;
    }

    static void setValue(ByteBuf bytes, int index, long value) {
        bytes.setLong(index + 24, value);
    }

    static void setCode(ByteBuf bytes, int index, byte code) {
        bytes.setByte(index + 32, code);
    }
}
