package io.weft.client.read;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.List;

/** Checks {@code CHUNK} frames and turns them into chunks, for one loop. */
final class ChunkDecoder {
    private final Records checksums = new Records();
    private final BatchReader batch = new BatchReader();

    /** Throws {@link MalformedException} if the frame is damaged. */
    ReadChunk decode(Chunks.Header header, ByteBuf items) {
        return decode(header, items, false);
    }

    /**
     * The same, with no copy if it can do without.
     *
     * @param alone whether the loop receives for this reader alone, so that a slice holds on to nobody else's bytes
     */
    ReadChunk decode(Chunks.Header header, ByteBuf items, boolean alone) {
        ByteBuf buffer = alone ? items.retainedSlice() : ReadChunk.keep(items);
        ReadChunk chunk = new ReadChunk(header.first(), header.end(), header.items(), List.of(buffer));
        try {
            fill(chunk, buffer);
        } catch (MalformedException e) {
            chunk.release();
            throw e;
        }
        return chunk;
    }

    private void fill(ReadChunk chunk, ByteBuf buffer) {
        ByteBuffer view = Records.view(buffer);
        int item = 0;
        for (int i = 0; i < chunk.batches(); i++) {
            int index = item + Chunks.ITEM_HEADER_BYTES;
            require(index <= buffer.writerIndex(), "truncated chunk");
            int length = Chunks.batchBytes(buffer, item);
            require(length >= Batches.HEADER_BYTES && length <= buffer.writerIndex() - index, "truncated chunk");
            int crc = Chunks.batchCrc(buffer, item);
            require(checksums.crc(view, index, length) == crc, "damaged batch in a chunk");
            if (Batches.isSelection(buffer, index)) {
                require(
                        batch.wrap(buffer, index, length).areIntact(),
                        "a message in a chunk lacks its publisher's checksum");
            }
            chunk.set(i, Chunks.position(buffer, item), 0, index, length, crc);
            item = index + length;
        }
        require(item == buffer.writerIndex(), "bytes after the end of a chunk");
    }
}
