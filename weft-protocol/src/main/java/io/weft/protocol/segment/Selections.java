package io.weft.protocol.segment;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.MalformedException;
import java.nio.ByteBuffer;

/**
 * The layout of what a replica sends to a filtered reader: items of one segment, by rising offset. An item is a record's
 * offset (4 bytes) and a {@link Records record} whose checksum is for that place. Its payload is the batch itself, a
 * selection from it, or nothing if no message is wanted. A record between the first item and the last that was asked for, and has no item of its own, holds nothing that is wanted.
 *
 * <p>An instance checks items, for one thread.
 */
public final class Selections {
    public static final int PREFIX_BYTES = Integer.BYTES;

    private final Records records = new Records();
    private final BatchReader batch = new BatchReader();

    public static int offset(ByteBuf items, int item) {
        return items.getInt(item);
    }

    public static int next(ByteBuf items, int item) {
        return item + PREFIX_BYTES + Records.claimedLength(items, item + PREFIX_BYTES);
    }

    /** The offset of the last item, or -1 unless the readable bytes are intact items of which the first has this offset. */
    public int check(ByteBuf items, long segment, int firstOffset) {
        ByteBuffer view = Records.view(items);
        int last = -1;
        for (int item = items.readerIndex(); item < items.writerIndex(); item = next(items, item)) {
            int record = item + PREFIX_BYTES;
            if (items.writerIndex() - record < Records.HEADER_BYTES) {
                return -1;
            }
            int offset = offset(items, item);
            int length = Records.claimedLength(items, record);
            if ((last < 0 ? offset != firstOffset : offset <= last)
                    || !records.isIntact(items, view, record, length, segment, offset)
                    || !hasItsChecksums(items, record + Records.HEADER_BYTES, length - Records.HEADER_BYTES)) {
                return -1;
            }
            last = offset;
        }
        return last;
    }

    /** A whole batch has its publisher's CRC. A selection has the server's, so its messages are checked one by one. */
    private boolean hasItsChecksums(ByteBuf items, int index, int length) {
        try {
            return length == 0
                    || (length >= Batches.HEADER_BYTES
                            && (!Batches.isSelection(items, index)
                                    || batch.wrap(items, index, length).areIntact()));
        } catch (MalformedException e) {
            return false;
        }
    }
}
