package io.weft.protocol.segment;

import io.weft.protocol.net.Connection;
import io.weft.protocol.net.DelayEstimator;
import io.weft.protocol.net.PeerGroup;
import io.weft.protocol.net.PeerHealth;

/** How quick and how alive one replica has been for a {@link Fetcher}. Bytes of an unfinished answer, or word to wait, show life. */
final class SourceHealth {
    private static final long QUICK_NS = DelayEstimator.MARGIN_NS * 3 / 2;
    private static final long FADE_NS = 5 * PeerHealth.TOLERANCE_NS;
    private static final long MOST_INVESTED_NS = 10 * FADE_NS;

    private final PeerHealth health;
    private long latencyNs;
    private long answeredNs;
    private long aliveNs;
    private long receivedBytes;

    /** Whether it has shown life since its last whole answer. */
    private boolean begun;

    SourceHealth(PeerGroup replicas, long nowNs) {
        health = new PeerHealth(replicas);
        restart(nowNs);
    }

    /** It owes nothing from before now. */
    void restart(long nowNs) {
        answeredNs = nowNs;
        aliveNs = nowNs;
        begun = false;
    }

    void onArriving() {
        begun = true;
    }

    /** {@code unexplainedNs} is the part of the wait that the reader's own requests do not explain. */
    void onAnswer(long unexplainedNs, long nowNs) {
        latencyNs = Math.min(unexplainedNs, latencyNs + (unexplainedNs - latencyNs) / 4);
        restart(nowNs);
    }

    void observe(Connection connection, long nowNs) {
        if ((begun && connection.receivedBytes() != receivedBytes) || connection.isKeptWaiting()) {
            aliveNs = nowNs;
        }
        receivedBytes = connection.receivedBytes();
    }

    boolean isBusy(long nowNs) {
        return begun && quietNs(nowNs) < Connection.WAITING_NS;
    }

    long quietNs(long nowNs) {
        return nowNs - aliveNs;
    }

    /** TCP stands still after a loss, and leaving an answer that has begun wastes as much time as it has taken so far. */
    boolean isSilent(long nowNs, long patienceNs) {
        return quietNs(nowNs) > patienceNs + Math.min(MOST_INVESTED_NS, 2 * (aliveNs - answeredNs));
    }

    /** The memory of it fades, so that the source is tried again. */
    long slownessNs(long nowNs) {
        return Math.max(0, (latencyNs >> Math.min(63, (nowNs - answeredNs) / FADE_NS)) - QUICK_NS);
    }

    void shun(long nowNs) {
        health.avoid(nowNs);
    }

    boolean isShunned(long nowNs) {
        return health.isPaused(nowNs);
    }
}
