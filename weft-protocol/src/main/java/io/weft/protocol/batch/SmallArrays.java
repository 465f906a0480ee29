package io.weft.protocol.batch;

import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.internal.PlatformDependent;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Free arrays of one size. Some threads only take them and others only give them back, so they pass from one to the other in
 * bundles, and threads meet once for a bundle. A thread keeps one at most. Arrays that find no room are left to the collector.
 */
final class SmallArrays {
    static final int IN_A_BUNDLE = 16;
    static final int MOST_BUNDLES = 128;

    private final int bytes;
    private final Queue<ArrayDeque<byte[]>> full = PlatformDependent.newFixedMpmcQueue(MOST_BUNDLES);
    private final FastThreadLocal<@Nullable ArrayDeque<byte[]>> own = new FastThreadLocal<>();

    SmallArrays(int bytes) {
        this.bytes = bytes;
    }

    byte[] take() {
        ArrayDeque<byte[]> bundle = own.get();
        if (bundle == null || bundle.isEmpty()) {
            bundle = full.poll();
            if (bundle == null) {
                return new byte[bytes];
            }
            own.set(bundle);
        }
        return bundle.removeLast();
    }

    void giveBack(byte[] array) {
        ArrayDeque<byte[]> bundle = own.get();
        if (bundle == null || bundle.size() == IN_A_BUNDLE) {
            if (bundle != null) {
                full.offer(bundle);
            }
            bundle = new ArrayDeque<>(IN_A_BUNDLE);
            own.set(bundle);
        }
        bundle.addLast(array);
    }
}
