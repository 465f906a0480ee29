package io.weft.protocol.index;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.record.Records;

/**
 * The layout of an entry, which says where one ordered batch lies and how many positions it takes, and has its
 * {@link Tags tag}. A hole has no tag, and can take any number of positions.
 *
 * <p>An {@code EPOCHS} frame for a reader is the first position (8 bytes) and then entries, in order and without gaps.
 */
public final class Entries {
    public static final int BYTES = 20;

    /** In place of a segment: a reader passes over these positions. A recovery gave them up, or its filter rules them out. */
    public static final long HOLE = 0;

    /**
     * Set in a frame's first position, from release 6 on, if that was ordered within {@link #RECENT_NS} of the last position that
     * the server knows.
     */
    public static final long RECENT = Long.MIN_VALUE;

    /** No failover takes this long. A reader that is further behind is catching up. */
    public static final long RECENT_NS = 1_500_000_000L;

    private Entries() {}

    /** Makes the entry at an index a hole. It keeps a length, so that holes too fill the window of a reader. */
    public static void setHole(ByteBuf bytes, int index) {
        bytes.setInt(index + 16, messages(bytes, index));
        bytes.setLong(index, HOLE).setInt(index + 8, 0).setInt(index + 12, Records.HEADER_BYTES);
    }

    /** The offset and the length are those of the batch's record, header included. */
    public static void write(ByteBuf out, long segment, int offset, int length, int messages) {
        out.writeLong(segment).writeInt(offset).writeInt(length).writeInt(messages);
    }

    public static void write(ByteBuf out, long segment, int offset, int length, int messages, int tag) {
        write(out, segment, offset, Tags.lengthWord(length, tag), Tags.messagesWord(messages, tag));
    }

    public static long segment(ByteBuf bytes, int index) {
        return bytes.getLong(index);
    }

    public static int offset(ByteBuf bytes, int index) {
        return bytes.getInt(index + 8);
    }

    public static int length(ByteBuf bytes, int index) {
        return Tags.lengthIn(bytes.getInt(index + 12));
    }

    public static int messages(ByteBuf bytes, int index) {
        int word = bytes.getInt(index + 16);
        return segment(bytes, index) == HOLE ? word : Tags.messagesIn(word);
    }

    public static int tag(ByteBuf bytes, int index) {
        return segment(bytes, index) == HOLE
                ? Tags.ANY
                : Tags.tagIn(bytes.getInt(index + 12), bytes.getInt(index + 16));
    }
}
