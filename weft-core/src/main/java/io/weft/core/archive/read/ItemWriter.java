package io.weft.core.archive.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.core.archive.file.MergedRows;
import io.weft.core.archive.file.Rows;
import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.archive.ArchiveMessages.Archived;
import io.weft.protocol.archive.ArchiveMessages.ReadArchive;
import io.weft.protocol.archive.ArchiveMessages.Wanted;
import io.weft.protocol.batch.Body;
import io.weft.protocol.batch.SelectionWriter;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.record.Records;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges blocks by position into the selections that readers know from feed servers, for one loop. */
final class ItemWriter {
    private static final int SLACK_BYTES = 64 << 10;

    private final ByteBufAllocator allocator;
    private final SelectionWriter selection = new SelectionWriter();
    private final Body body = new Body();
    private final Records checksums = new Records();

    ItemWriter(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** The blocks have all wanted messages up to {@code end}, in about so many bytes. The caller releases the answer's. */
    Archived write(ReadArchive request, MergedRows merged, long end, long blockBytes, List<Offset> passed) {
        Wanted wanted = request.wanted();
        // The slack spares a copy of the whole buffer for the last message.
        int capacity = (int) Math.min(request.maxBytes(), blockBytes + SLACK_BYTES);
        int enoughBytes = Math.max(capacity - SLACK_BYTES, (capacity + 1) / 2);
        ByteBuf out = allocator.directBuffer(capacity);
        LongArrayList offsets = new LongArrayList();

        int items = 0;
        boolean more = next(merged, wanted, end);
        for (; more && out.writerIndex() < enoughBytes; items++) {
            Rows first = merged.rows();
            int firstRow = merged.row();
            long batchPosition = batchPosition(merged);
            int item = out.writerIndex();
            selection.begin(out.writeZero(Chunks.ITEM_HEADER_BYTES));
            do {
                Rows rows = merged.rows();
                int row = merged.row();
                rows.copyBody(row, out);
                selection.endMessage(rows.routing(row), rows.checksum(row), rows.place(row));
                if (wanted.partition() != ArchiveMessages.ALL_PARTITIONS) {
                    offsets.add(rows.offset(row));
                }
                more = next(merged, wanted, end);
            } while (more
                    && out.writerIndex() < enoughBytes
                    && batchPosition(merged) == batchPosition
                    && merged.rows().topic().equals(first.topic()));
            selection.finish(first.topic(), first.publisher(firstRow), first.firstSequence(firstRow));
            int index = item + Chunks.ITEM_HEADER_BYTES;
            int length = out.writerIndex() - index;
            Chunks.setItemHeader(out, item, batchPosition, length, checksums.crc(out, index, length));
        }
        return new Archived(more ? merged.position() : end, items, out, offsets.toLongArray(), passed);
    }

    private static long batchPosition(MergedRows merged) {
        return merged.position() - merged.rows().place(merged.row());
    }

    private boolean hasKey(MergedRows merged, byte @Nullable [] key) {
        return key == null
                || Arrays.equals(key, merged.rows().body(merged.row(), body).key());
    }

    private boolean next(MergedRows merged, Wanted wanted, long end) {
        while (merged.next() && merged.position() < end) {
            if (hasKey(merged, wanted.key()) && wanted.filter().slots().has(merged.slot())) {
                return true;
            }
        }
        return false;
    }
}
