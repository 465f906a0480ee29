package io.weft.protocol.net.netty;

import io.weft.protocol.memory.MemoryShare;

/** What one client holds of a share, in a frame that it has not finished sending or in frames that it has not read. */
final class FrameBudget {
    /** This much counts as part of the connection, so that requests still get through when the share is spent. */
    static final int FREE_BYTES = 4 << 10;

    private final MemoryShare share;
    private long chargedBytes;

    FrameBudget(MemoryShare share) {
        this.share = share;
    }

    MemoryShare share() {
        return share;
    }

    /** Records what it holds now, and returns false if that has grown and does not fit. */
    boolean hold(long bytes) {
        long growth = Math.max(0, bytes - FREE_BYTES) - chargedBytes;
        chargedBytes += growth;
        if (growth < 0) {
            share.giveBack(-growth);
        }
        return growth <= 0 || share.take(growth) || fits();
    }

    boolean fits() {
        return chargedBytes == 0 || share.usedBytes() <= Math.max(chargedBytes, share.limitBytes());
    }
}
