package io.weft.node;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.weft.core.host.Disk;
import java.util.List;

/** Memory for direct I/O, which must start at a multiple of the block size. */
final class BlockBuffers {
    private static final int PAGE_BYTES = 8192;
    private static final int HUGE_PAGE_BYTES = 2 << 20;

    /** Chunks of 8 MiB lie mostly on huge pages, from which a disk takes a write as one piece. */
    private static final int CHUNK_ORDER = 10;

    private static final ByteBufAllocator POOL =
            new PooledByteBufAllocator(true, 0, 1, PAGE_BYTES, CHUNK_ORDER, 0, 0, false, Disk.BLOCK_BYTES);

    private BlockBuffers() {}

    /** A buffer that is as large as a chunk lies on huge pages alone. */
    static ByteBuf allocate(int bytes) {
        int capacity = bytes + Disk.restOfBlock(bytes);
        if (capacity < PAGE_BYTES << CHUNK_ORDER) {
            return POOL.directBuffer(capacity, capacity);
        }
        ByteBuf around = POOL.directBuffer(capacity + HUGE_PAGE_BYTES);
        int skipped = -around.nioBuffer(0, 1).alignmentOffset(0, HUGE_PAGE_BYTES) & (HUGE_PAGE_BYTES - 1);
        return around.slice(skipped, capacity).clear();
    }

    /** The pieces as whole, aligned blocks, which the caller releases. */
    static ByteBuf gather(List<ByteBuf> pieces) {
        if (pieces.size() == 1 && isAligned(pieces.get(0))) {
            return pieces.get(0).retain();
        }
        int bytes = 0;
        for (int i = 0; i < pieces.size(); i++) {
            bytes += pieces.get(i).readableBytes();
        }
        ByteBuf blocks = allocate(bytes);
        for (int i = 0; i < pieces.size(); i++) {
            ByteBuf piece = pieces.get(i);
            blocks.writeBytes(piece, piece.readerIndex(), piece.readableBytes());
        }
        return blocks.writeZero(blocks.writableBytes());
    }

    private static boolean isAligned(ByteBuf piece) {
        return piece.isDirect()
                && piece.nioBufferCount() == 1
                && Disk.restOfBlock(piece.readableBytes()) == 0
                && piece.nioBuffer().alignmentOffset(0, Disk.BLOCK_BYTES) == 0;
    }
}
