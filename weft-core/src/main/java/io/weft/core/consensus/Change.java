package io.weft.core.consensus;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.wire.Handwritten;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step in building an {@link Image}. A log file is a sequence of these, and so is a copy sent to another voter. */
sealed interface Change {
    /** Pages and appends are cut once they pass this size. */
    int PAGE_BYTES = 1 << 20;

    /** About how many bytes this takes. */
    default int weight() {
        return 32;
    }

    /** Starts an image: the last entry that its snapshot covers, and the members as of then. */
    @Tag(0x001F7AF1)
    record Base(long index, int term, long membersIndex, Members members) implements Change {}

    /** The next piece of the snapshot's bytes. */
    @Tag(0x04989ACE)
    record Piece(byte[] bytes) implements Change {
        @Override
        public int weight() {
            return 8 + bytes.length;
        }
    }

    /** The voter's current term. Its vote is not stored, since it never starts in a term that it may have voted in. */
    @Tag(0x0027B88C)
    record Term(int term) implements Change {}

    /** A log entry, which replaces those from its index on. With neither data nor members, it opens a term. */
    @Tag(0x04001852)
    record Entry(
            long index,
            int term,
            @Nullable ByteBuf data,
            @Nullable Members members) implements Change, Handwritten {
        static final Reader<Entry> READER = in -> view(in).copy();

        /** Its data is a view of the input. */
        static Entry view(ByteBuf in) {
            return new Entry(
                    in.readLong(),
                    in.readInt(),
                    in.readBoolean() ? in.readSlice(Wire.readLength(in, 1)) : null,
                    in.readBoolean() ? Wire.read(in, Members.class) : null);
        }

        Entry copy() {
            return data == null
                    ? this
                    : new Entry(index, term, Unpooled.wrappedBuffer(ByteBufUtil.getBytes(data)), members);
        }

        @Override
        public void write(ByteBuf out) {
            out.writeLong(index).writeInt(term).writeBoolean(data != null);
            if (data != null) {
                out.writeInt(data.readableBytes()).writeBytes(data, data.readerIndex(), data.readableBytes());
            }
            out.writeBoolean(members != null);
            if (members != null) {
                Wire.write(out, Members.class, members);
            }
        }

        @Override
        public int weight() {
            return 32 + (data == null ? 0 : data.readableBytes());
        }
    }

    /** As many changes from {@code from} on as make one page: at least one, if there are any. */
    static <C extends Change> List<C> page(List<C> changes, int from) {
        int end = from;
        for (int bytes = 0; end < changes.size() && bytes < PAGE_BYTES; end++) {
            bytes += changes.get(end).weight();
        }
        return changes.subList(from, end);
    }
}
