package io.weft.core.epochlog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.core.epoch.Epoch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest epochs, consecutive, in memory. Its owner decides when the oldest go.
 *
 * <p>Their bytes are packed into pooled blocks, so the collector has little to copy.
 */
final class EpochWindow {
    private static final int OVERHEAD_BYTES = 96;
    private static final int BLOCK_BYTES = 64 << 10;

    private final List<Epoch> epochs = new ArrayList<>();
    private final ArrayDeque<ByteBuf> blocks = new ArrayDeque<>();
    private final ByteBufAllocator allocator;
    private long bytes;

    EpochWindow(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** About the memory that an epoch takes. The root refuses slices by this measure, so it must never change. */
    static int bytes(Epoch epoch) {
        return OVERHEAD_BYTES * (1 + epoch.slices()) + epoch.inlineBytes();
    }

    /** A view, which is valid until the window changes. */
    List<Epoch> epochs() {
        return epochs;
    }

    long bytes() {
        return bytes;
    }

    long endEpoch() {
        return epochs.isEmpty() ? 0 : epochs.get(epochs.size() - 1).number() + 1;
    }

    /** Copies an epoch in. It ignores one that it has seen, and starts afresh after a gap. */
    void add(Epoch epoch) {
        if (epoch.number() > endEpoch()) {
            clear();
        }
        if (epoch.number() >= endEpoch()) {
            epochs.add(epoch.copyTo(blockFor(epoch.encodedBytes())));
            bytes += bytes(epoch);
        }
    }

    /** A view of the epochs from one on, or from the oldest, that ends once it has reached a size. */
    List<Epoch> from(long firstEpoch, long enoughBytes) {
        int first = Key.NUMBER.searchEpochs(epochs, firstEpoch);
        int end = first;
        for (long taken = 0; end < epochs.size() && taken < enoughBytes; end++) {
            taken += bytes(epochs.get(end));
        }
        return epochs.subList(first, end);
    }

    /** Drops the epochs below one. The newest always stays, since it tells where the log ends. */
    void dropBelow(long epoch) {
        List<Epoch> dropped = epochs.subList(0, Key.NUMBER.searchEpochs(epochs, Math.min(epoch, endEpoch() - 1)));
        dropped.forEach(old -> bytes -= bytes(old));
        dropped.clear();
        while (!epochs.isEmpty() && !epochs.get(0).liesIn(blocks.getFirst())) {
            blocks.removeFirst().release();
        }
    }

    void clear() {
        epochs.clear();
        blocks.forEach(ByteBuf::release);
        blocks.clear();
        bytes = 0;
    }

    private ByteBuf blockFor(int length) {
        if (blocks.isEmpty() || blocks.getLast().writableBytes() < length) {
            blocks.add(allocator.directBuffer(Math.max(BLOCK_BYTES, length)));
        }
        return blocks.getLast();
    }
}
