package io.weft.client.read;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The checked batches of a range of positions, in order, left in the buffers in which they arrived. The first and the
 * last batch may reach beyond the range. One thread owns a chunk at a time, and the last owner releases it.
 */
public final class ReadChunk {
    private static final long UNSHARED = Long.MAX_VALUE;
    private static final int COPIED_BYTES = 32 << 10;

    private long firstPosition;
    private final long endPosition;
    private final List<ByteBuf> owned;
    private final long[] positions;
    private final int[] bufferNumbers;
    private final int[] indexes;
    private final int[] lengths;
    private final int[] crcs;
    private int batches;
    private int bytes;

    /** For a part of a {@link SharedChunk}, whose buffers it only borrows: that one's mark. */
    private long mark = UNSHARED;

    private boolean pulled;
    private Runnable onRelease = () -> {};
    private @Nullable Survivors survivors;

    ReadChunk(long firstPosition, long endPosition, int batches, List<ByteBuf> owned) {
        this.firstPosition = firstPosition;
        this.endPosition = endPosition;
        this.owned = owned;
        this.batches = batches;
        positions = new long[batches];
        bufferNumbers = new int[batches];
        indexes = new int[batches];
        lengths = new int[batches];
        crcs = new int[batches];
    }

    static ReadChunk empty(long firstPosition, long endPosition) {
        return new ReadChunk(firstPosition, endPosition, 0, List.of());
    }

    /** The mark of the first of some chunks that is a part of a shared one, or the largest long. */
    static long oldestMark(Iterable<ReadChunk> chunks) {
        for (ReadChunk chunk : chunks) {
            if (chunk.mark != UNSHARED) {
                return chunk.mark;
            }
        }
        return UNSHARED;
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

    /** Leaves out the batches that were never set. */
    void dropUnset() {
        int all = batches;
        batches = 0;
        bytes = 0;
        for (int batch = 0; batch < all; batch++) {
            if (lengths[batch] > 0) {
                copy(batches++, this, batch);
            }
        }
    }

    /** Moves the beginning of its range, if the range before it has covered some of it. */
    void beginAt(long position) {
        if (position < firstPosition) {
            throw new IllegalStateException("expected position " + position + " but got " + firstPosition);
        }
        firstPosition = position;
    }

    ReadChunk part(long partPosition, int[] chosen, int count, long partMark, Runnable whenReleased) {
        ReadChunk part = new ReadChunk(partPosition, endPosition, count, owned);
        for (int batch = 0; batch < count; batch++) {
            part.copy(batch, this, chosen[batch]);
        }
        part.mark = partMark;
        part.onRelease = whenReleased;
        return part;
    }

    /** Returns what would have run at its release, for the caller to run earlier. */
    Runnable takeReleaseTask() {
        Runnable task = onRelease;
        onRelease = () -> {};
        return task;
    }

    private void copy(int batch, ReadChunk from, int its) {
        set(batch, from.positions[its], from.bufferNumbers[its], from.indexes[its], from.lengths[its], from.crcs[its]);
    }

    /** Adds a task that runs, on any thread, when the chunk is released. */
    public void afterRelease(Runnable task) {
        Runnable earlier = onRelease;
        onRelease = () -> {
            earlier.run();
            task.run();
        };
    }

    void markPulled() {
        pulled = true;
    }

    /** Whether a feed server has sent it as one frame. */
    boolean isPulled() {
        return pulled;
    }

    void siftBy(Survivors inFiles) {
        survivors = inFiles;
    }

    /** Null unless the reader must leave out some of its messages. */
    public @Nullable Survivors survivors() {
        return survivors;
    }

    public long firstPosition() {
        return firstPosition;
    }

    public long endPosition() {
        return endPosition;
    }

    public int batches() {
        return batches;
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
        if (mark == UNSHARED) {
            owned.forEach(ByteBuf::release);
        }
        onRelease.run();
    }
}
