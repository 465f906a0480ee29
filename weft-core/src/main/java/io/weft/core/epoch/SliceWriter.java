package io.weft.core.epoch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.protocol.index.OrderedBatch;
import io.weft.protocol.index.SlicePacking;
import io.weft.protocol.index.Varints;

/** Fills one {@link Slice} after another. */
public final class SliceWriter {
    private final ByteBuf entries = Unpooled.buffer();
    private final ByteBuf records = Unpooled.buffer();
    private final SlicePacking packing = new SlicePacking();
    private int count;

    public void add(OrderedBatch batch) {
        if (count++ == 0) {
            packing.reset();
        }
        packing.write(batch, entries);
    }

    public int count() {
        return count;
    }

    /** Where the shard appends its own records. */
    public ByteBuf records() {
        return records;
    }

    /** Returns the slice, and begins the next. */
    public ByteBuf finish(ByteBufAllocator allocator) {
        ByteBuf out = allocator.directBuffer(
                Slice.HEADER_BYTES + Integer.BYTES + entries.readableBytes() + records.readableBytes());
        if (count > 0) {
            Varints.write(out.writeByte(Slice.PACKED), count);
            Varints.write(out, entries.readableBytes());
        } else {
            out.writeByte(Slice.PLAIN).writeInt(count);
        }
        out.writeBytes(entries).writeBytes(records);
        entries.clear();
        records.clear();
        count = 0;
        return out;
    }
}
