package io.weft.core.topicindex;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.index.Varints;
import java.util.List;

/**
 * One topic's messages and the end of the last one, for each slot. Thousands of topics may have all 256 slots in use, so this is no
 * table. It is a list of additions, about three bytes each, which is summed up to one for each slot when it has grown.
 *
 * <p>An addition is the slot (1), then a signed varint of twice its end less the previous addition's, plus one if a varint with
 * its messages follows. Otherwise it has one.
 */
final class SlotCounts {
    private static final int MOST_ADDITION_BYTES = 21;

    /** Summing up would gain too little below this. */
    private static final int LEAST_SUMMED_BYTES = 8 * Slots.COUNT;

    private final ByteBuf additions = Unpooled.buffer(0);
    private int summedBytes;
    private long previousEnd;

    private interface Visitor {
        void onAddition(int slot, long messages, long lastEnd);
    }

    int memoryBytes() {
        return additions.capacity();
    }

    void add(int slot, long messages, long lastEnd) {
        if (additions.writableBytes() < MOST_ADDITION_BYTES) {
            makeRoom();
        }
        Varints.writeSigned(additions.writeByte(slot), lastEnd - previousEnd << 1 | (messages == 1 ? 0 : 1));
        if (messages != 1) {
            Varints.write(additions, messages);
        }
        previousEnd = lastEnd;
    }

    Count of(Slots chosen) {
        long[] sum = new long[2];
        visit((slot, messages, lastEnd) -> {
            if (chosen.has(slot)) {
                sum[0] += messages;
                sum[1] = Math.max(sum[1], lastEnd);
            }
        });
        return new Count(sum[0], 0, sum[1], 0, Long.MIN_VALUE);
    }

    /** Becomes the sum of some, of which it may be one. */
    void setToSum(List<SlotCounts> parts) {
        long[] messagesBySlot = new long[Slots.COUNT];
        long[] endBySlot = new long[Slots.COUNT];
        parts.forEach(part -> part.visit((slot, messages, lastEnd) -> {
            messagesBySlot[slot] += messages;
            endBySlot[slot] = Math.max(endBySlot[slot], lastEnd);
        }));
        additions.clear();
        previousEnd = 0;
        summedBytes = Integer.MAX_VALUE;
        for (int slot = 0; slot < Slots.COUNT; slot++) {
            if (messagesBySlot[slot] > 0) {
                add(slot, messagesBySlot[slot], endBySlot[slot]);
            }
        }
        summedBytes = additions.writerIndex();
    }

    void write(ByteBuf out) {
        Varints.write(out, additions.writerIndex());
        out.writeBytes(additions, 0, additions.writerIndex());
    }

    /** Into an empty one, to which nothing is added afterwards. */
    void read(ByteBuf in) {
        ByteBuf stored = in.readSlice((int) Varints.read(in));
        additions.capacity(stored.readableBytes()).writeBytes(stored);
    }

    private void makeRoom() {
        if (additions.writerIndex() >= Math.max(LEAST_SUMMED_BYTES, 3L * summedBytes)) {
            setToSum(List.of(this));
        }
        if (additions.writableBytes() < MOST_ADDITION_BYTES) {
            additions.capacity(additions.capacity() * 5 / 4 + 2 * MOST_ADDITION_BYTES);
        }
    }

    private void visit(Visitor visitor) {
        long lastEnd = 0;
        for (additions.readerIndex(0); additions.isReadable(); ) {
            int slot = additions.readUnsignedByte();
            long step = Varints.readSigned(additions);
            lastEnd += step >> 1;
            visitor.onAddition(slot, (step & 1) == 0 ? 1 : Varints.read(additions), lastEnd);
        }
    }
}
