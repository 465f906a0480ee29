package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Principal;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Selections;
import java.io.IOException;

/**
 * Appends {@link Selections} for one reader to a frame. Once it has refused a record, it takes no later one.
 *
 * <p>An item is never larger than its record and a prefix, so whoever budgets by stored sizes is right.
 */
final class SelectionFrame {
    /** A frame ends once it is this long. */
    private static final int ENOUGH_BYTES = 4 << 20;

    /** Many threads select at once, and each expands a batch on the heap. A larger one is left to its reader. */
    private static final int MOST_EXPANDED_BYTES = 2 << 20;

    private final ByteBuf out;
    private final int firstItem;
    private final long segment;
    private final Filter filter;

    /** Where the next item goes. An empty item at the end only marks how far the frame reaches, and makes way. */
    private int nextItem;

    private boolean ended;

    SelectionFrame(ByteBuf out, long segment, Filter filter) {
        this.out = out;
        this.firstItem = out.writerIndex();
        this.nextItem = firstItem;
        this.segment = segment;
        this.filter = filter;
    }

    ByteBuf bytes() {
        return out;
    }

    /**
     * Adds the selector's batch, whose record lies at an index, and returns whether there is room for more. It refuses the
     * record if that would take over {@code roomBytes}.
     */
    boolean add(MessageSelector selector, ByteBuf records, int index, int offset, int roomBytes) throws IOException {
        if (ended) {
            return false;
        }
        int length = Records.claimedLength(records, index);
        int chosen = selector.choose(filter, Principal.TRUSTED);
        int itemBytes = itemBytes(selector, chosen, length);
        if (itemBytes > roomBytes) {
            ended = true;
            return false;
        }
        int item = nextItem;
        out.writerIndex(item)
                .ensureWritable(Selections.PREFIX_BYTES + itemBytes)
                .writeInt(offset);
        if (itemBytes == length) {
            out.writeBytes(records, index, length);
        } else {
            Records checksums = selector.checksums();
            int payload = out.writeZero(Records.HEADER_BYTES).writerIndex();
            if (chosen > 0
                    && selector.writeChosen(out)
                    && !checksums.isIntact(records, index, length, segment, offset)) {
                out.writerIndex(item);
                ended = true;
                return false;
            }
            int bytes = out.writerIndex() - payload;
            int crc = checksums.crc(out, payload, bytes);
            Records.setHeader(out, item + Selections.PREFIX_BYTES, segment, offset, bytes, crc);
        }
        nextItem = chosen == 0 && item > firstItem ? item : out.writerIndex();
        ended = nextItem >= ENOUGH_BYTES;
        return !ended;
    }

    /** A compressed record goes whole unless its selection is sure to be smaller. A reader passes over what it does not want. */
    private static int itemBytes(MessageSelector selector, int chosen, int length) {
        BatchReader batch = selector.batch();
        if (chosen == 0) {
            return Records.HEADER_BYTES;
        } else if (chosen == batch.messages()
                || (batch.compression() != Compression.NONE && batch.bodyBytes() > MOST_EXPANDED_BYTES)) {
            return length;
        }
        return Math.min(length, Records.HEADER_BYTES + selector.chosenBytes());
    }
}
