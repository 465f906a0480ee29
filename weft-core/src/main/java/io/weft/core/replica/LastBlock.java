package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import java.util.List;

/** The bytes of a copy's file that its next append will write again, because they share a block with it. */
final class LastBlock {
    private final ByteBuf bytes = Unpooled.buffer(0, Disk.Appender.BLOCK_BYTES);

    /** They are good until the next append. There are none if the file ends with a whole block. */
    ByteBuf bytes() {
        return bytes.slice();
    }

    int length() {
        return bytes.readableBytes();
    }

    void onAppended(List<ByteBuf> pieces) {
        for (ByteBuf piece : pieces) {
            int kept = (int) (((long) length() + piece.readableBytes()) % Disk.Appender.BLOCK_BYTES);
            int taken = Math.min(kept, piece.readableBytes());
            bytes.writerIndex(kept - taken).writeBytes(piece, piece.writerIndex() - taken, taken);
        }
    }
}
