package io.weft.core.epoch;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Reads one slice after another where it lies encoded, so that passing slices on makes no objects. This is the part
 * that knows a {@link SliceBody}: a tag, and then a length and the bytes, or a reference.
 */
public abstract class SliceCursor {
    private static final int INLINE = Wire.tag(SliceBody.Inline.class);
    private static final int STORED = Wire.tag(SliceBody.Stored.class);
    private static final int INLINE_HEADER_BYTES = 8;
    private static final int STORED_BYTES = 20;

    private ByteBuf body = Unpooled.EMPTY_BUFFER;
    private int bodyIndex;
    private int bodyBytes;
    private @Nullable RecordRef stored;

    SliceCursor() {}

    /** Where the slice is stored, or null if its bytes are at hand. */
    public final @Nullable RecordRef stored() {
        return stored;
    }

    /** The buffer that holds a slice which is at hand. */
    public final ByteBuf body() {
        return body;
    }

    public final int bodyIndex() {
        return bodyIndex;
    }

    /** The length of a slice that is at hand, and otherwise 0. */
    public final int bodyBytes() {
        return bodyBytes;
    }

    /** Takes other bytes for the current slice, such as those that were fetched for a stored one. */
    public final void setBody(ByteBuf bytes) {
        setBody(bytes, bytes.readerIndex(), bytes.readableBytes(), null);
    }

    private void setBody(ByteBuf bytes, int index, int length, @Nullable RecordRef ref) {
        body = bytes;
        bodyIndex = index;
        bodyBytes = length;
        stored = ref;
    }

    /** Reads the body at an index, and returns where it ends. */
    final int readBody(ByteBuf bytes, int at) {
        requireBytes(bytes, at, INLINE_HEADER_BYTES);
        if (bytes.getInt(at) == INLINE) {
            setBody(bytes, at + INLINE_HEADER_BYTES, bytes.getInt(at + 4), null);
            return requireBytes(bytes, bodyIndex, bodyBytes);
        }
        require(bytes.getInt(at) == STORED, "unknown kind of SliceBody");
        int end = requireBytes(bytes, at, STORED_BYTES);
        setBody(bytes, end, 0, new RecordRef(bytes.getLong(at + 4), bytes.getInt(at + 12), bytes.getInt(at + 16)));
        return end;
    }

    final void writeBody(ByteBuf out) {
        if (stored == null) {
            writeInline(out, body, bodyIndex, bodyBytes);
        } else {
            writeStored(out, stored);
        }
    }

    static void writeInline(ByteBuf out, ByteBuf bytes, int index, int length) {
        out.writeInt(INLINE).writeInt(length).writeBytes(bytes, index, length);
    }

    static void writeStored(ByteBuf out, RecordRef ref) {
        out.writeInt(STORED).writeLong(ref.segment()).writeInt(ref.offset()).writeInt(ref.length());
    }

    /** Returns the end of a range, which must lie within what the buffer holds. */
    static int requireBytes(ByteBuf bytes, int index, long length) {
        require(length >= 0 && length <= bytes.writerIndex() - index, "length beyond the end of the frame");
        return index + (int) length;
    }
}
