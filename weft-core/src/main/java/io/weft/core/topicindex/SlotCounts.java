package io.weft.core.topicindex;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.index.Varints;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One topic's messages and the end of the last one, for each slot. Thousands of topics may have all 256 slots in use, so this is
 * a list of additions, about three bytes each. Only a long list makes way for a table. What is stored has one addition for each slot.
 *
 * <p>An addition is the slot (1), then a signed varint of twice its end less the previous addition's, plus one if a varint with
 * its messages follows. Otherwise it has one.
 */
final class SlotCounts {
    private static final int MOST_ADDITION_BYTES = 21;

    private static final int TABLE_BYTES = 2 * Slots.COUNT * Long.BYTES;

    private final ByteBuf additions = Unpooled.buffer(0);
    private long previousEnd;
    private int memoryBytes;

    /** Messages and end, for each slot. */
    private long @Nullable [] table;

    private interface Visitor {
        void onAddition(int slot, long messages, long lastEnd);
    }

    int memoryBytes() {
        return memoryBytes;
    }

    void add(int slot, long messages, long lastEnd) {
        if (table == null && memoryBytes >= TABLE_BYTES / 2) {
            table = tableOf(List.of(this));
            additions.clear().capacity(0);
            memoryBytes = TABLE_BYTES;
        }
        if (table == null) {
            append(slot, messages, lastEnd);
        } else {
            table[2 * slot] += messages;
            table[2 * slot + 1] = lastEnd;
        }
    }

    Count of(Slots chosen) {
        long[] sum = new long[2];
        long[] ends = new long[chosen.equals(Slots.ALL) ? Slots.COUNT : 0];
        visit((slot, messages, lastEnd) -> {
            if (slot < ends.length) {
                ends[slot] = Math.max(ends[slot], lastEnd);
            }
            if (chosen.has(slot)) {
                sum[0] += messages;
                sum[1] = Math.max(sum[1], lastEnd);
            }
        });
        return new Count(sum[0], 0, sum[1], 0, Long.MIN_VALUE, LongList.of(ends));
    }

    /** For an empty one, to which nothing is added afterwards. */
    void setToSum(List<SlotCounts> parts) {
        long[] sum = tableOf(parts);
        for (int slot = 0; slot < Slots.COUNT; slot++) {
            if (sum[2 * slot] > 0) {
                append(slot, sum[2 * slot], sum[2 * slot + 1]);
            }
        }
    }

    /** It must be a sum, or have been read. */
    void write(ByteBuf out) {
        Varints.write(out, additions.writerIndex());
        out.writeBytes(additions, 0, additions.writerIndex());
    }

    /** Into an empty one, to which nothing is added afterwards. */
    void read(ByteBuf in) {
        ByteBuf stored = in.readSlice((int) Varints.read(in));
        additions.capacity(stored.readableBytes()).writeBytes(stored);
        memoryBytes = additions.capacity();
    }

    private void append(int slot, long messages, long lastEnd) {
        if (additions.writableBytes() < MOST_ADDITION_BYTES) {
            memoryBytes = additions.capacity() * 5 / 4 + 2 * MOST_ADDITION_BYTES;
            additions.capacity(memoryBytes);
        }
        Varints.writeSigned(additions.writeByte(slot), (lastEnd - previousEnd) << 1 | (messages == 1 ? 0 : 1));
        if (messages != 1) {
            Varints.write(additions, messages);
        }
        previousEnd = lastEnd;
    }

    private static long[] tableOf(List<SlotCounts> parts) {
        long[] sum = new long[2 * Slots.COUNT];
        parts.forEach(part -> part.visit((slot, messages, lastEnd) -> {
            sum[2 * slot] += messages;
            sum[2 * slot + 1] = Math.max(sum[2 * slot + 1], lastEnd);
        }));
        return sum;
    }

    private void visit(Visitor visitor) {
        for (int slot = 0; table != null && slot < Slots.COUNT; slot++) {
            visitor.onAddition(slot, table[2 * slot], table[2 * slot + 1]);
        }
        long lastEnd = 0;
        for (additions.readerIndex(0); additions.isReadable(); ) {
            int slot = additions.readUnsignedByte();
            long step = Varints.readSigned(additions);
            lastEnd += step >> 1;
            visitor.onAddition(slot, (step & 1) == 0 ? 1 : Varints.read(additions), lastEnd);
        }
    }
}
