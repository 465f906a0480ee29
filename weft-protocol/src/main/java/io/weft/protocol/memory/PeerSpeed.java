package io.weft.protocol.memory;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** How long one connection's last frame in one direction held its room. That decides the next one's lane in the {@link FrameQueue}. */
public final class PeerSpeed {
    private static final long QUICK_NS = 8 * Pace.TICK_NS;

    /** Up to this size, a first frame is taken to be quick. */
    private static final int SMALL_BYTES = 512 << 10;

    final Executor loop;
    final LongSupplier clockNs;
    private double nsPerByte = Double.NaN;
    private long lastEndNs;

    /** Both are those of the connection's loop. */
    public PeerSpeed(Executor loop, LongSupplier clockNs) {
        this.loop = loop;
        this.clockNs = clockNs;
        this.lastEndNs = clockNs.getAsLong();
    }

    FrameQueue.Lane laneFor(int bytes) {
        if (Double.isNaN(nsPerByte)) {
            return bytes <= SMALL_BYTES ? FrameQueue.Lane.QUICK : FrameQueue.Lane.NEWCOMERS;
        }
        return bytes * nsPerByte <= QUICK_NS ? FrameQueue.Lane.QUICK : FrameQueue.Lane.IN_ORDER;
    }

    /** A frame is not charged for the time that it lay behind its connection's last. A small one's time is mostly round trips. */
    void onThrough(int bytes, long grantedNs) {
        long nowNs = clockNs.getAsLong();
        long heldNs = Math.min(nowNs - grantedNs, nowNs - lastEndNs);
        lastEndNs = nowNs;
        if (bytes > SMALL_BYTES || heldNs > QUICK_NS || laneFor(bytes) != FrameQueue.Lane.QUICK) {
            nsPerByte = (double) heldNs / bytes;
        }
    }
}
