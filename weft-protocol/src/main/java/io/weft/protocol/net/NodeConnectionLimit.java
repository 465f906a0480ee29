package io.weft.protocol.net;

import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps other nodes from using up this one's file descriptors. Every node of a cluster may turn to one node for {@link Service#ROOT} and
 * {@link Service#PEER}, so those connections are refused while few descriptors are left, and their senders try again. Those of
 * the {@link #PING_LANE} always get in, since a node that refused them would be declared dead. Any thread may use it.
 *
 * <p>A refusal for the root also ends its oldest connection, if that has had a second. So the nodes take turns, and none is shut out.
 */
public final class NodeConnectionLimit {
    /** The lane of {@link Service#PEER} that only a node's few watchers and the root's leader use, to ping it. */
    public static final int PING_LANE = 1;

    private static final Logger LOG = LoggerFactory.getLogger(NodeConnectionLimit.class);
    private static final Failure REFUSAL = new Failure(
            Failure.Code.UNAVAILABLE, "this node is short of file descriptors: try again, or raise its `ulimit -n`");

    /** For files, voters, pings and sockets that have yet to say who they are. Clients are refused well before it is reached. */
    private static final int RESERVE = 128;

    /** The view goes on while requests to the root wait. */
    private static final int RESERVE_FOR_PEERS = 64;

    /** Each service has these places whatever is left, since a small cluster needs no more and cannot do without. */
    private static final int LEAST_PLACES = 64;

    private static final long TURN_NS = 1_000_000_000L;

    /** Each connection by what ends it, oldest first, with the time at which it came. */
    private final Map<Runnable, Long> root = new LinkedHashMap<>();

    private int rootSockets;
    private int peerSockets;
    private long descriptors = Long.MAX_VALUE;
    private @Nullable Long warnedNs;

    /** How many connections it counts now. */
    public synchronized int sockets() {
        return rootSockets + peerSockets;
    }

    /** Says how many file descriptors nothing but those connections uses. */
    public synchronized void setDescriptors(long count) {
        descriptors = count;
    }

    /** Counts a connection until {@link #onClosed}, or returns why there is no room for it. {@code end} must not block. */
    public synchronized @Nullable Failure admit(Service service, int lane, Runnable end, long nowNs) {
        if (service == Service.PEER) {
            if (lane != PING_LANE && peerSockets >= LEAST_PLACES && sockets() >= descriptors - RESERVE) {
                return refusal(nowNs);
            }
            peerSockets++;
        } else if (service == Service.ROOT) {
            if (rootSockets >= LEAST_PLACES && sockets() >= descriptors - RESERVE - RESERVE_FOR_PEERS) {
                endOldest(nowNs);
                return refusal(nowNs);
            }
            rootSockets++;
            root.put(end, nowNs);
        }
        return null;
    }

    /** Once for each connection that was admitted, with the same {@code end}. */
    public synchronized void onClosed(Service service, Runnable end) {
        root.remove(end);
        rootSockets -= service == Service.ROOT ? 1 : 0;
        peerSockets -= service == Service.PEER ? 1 : 0;
    }

    private void endOldest(long nowNs) {
        root.entrySet().stream()
                .findFirst()
                .filter(oldest -> nowNs - oldest.getValue() > TURN_NS)
                .map(Map.Entry::getKey)
                .ifPresent(end -> {
                    root.remove(end);
                    end.run();
                });
    }

    private Failure refusal(long nowNs) {
        if (warnedNs == null || nowNs - warnedNs > Times.WARNING_PAUSE_NS) {
            warnedNs = nowNs;
            LOG.warn("Other nodes must take turns, since few file descriptors are left. Raise `ulimit -n`");
        }
        return REFUSAL;
    }
}
