package io.weft.testing.sim;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;

/** One process's buffers. They are on the heap, so that those of a killed process are simply garbage. */
public final class SimAllocator extends AbstractByteBufAllocator {
    private long liveBytes;
    private long peakBytes;

    /** The most that was ever allocated and not released. Frames that have arrived are not among it. */
    public long peakBytes() {
        return peakBytes;
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
            @Override
            protected byte[] allocateArray(int bytes) {
                count(bytes);
                return new byte[bytes];
            }

            @Override
            protected void freeArray(byte[] array) {
                count(-array.length);
            }
        };
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        return newHeapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return false;
    }

    private void count(long change) {
        liveBytes += change;
        peakBytes = Math.max(peakBytes, liveBytes);
    }
}
