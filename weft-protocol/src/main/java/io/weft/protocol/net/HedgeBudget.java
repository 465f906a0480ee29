package io.weft.protocol.net;

/**
 * How many bytes a loop may send a second time because a peer is late. Sending earns them, so however slow the cluster
 * gets, hedges add only a small part to its load.
 */
public final class HedgeBudget {
    /** A hedge is earned by this many first sends of its size. */
    private static final int SENDS_FOR_A_HEDGE = 32;
    /** What was earned fades over this time, so the most that is saved up is a quarter of a second's traffic. */
    private static final double MEMORY_NS = 8e9;
    /** What a loop that sends nothing saves up. */
    private static final double LEAST_BYTES = 256 << 10;

    private double savedBytes = LEAST_BYTES;
    private long sentBytes;
    private long updatedNs;

    public HedgeBudget(long nowNs) {
        this.updatedNs = nowNs;
    }

    public void onFirstSend(int bytes, long nowNs) {
        sentBytes += bytes;
        if (nowNs - updatedNs > MEMORY_NS / 64) {
            update(nowNs);
        }
    }

    /** Pays for a hedge unless nothing is left. A large batch may overdraw. */
    public boolean trySpend(int bytes, long nowNs) {
        update(nowNs);
        if (savedBytes <= 0) {
            return false;
        }
        savedBytes -= bytes;
        return true;
    }

    /** Pays for a hedge only if all of it has been saved up. */
    public boolean trySpendAll(int bytes, long nowNs) {
        update(nowNs);
        return savedBytes >= bytes && trySpend(bytes, nowNs);
    }

    /** Whether sending has earned so much, beyond what any loop has. */
    public boolean covers(int bytes) {
        return savedBytes - LEAST_BYTES >= bytes;
    }

    /** Takes more for a hedge that has been sent, however little is left. */
    public void fine(long bytes) {
        savedBytes -= bytes;
    }

    private void update(long nowNs) {
        savedBytes = LEAST_BYTES + (savedBytes - LEAST_BYTES) * StrictMath.exp((updatedNs - nowNs) / MEMORY_NS);
        savedBytes += (double) sentBytes / SENDS_FOR_A_HEDGE;
        sentBytes = 0;
        updatedNs = nowNs;
    }
}
