package io.weft.core.epoch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * Steps through the slices of an {@link Epoch}. Each is laid out as the first and the end bucket that its shard owned,
 * the generation, the slice's number, its count of messages, and its body.
 */
public final class Granted extends SliceCursor {
    private static final int HEADER_BYTES = 28;

    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    private @Nullable SliceEntries entries;
    private int start;
    private int end;
    private int left;
    private long endPosition;

    /** Appends a proposal's slice to an epoch that has been begun. */
    public static void write(ByteBuf out, int firstBucket, int endBucket, Proposal slice) {
        out.writeInt(firstBucket).writeInt(endBucket);
        out.writeLong(slice.generation()).writeLong(slice.sliceNumber()).writeInt(slice.messages());
        slice.writeBody(out);
    }

    /** Appends a slice of no shard, which is one hole, to an epoch that has been begun. */
    public static void writeHole(ByteBuf out, int messages) {
        ByteBuf body = Slice.hole(messages);
        writeInline(out.writeZero(HEADER_BYTES - Integer.BYTES).writeInt(messages), body, 0, body.readableBytes());
    }

    /** Appends the current slice, with the body that it has now, to an epoch that has been begun. */
    public void write(ByteBuf out) {
        writeBody(out.writeBytes(bytes, start, HEADER_BYTES));
    }

    /** Moves to just before an epoch's first slice. */
    public void start(Epoch epoch) {
        start(epoch.buffer(), epoch.slicesIndex(), epoch.slices(), epoch.firstPosition());
    }

    void start(ByteBuf buffer, int index, int slices, long firstPosition) {
        bytes = buffer;
        end = index;
        left = slices;
        endPosition = firstPosition;
    }

    /** Moves to the next slice, and returns whether there is one. */
    public boolean next() {
        if (left == 0) {
            return false;
        }
        left--;
        start = end;
        end = readBody(bytes, start + HEADER_BYTES);
        endPosition += messages();
        return true;
    }

    /** The same for the slices in which a shard has ordered batches. A promotion's hole is of no shard. */
    public boolean nextWithBatches() {
        while (next()) {
            if (messages() > 0 && overlaps(0, Integer.MAX_VALUE)) {
                return true;
            }
        }
        return false;
    }

    /** The batches of the current slice, whose bytes must be at hand. Each call begins the same cursor anew. */
    public SliceEntries entries() {
        if (entries == null) {
            entries = new SliceEntries();
        }
        return entries.start(this);
    }

    /** Whether the slice's shard owned any of these buckets. */
    public boolean overlaps(int firstBucket, int endBucket) {
        return bytes.getInt(start) < endBucket && bytes.getInt(start + 4) > firstBucket;
    }

    public long generation() {
        return bytes.getLong(start + 8);
    }

    public long sliceNumber() {
        return bytes.getLong(start + 16);
    }

    public int messages() {
        return bytes.getInt(start + 24);
    }

    public long firstPosition() {
        return endPosition - messages();
    }

    public long endPosition() {
        return endPosition;
    }

    int endIndex() {
        return end;
    }
}
