package io.weft.client.read;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The checked batches of a range of positions, in order, left in the buffers in which they arrived. The first and the
 * last batch may reach beyond the range. One thread owns a chunk at a time, and the last owner releases it.
 */
public final class Chunk {
    private static final int COPIED_BYTES = 32 << 10;

    private final long firstPosition;
    private final long endPosition;
    private final List<ByteBuf> owned;
    private final long[] positions;
    private final int[] bufferNumbers;
    private final int[] indexes;
    private final int[] lengths;
    private final int[] crcs;
    private int bytes;
    private Runnable onRelease = () -> {};

    Chunk(long firstPosition, long endPosition, int batches, List<ByteBuf> owned) {
        this.firstPosition = firstPosition;
        this.endPosition = endPosition;
        this.owned = owned;
        positions = new long[batches];
        bufferNumbers = new int[batches];
        indexes = new int[batches];
        lengths = new int[batches];
        crcs = new int[batches];
    }

    /** Keeps a borrowed buffer. A small one is copied, since it may be a slice that holds on to far more memory. */
    static ByteBuf keep(ByteBuf borrowed) {
        return borrowed.readableBytes() < COPIED_BYTES ? borrowed.copy() : borrowed.retainedSlice();
    }

    void set(int batch, long position, int bufferNumber, int index, int length, int crc) {
        positions[batch] = position;
        bufferNumbers[batch] = bufferNumber;
        indexes[batch] = index;
        lengths[batch] = length;
        crcs[batch] = crc;
        bytes += length;
    }

    /** Adds a task that runs, on any thread, when the chunk is released. */
    void afterRelease(Runnable task) {
        Runnable earlier = onRelease;
        onRelease = () -> {
            earlier.run();
            task.run();
        };
    }

    public long firstPosition() {
        return firstPosition;
    }

    public long endPosition() {
        return endPosition;
    }

    public int batches() {
        return positions.length;
    }

    /** The size of all batches. */
    public int bytes() {
        return bytes;
    }

    /** The position of the first message that the batch had when it was published. */
    public long position(int batch) {
        return positions[batch];
    }

    public ByteBuf buffer(int batch) {
        return owned.get(bufferNumbers[batch]);
    }

    /** How many buffers the batches lie in. */
    public int buffers() {
        return owned.size();
    }

    public int bufferNumber(int batch) {
        return bufferNumbers[batch];
    }

    public int index(int batch) {
        return indexes[batch];
    }

    public int length(int batch) {
        return lengths[batch];
    }

    public int crc(int batch) {
        return crcs[batch];
    }

    /** Reads the ends and middles of some batches, so that their cache misses overlap. The result only keeps that alive. */
    public int touch(int firstBatch, int count) {
        int sum = 0;
        for (int batch = firstBatch; batch < Math.min(firstBatch + count, batches()); batch++) {
            ByteBuf buffer = buffer(batch);
            int index = indexes[batch];
            sum += buffer.getByte(index)
                    + buffer.getByte(index + lengths[batch] / 2)
                    + buffer.getByte(index + lengths[batch] - 1);
        }
        return sum;
    }

    /** Frees the buffers, and lets the source read as much again. Any thread may call it, once. */
    public void release() {
        owned.forEach(ByteBuf::release);
        onRelease.run();
    }
}
