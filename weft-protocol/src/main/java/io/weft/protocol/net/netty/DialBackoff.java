package io.weft.protocol.net.netty;

import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Spares a node that turns a client away, as one does until it has joined. Each new try would cost both a handshake, and every part
 * of a client retries by itself. So the node's last refusal answers for it, for a pause that grows with the time for which it has
 * refused. Any thread may use it.
 */
final class DialBackoff {
    /** So a client comes back later by at most this part of the time that it has waited anyway. */
    private static final int PARTS = 4;

    private final Map<Target, Refusal> refusals = new ConcurrentHashMap<>();

    private record Target(String address, Service service) {
        Target(Endpoint endpoint) {
            this(endpoint.address(), endpoint.service());
        }
    }

    private record Refusal(Failure cause, long firstNs, long lastNs) {
        boolean standsAt(long nowNs) {
            return nowNs - lastNs < Math.min((lastNs - firstNs) / PARTS, Times.LONGEST_BACKOFF_NS);
        }

        Refusal followedBy(Refusal next) {
            return next.lastNs - lastNs < Times.IDLE_NS ? new Refusal(next.cause, firstNs, next.lastNs) : next;
        }
    }

    /** The answer that a new connection gets without being opened, or null. */
    @Nullable
    Failure standing(Endpoint endpoint, long nowNs) {
        Refusal refusal = refusals.get(new Target(endpoint));
        return refusal != null && refusal.standsAt(nowNs) ? refusal.cause : null;
    }

    /** @param cause why the connection has ended before its welcome, or null if that has come */
    void onOutcome(Endpoint endpoint, @Nullable Failure cause, long nowNs) {
        if (cause != null && cause.code() == Failure.Code.UNAVAILABLE) {
            refusals.merge(new Target(endpoint), new Refusal(cause, nowNs, nowNs), Refusal::followedBy);
        } else {
            refusals.remove(new Target(endpoint));
        }
    }
}
