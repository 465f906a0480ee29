package io.weft.protocol.feed;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;

/**
 * The layout of a {@code CHUNK} frame, which holds all of a pull's messages in a range of positions.
 *
 * <pre>
 * header  pull (4), first position (8), end position (8), number of items (4), check of these (4)
 * items   for each: position of the batch's first message (8), length (4), checksum (4), a batch or a selection
 * </pre>
 *
 * <p>The first and the last batch may reach beyond the range, and the reader ignores those messages. An item's checksum
 * is its CRC-32C mixed with its position. For a whole batch that is the CRC which its publisher computed.
 */
public final class Chunks {
    public static final int HEADER_BYTES = 28;
    public static final int ITEM_HEADER_BYTES = 16;

    /** What a reader spends on a frame besides its bytes. */
    private static final int OVERHEAD_BYTES = 256;

    private Chunks() {}

    /** The credit that a frame uses. A heartbeat, which covers no position, is free. */
    public static int cost(long first, long end, int itemBytes) {
        return first == end ? 0 : itemBytes + OVERHEAD_BYTES;
    }

    public static void writeHeader(ByteBuf out, Header header) {
        out.writeInt(header.pull).writeLong(header.first).writeLong(header.end);
        out.writeInt(header.items).writeInt(header.check());
    }

    public static Header readHeader(ByteBuf in) {
        require(in.readableBytes() >= HEADER_BYTES, "truncated chunk");
        Header header = new Header(in.readInt(), in.readLong(), in.readLong(), in.readInt());
        require(in.readInt() == header.check() && header.first <= header.end, "damaged chunk header");
        require(header.items >= 0 && header.items <= in.readableBytes() / ITEM_HEADER_BYTES, "truncated chunk");
        return header;
    }

    public static void writeItemHeader(ByteBuf out, long position, int batchBytes, int batchCrc) {
        out.writeLong(position).writeInt(batchBytes).writeInt(batchCrc ^ mix(position));
    }

    public static void setItemHeader(ByteBuf out, int item, long position, int batchBytes, int batchCrc) {
        out.setLong(item, position).setInt(item + 8, batchBytes).setInt(item + 12, batchCrc ^ mix(position));
    }

    public static long position(ByteBuf bytes, int item) {
        return bytes.getLong(item);
    }

    public static int batchBytes(ByteBuf bytes, int item) {
        return bytes.getInt(item + 8);
    }

    public static int batchCrc(ByteBuf bytes, int item) {
        return bytes.getInt(item + 12) ^ mix(position(bytes, item));
    }

    public static int nextItem(ByteBuf bytes, int item) {
        return item + ITEM_HEADER_BYTES + batchBytes(bytes, item);
    }

    private static int mix(long value) {
        return Long.hashCode(value * 0x9E3779B97F4A7C15L);
    }

    /** The range that a frame covers, even if it has no items. */
    public record Header(int pull, long first, long end, int items) {
        private int check() {
            return ((pull * 31 + mix(first)) * 31 + mix(end)) * 31 + items;
        }
    }
}
