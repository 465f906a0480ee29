package io.weft.protocol.batch;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.util.internal.PlatformDependent;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * The buffer of a small batch, on the heap. One thread fills it and another frees it, for which Netty's pools take a lock and
 * make several objects. Here only the array is used again, and a process keeps at most 13 MiB of those.
 */
final class SmallBuffer extends UnpooledHeapByteBuf {
    static final int MOST_BYTES = 2560;

    /** Up to this size, a new array is cheaper than one that another thread has had. */
    private static final int UNPOOLED_BYTES = 512;

    private static final int STEP_BYTES = 256;
    private static final int KEPT_OF_A_SIZE = 1024;
    private static final List<Queue<byte[]>> FREE = Stream.generate(
                    () -> PlatformDependent.<byte[]>newFixedMpmcQueue(KEPT_OF_A_SIZE))
            .limit((MOST_BYTES - UNPOOLED_BYTES) / STEP_BYTES)
            .toList();

    SmallBuffer(ByteBufAllocator allocator, int bytes) {
        super(allocator, bytes <= UNPOOLED_BYTES ? bytes : (bytes + STEP_BYTES - 1) & -STEP_BYTES, Integer.MAX_VALUE);
    }

    @Override
    protected byte[] allocateArray(int bytes) {
        byte[] used = isPooled(bytes) ? free(bytes).poll() : null;
        return used == null ? new byte[bytes] : used;
    }

    @Override
    protected void freeArray(byte[] array) {
        if (isPooled(array.length)) {
            free(array.length).offer(array);
        }
    }

    private static boolean isPooled(int bytes) {
        return bytes > UNPOOLED_BYTES && bytes <= MOST_BYTES && bytes % STEP_BYTES == 0;
    }

    private static Queue<byte[]> free(int bytes) {
        return FREE.get((bytes - UNPOOLED_BYTES) / STEP_BYTES - 1);
    }
}
