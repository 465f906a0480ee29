package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.index.Tags;
import io.weft.protocol.publish.KeyedBatches;
import io.weft.protocol.wire.MalformedException;

/**
 * The layout of a descriptor. A {@code DESCRIPTORS} frame is any number of them, from a broker to the {@code SHARD}
 * service of the bucket's owner, with the shard's id as the lane.
 *
 * <p>While the connection lasts, each descriptor gets exactly one last answer on it, in any order, and perhaps a {@code
 * HELD} before that: see {@link ShardOutcomes}. When the connection closes or the bucket's generation changes, the broker sends
 * all its unanswered and parked descriptors again. A repeat does no harm.
 *
 * <p>The shard trusts the principal and the record's place, and that an order's message count is that of its record. It
 * checks the publisher, the sequence and the confirmed mark itself, so a broker passes on whatever the client said.
 */
public final class Descriptors {
    public static final int BYTES = 61;

    /** The batch is synced on all replicas of its segment: give it positions. */
    public static final byte ORDER = 0;

    /** What became of this batch? It has no record, and is never held. It also delivers the confirmed mark. */
    public static final byte ASK = 1;

    /** Skip this batch, unless it was ordered already. It has no record, and is held like an order if it is early. */
    public static final byte GIVE_UP = 2;

    /** From format 4 on: an order that the batch's {@link DigestHeader} follows. */
    private static final byte ORDER_WITH_DIGEST = 0x10;

    private Descriptors() {}

    /** Throws unless a frame's readable bytes are whole descriptors. */
    static void check(ByteBuf frame) {
        int at = frame.readerIndex();
        while (at + BYTES <= frame.writerIndex()) {
            at = next(frame, at);
        }
        MalformedException.require(at == frame.writerIndex(), "truncated descriptor");
    }

    /** Where the descriptor at an index ends. */
    static int next(ByteBuf bytes, int index) {
        return index
                + BYTES
                + (hasDigest(bytes, index) ? DigestHeader.BYTES : 0)
                + (hasKey(bytes, index) ? KeyHash.BYTES : 0);
    }

    /** Whether it orders one of the {@link KeyedBatches}, and so ends in a {@link KeyHash}. */
    static boolean hasKey(ByteBuf bytes, int index) {
        return KeyedBatches.isKeyed(publisher(bytes, index)) && kind(bytes, index) == ORDER;
    }

    /** Adds to the order that has just been written. */
    public static void addDigest(ByteBuf out, DigestHeader header) {
        header.write(out.setByte(out.writerIndex() - 1, ORDER_WITH_DIGEST));
    }

    static void readDigest(ByteBuf bytes, int index, DigestHeader into) {
        if (hasDigest(bytes, index)) {
            into.read(bytes, index + BYTES);
        } else {
            into.clear();
        }
    }

    /**
     * Appends a descriptor. Its length and its messages may carry a {@link Tags tag}.
     *
     * @param token any number of the broker's, which comes back in the answers
     * @param segment with the offset and the length, the batch's record, header included. Zeros if there is none
     */
    public static void write(
            ByteBuf out,
            byte kind,
            long token,
            long publisher,
            long sequence,
            int messages,
            long confirmed,
            long principal,
            long segment,
            int offset,
            int length) {
        out.writeLong(token).writeLong(publisher).writeLong(sequence);
        out.writeLong(confirmed).writeLong(principal).writeLong(segment);
        out.writeInt(offset).writeInt(length).writeInt(messages).writeByte(kind);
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

    public static long confirmed(ByteBuf bytes, int index) {
        return bytes.getLong(index + 24);
    }

    public static long principal(ByteBuf bytes, int index) {
        return bytes.getLong(index + 32);
    }

    public static long segment(ByteBuf bytes, int index) {
        return bytes.getLong(index + 40);
    }

    public static int offset(ByteBuf bytes, int index) {
        return bytes.getInt(index + 48);
    }

    public static int length(ByteBuf bytes, int index) {
        return Tags.lengthIn(bytes.getInt(index + 52));
    }

    public static int messages(ByteBuf bytes, int index) {
        return Tags.messagesIn(bytes.getInt(index + 56));
    }

    public static int tag(ByteBuf bytes, int index) {
        return Tags.tagIn(bytes.getInt(index + 52), bytes.getInt(index + 56));
    }

    public static byte kind(ByteBuf bytes, int index) {
        return hasDigest(bytes, index) ? ORDER : bytes.getByte(index + 60);
    }

    private static boolean hasDigest(ByteBuf bytes, int index) {
        return bytes.getByte(index + 60) == ORDER_WITH_DIGEST;
    }
}
