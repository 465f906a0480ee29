package io.weft.protocol.quota;

import org.jspecify.annotations.Nullable;

/**
 * A node's share of one user's quota in one direction: a token bucket that any thread may use. Anything may go while something is
 * left, so a batch may have any size, and leaves a debt.
 */
public final class Allowance {
    public static final double UNLIMITED = Double.POSITIVE_INFINITY;

    private volatile double bytesPerS = UNLIMITED;
    private double depthBytes;
    private double spareBytes;
    private long filledNs;
    private long movedBytes;
    private double paidBytes;
    private long emptyNs;
    private long queuedBytes;
    private @Nullable Runnable onEmpty;

    /**
     * What has happened over some time.
     *
     * @param paidBytes what has counted against the quota. A debt counts as it is paid off, so a large batch is no burst to the root
     * @param emptyNs for how long nothing was left
     */
    public record Usage(long movedBytes, long paidBytes, long emptyNs) {
        public boolean isNone() {
            return movedBytes == 0 && paidBytes == 0 && emptyNs == 0;
        }
    }

    public boolean isLimited() {
        return bytesPerS != UNLIMITED;
    }

    /** It can be saved up for {@code depthNs}. The rate must be above zero. */
    public synchronized void setRate(double newBytesPerS, long depthNs, long nowNs) {
        fill(nowNs);
        depthBytes = Math.max(1, newBytesPerS * depthNs / 1e9);
        spareBytes = isLimited() ? Math.min(spareBytes, depthBytes) : 1;
        bytesPerS = newBytesPerS;
        filledNs = nowNs;
    }

    /** It is not above zero while the user must wait. */
    public long spareBytes(long nowNs) {
        if (!isLimited()) {
            return Long.MAX_VALUE;
        }
        synchronized (this) {
            fill(nowNs);
            return (long) Math.ceil(spareBytes);
        }
    }

    /** The most that can be saved up. */
    public synchronized long depthBytes() {
        return isLimited() ? (long) depthBytes : Long.MAX_VALUE;
    }

    /** When the debt will be paid, at the present rate. */
    public long waitNs(long nowNs) {
        return (long) (Math.max(0, 1 - spareBytes(nowNs)) * 1e9 / bytesPerS);
    }

    /** Counts bytes that wait in some loop's line to be spent, or with a negative number have left it. */
    public synchronized void addQueued(long bytes) {
        queuedBytes = Math.max(0, queuedBytes + bytes);
    }

    /** When those will be paid too. */
    public synchronized long backlogNs(long nowNs) {
        return waitNs(nowNs) + (long) (queuedBytes * 1e9 / bytesPerS);
    }

    /** Counts bytes that have been published or read. */
    public synchronized void spend(long bytes, long nowNs) {
        movedBytes += bytes;
        reserve(bytes, nowNs);
    }

    /** Sets aside bytes that are expected, or with a negative number gives them back. */
    public synchronized void reserve(long bytes, long nowNs) {
        if (isLimited()) {
            fill(nowNs);
            paidBytes += Math.max(0, spareBytes) - Math.max(0, spareBytes - bytes);
            spareBytes -= bytes;
            if (spareBytes <= 0 && onEmpty != null) {
                onEmpty.run();
                onEmpty = null;
            }
        }
    }

    /** Has a short task run once, on whichever thread next leaves nothing. It replaces any earlier one. */
    public synchronized void whenEmpty(Runnable task) {
        onEmpty = task;
    }

    /** Since the last call. */
    public synchronized Usage takeUsage(long nowNs) {
        fill(nowNs);
        Usage usage = new Usage(movedBytes, Math.round(paidBytes), emptyNs);
        movedBytes = 0;
        paidBytes = 0;
        emptyNs = 0;
        return usage;
    }

    /** What was given back may lie above the depth, since it is usually spent in the same moment. */
    private void fill(long nowNs) {
        if (isLimited() && nowNs > filledNs) {
            double earnedBytes = bytesPerS * (nowNs - filledNs) / 1e9;
            double repaidBytes = Math.min(earnedBytes, Math.max(0, -spareBytes));
            paidBytes += repaidBytes;
            emptyNs += (long) (repaidBytes * 1e9 / bytesPerS);
            spareBytes = Math.max(spareBytes, Math.min(depthBytes, spareBytes + earnedBytes));
            filledNs = nowNs;
        }
    }
}
