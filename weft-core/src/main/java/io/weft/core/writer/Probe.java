package io.weft.core.writer;

import io.weft.core.segment.StoreMessages;
import io.weft.protocol.net.DelayEstimator;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica one question at a time, on a connection of its own, so that it is answered however full the link or slow
 * the disk is. That tells a frozen replica from a queue sooner than the appends can.
 */
final class Probe {
    static final long TIMEOUT_NS = 20 * PeerHealth.TOLERANCE_NS;

    private final Loop loop;
    private final Endpoint endpoint;
    private @Nullable Session session;
    private boolean asking;
    private long askedNs = Long.MIN_VALUE;

    Probe(Loop loop, Endpoint endpoint) {
        this.loop = loop;
        this.endpoint = endpoint;
    }

    /**
     * Asks unless a question is open, and returns for how long that has been. An answer after a false alarm delays the next.
     *
     * @param isOverdue whether the replica has taken longer than is usual. If not, it is asked only now and then, to time the way
     */
    long ask(DelayEstimator answers, boolean isOverdue) {
        if (!asking) {
            if (!isOverdue && askedNs > loop.nowNs() - Times.POLL_NS) {
                return 0;
            }
            asking = true;
            askedNs = loop.nowNs();
            Session on = session != null && session.isOpen() ? session : Session.connect(loop, endpoint, new Routes());
            session = on;
            on.call(
                    new StoreMessages.AskRoom(),
                    TIMEOUT_NS,
                    done -> {
                        long nowNs = loop.nowNs();
                        if (nowNs - askedNs > DelayEstimator.silentNs(answers.lateNs(nowNs))) {
                            answers.onUnavoidable((nowNs - askedNs) / 2, nowNs);
                        }
                        answers.onUsual(nowNs - askedNs);
                        asking = false;
                    },
                    failure -> asking &= session != on);
        }
        return loop.nowNs() - askedNs;
    }

    void close() {
        if (session != null) {
            session.close();
            session = null;
        }
        asking = false;
    }
}
