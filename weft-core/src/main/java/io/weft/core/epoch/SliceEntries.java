package io.weft.core.epoch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.index.Entries;
import io.weft.protocol.index.OrderedBatch;
import io.weft.protocol.index.SlicePacking;
import io.weft.protocol.index.Tags;
import io.weft.protocol.index.Varints;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.MalformedException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Steps through the batches of a {@link Slice} of either version. */
public final class SliceEntries extends OrderedBatch {
    private final SlicePacking packing = new SlicePacking();
    private ByteBuf in = Unpooled.EMPTY_BUFFER;
    private @Nullable Predicate<OrderedBatch> isLost;
    private boolean packed;
    private int left;
    private int recordsIndex;
    private long endPosition;

    /** Moves to just before the first batch of a slice whose bytes are at hand. */
    public SliceEntries start(Granted slice) {
        in = slice.body().slice(slice.bodyIndex(), slice.bodyBytes());
        int version = in.readByte();
        packed = version == Slice.PACKED;
        MalformedException.require(packed || version == Slice.PLAIN, "unknown slice version");
        left = packed ? (int) Varints.read(in) : in.readInt();
        recordsIndex = (packed ? (int) Varints.read(in) : left * Entries.BYTES) + in.readerIndex();
        endPosition = slice.firstPosition();
        isLost = null;
        if (packed) {
            packing.reset();
        }
        return this;
    }

    /** A view of the shard's own records. */
    public ByteBuf records() {
        return in.slice(recordsIndex, in.writerIndex() - recordsIndex);
    }

    /** Shows some batches of the current slice as holes. */
    public void hide(Predicate<OrderedBatch> lost) {
        isLost = lost;
    }

    /** Moves to the next batch, and returns whether there is one. */
    public boolean next() {
        if (left == 0) {
            return false;
        }
        left--;
        if (packed) {
            packing.read(in, this);
        } else {
            readPlain(in.readerIndex());
        }
        if (isLost != null && isLost.test(this)) {
            makeHole();
        }
        endPosition += messages;
        return true;
    }

    /** How many batches are yet to come. */
    public int left() {
        return left;
    }

    public long firstPosition() {
        return endPosition - messages;
    }

    public long endPosition() {
        return endPosition;
    }

    private void readPlain(int at) {
        segment = Entries.segment(in, at);
        offset = Entries.offset(in, at);
        length = Entries.length(in, at);
        messages = Entries.messages(in, at);
        tag = Entries.tag(in, at);
        digest.clear();
        in.skipBytes(Entries.BYTES);
    }

    private void makeHole() {
        segment = Entries.HOLE;
        offset = 0;
        length = Records.HEADER_BYTES;
        tag = Tags.ANY;
        digest.clear();
    }
}
