package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.publish.OpenPublisher.Outcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Turns provisional positions into real ones.
 *
 * <p>A batch is released before its slice has a grant, so its outcome is first kept as an offset into all that this
 * generation has released. Going back to the tables at each grant would cost a second cache miss for every batch.
 * Instead the grants are listed here, and the checkpoint cycle resolves the tables and then forgets them.
 */
final class Grants {
    /** In place of a position: the batch was skipped. Provisional positions lie below this. */
    static final long LOST = -1;

    private final LongArrayList offsets = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();
    private long endOffset;

    static long provisional(long offset) {
        return LOST - 1 - offset;
    }

    /** The position so many messages after a real or a provisional one. */
    static long plus(long position, int messages) {
        return position < LOST ? position - messages : position + messages;
    }

    /** How many messages have been granted. */
    long endOffset() {
        return endOffset;
    }

    /** The position after the last of them, or 0. */
    long endPosition() {
        return offsets.isEmpty() ? 0 : resolve(provisional(endOffset - 1)) + 1;
    }

    void add(long firstPosition, int messages) {
        if (messages > 0) {
            offsets.add(endOffset);
            positions.add(firstPosition);
            endOffset += messages;
        }
    }

    /** Returns the real position for a provisional one that has been granted, and anything else unchanged. */
    long resolve(long position) {
        long offset = LOST - 1 - position;
        if (position >= LOST || offset >= endOffset) {
            return position;
        }
        int index = indexOf(offset);
        if (index < 0) {
            throw new IllegalStateException("the grant of offset " + offset + " was forgotten too early");
        }
        return positions.getLong(index) + offset - offsets.getLong(index);
    }

    List<Outcome> resolve(List<Outcome> outcomes) {
        return outcomes.stream()
                .map(each -> new Outcome(each.orderedBefore(), each.messages(), resolve(each.position())))
                .toList();
    }

    void forgetBefore(long offset) {
        int count = Math.max(0, indexOf(offset));
        offsets.removeElements(0, count);
        positions.removeElements(0, count);
    }

    /** Writes the grants that cover an offset and all after it. */
    void save(ByteBuf out, long fromOffset) {
        int first = Math.max(0, indexOf(fromOffset));
        out.writeLong(endOffset).writeInt(offsets.size() - first);
        for (int i = first; i < offsets.size(); i++) {
            out.writeLong(offsets.getLong(i)).writeLong(positions.getLong(i));
        }
    }

    static Grants load(ByteBuf in) {
        Grants grants = new Grants();
        grants.endOffset = in.readLong();
        for (int left = in.readInt(); left > 0; left--) {
            grants.offsets.add(in.readLong());
            grants.positions.add(in.readLong());
        }
        return grants;
    }

    private int indexOf(long offset) {
        int last = offsets.size() - 1;
        if (last < 0 || offsets.getLong(last) <= offset) {
            return last;
        }
        int found = Arrays.binarySearch(offsets.elements(), 0, last, offset);
        return found >= 0 ? found : -found - 2;
    }
}
