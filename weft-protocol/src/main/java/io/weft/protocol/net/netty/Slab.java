package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The buffer that all sockets of one loop read into, so that an idle connection holds none. While no frame in it is
 * retained, the same memory is used again and stays in the CPU's cache. Otherwise reads are packed one after another, so
 * that a small retained frame does not keep a whole slab to itself.
 */
final class Slab {
    static final int BYTES = 256 << 10;
    private static final int LEAST_ROOM_BYTES = 32 << 10;

    private @Nullable ByteBuf memory;

    /** How many of the loop's connections hold a frame that their receiver does not let begin. */
    int heldBack;

    /** An empty buffer of at most that capacity, which the caller releases. */
    ByteBuf room(int mostBytes) {
        if (memory != null && memory.refCnt() == 1) {
            memory.clear();
        } else if (memory == null || memory.writableBytes() < LEAST_ROOM_BYTES) {
            release();
            memory = Transport.ALLOCATOR.directBuffer(BYTES, BYTES);
        }
        return memory.retainedSlice(memory.writerIndex(), Math.min(mostBytes, memory.writableBytes()))
                .clear();
    }

    /** Says how much of the last {@link #room} was filled. */
    void filled(int bytes) {
        if (memory != null) {
            memory.writerIndex(memory.writerIndex() + bytes);
        }
    }

    void release() {
        if (memory != null) {
            memory.release();
            memory = null;
        }
    }
}
