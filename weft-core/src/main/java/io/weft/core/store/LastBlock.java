package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;

/** The last bytes of a growing segment, from the start of the block that they have in its file. */
final class LastBlock {
    private final ByteBuf bytes = Unpooled.buffer(0, Disk.BLOCK_BYTES);

    /** They are good until the next append. There are none if the file would end with a whole block. */
    ByteBuf bytes() {
        return bytes;
    }

    /** Notes that the last {@code length} bytes of a buffer have brought the segment to an end. */
    void onAppended(ByteBuf from, int length, int end) {
        int kept = end - SegmentFiles.blockStart(end);
        int taken = Math.min(kept, length);
        bytes.writerIndex(kept - taken).writeBytes(from, from.writerIndex() - taken, taken);
    }
}
