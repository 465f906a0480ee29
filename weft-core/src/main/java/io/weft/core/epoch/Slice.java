package io.weft.core.epoch;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.protocol.index.Entries;
import io.weft.protocol.index.PackedDigestHeaders;

/**
 * The outer layout of a slice: a version byte, the number of entries, the {@link Entries}, and then the shard's own
 * records. Readers get the entries and never the rest, which only shards understand.
 *
 * <p>Version 2 has a length (4) and the entries' {@link PackedDigestHeaders} before the records. A shard writes it only if a
 * broker has sent it such a header, and so only from format 4 on.
 */
public final class Slice {
    public static final int HEADER_BYTES = 5;

    private static final int VERSION = 1;
    private static final int WITH_DIGESTS = 2;

    private Slice() {}

    /** Copies the readable bytes of each part. {@code digestHeaders} may have none. */
    public static ByteBuf of(ByteBufAllocator allocator, ByteBuf entries, ByteBuf digestHeaders, ByteBuf records) {
        int digestBytes = digestHeaders.isReadable() ? Integer.BYTES + digestHeaders.readableBytes() : 0;
        ByteBuf out =
                allocator.directBuffer(HEADER_BYTES + entries.readableBytes() + digestBytes + records.readableBytes());
        out.writeByte(digestBytes > 0 ? WITH_DIGESTS : VERSION).writeInt(entries.readableBytes() / Entries.BYTES);
        out.writeBytes(entries);
        if (digestBytes > 0) {
            out.writeInt(digestHeaders.readableBytes()).writeBytes(digestHeaders);
        }
        return out.writeBytes(records);
    }

    /** A slice that stands for a lost one: one hole, and no records. */
    public static ByteBuf hole(int messages) {
        ByteBuf out = Unpooled.buffer().writeByte(VERSION).writeInt(1);
        Entries.write(out, 0, 0, 0, messages);
        Entries.setHole(out, HEADER_BYTES);
        return out;
    }

    /** Where the entries end in the slice at an index. */
    public static int entriesEnd(ByteBuf bytes, int index) {
        require(bytes.getByte(index) == VERSION || bytes.getByte(index) == WITH_DIGESTS, "unknown slice version");
        return index + HEADER_BYTES + bytes.getInt(index + 1) * Entries.BYTES;
    }

    /** A view, which is empty for version 1. */
    public static ByteBuf digestHeaders(ByteBuf bytes, int index) {
        int end = entriesEnd(bytes, index);
        return bytes.getByte(index) == VERSION
                ? Unpooled.EMPTY_BUFFER
                : bytes.slice(end + Integer.BYTES, bytes.getInt(end));
    }

    /** Where the shard's records begin. */
    public static int recordsIndex(ByteBuf bytes, int index) {
        int end = entriesEnd(bytes, index);
        return bytes.getByte(index) == VERSION ? end : end + Integer.BYTES + bytes.getInt(end);
    }
}
