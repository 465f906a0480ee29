package io.weft.protocol.net.netty;

import io.netty.channel.Channel;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.NodeConnectionLimit;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reserve;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many connections of clients a node takes, on all its ports: no more than its setting, its memory and its file
 * descriptors allow. No user takes the {@link Reserve}, and the very last places are for admins, so that they can revoke
 * users. Any thread may use it.
 */
public final class ConnectionLimit {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimit.class);
    private static final int PLAIN_BYTES = 8 << 10;
    private static final int TLS_BYTES = 48 << 10;
    private static final int MOST_FOR_ADMINS = 32;

    /** So a crowd that connects leaves half of the processors to those that have. */
    private static final int HANDSHAKE_THREADS =
            Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

    private final NodeConnectionLimit nodes = new NodeConnectionLimit();
    private final HandshakeQueue nodeHandshakes = new HandshakeQueue("tls-nodes", HANDSHAKE_THREADS, false);
    private final HandshakeQueue clientHandshakes = new HandshakeQueue("tls-clients", HANDSHAKE_THREADS, true);
    private final int maxClients;
    private final MemoryShare memory;
    private final int bytesEach;
    private final AtomicInteger clients = new AtomicInteger();
    private final AtomicInteger greeting = new AtomicInteger();
    private final Map<Long, Integer> byUser = new HashMap<>();
    private volatile long descriptors = Integer.MAX_VALUE;
    private volatile long nextWarningNs = System.nanoTime();

    public ConnectionLimit(int maxClients, MemoryShare memory, boolean tls) {
        this.maxClients = maxClients;
        this.memory = memory;
        this.bytesEach = tls ? TLS_BYTES : PLAIN_BYTES;
    }

    /** The limit on other nodes, which share the descriptors. */
    public NodeConnectionLimit nodes() {
        return nodes;
    }

    public int clients() {
        return clients.get();
    }

    /** The sockets of clients, and those that have yet to say who they are. */
    public int sockets() {
        return clients.get() + greeting.get();
    }

    /** The most clients that it takes now. */
    public long limit() {
        return Math.min(Math.min(maxClients, descriptors), memory.limitBytes() / bytesEach);
    }

    /** Says how many file descriptors the node can spare for clients. Those that it has already are not closed. */
    public void setDescriptors(long count) {
        descriptors = Math.max(0, count);
    }

    /** Counts a client's connection until it closes, or returns why there is no room for it. */
    public synchronized @Nullable Failure admit(Channel channel, Principal user) {
        long limit = limit();
        long forAdmins = user.mayAll(Principal.Right.ADMIN) ? 0 : Math.min(MOST_FOR_ADMINS, limit / 16);
        long free = limit - forAdmins - clients.get();
        if (free <= 0) {
            return refusal(clients.get() + forAdmins);
        }
        if (!user.mayAll(Principal.Right.ADMIN) && !Reserve.allows(byUser.getOrDefault(user.id(), 0), free, limit)) {
            return new Failure(
                    Failure.Code.UNAVAILABLE,
                    "this node's last connections are for users who have few. Close some, or use another");
        }
        clientHandshakes.onAdmitted();
        clients.incrementAndGet();
        byUser.merge(user.id(), 1, Integer::sum);
        memory.take(bytesEach);
        channel.closeFuture().addListener(closed -> release(user));
        return null;
    }

    private synchronized void release(Principal user) {
        clients.decrementAndGet();
        byUser.computeIfPresent(user.id(), (id, open) -> open == 1 ? null : open - 1);
        memory.giveBack(bytesEach);
    }

    HandshakeQueue handshakesOf(boolean isNode) {
        return isNode ? nodeHandshakes : clientHandshakes;
    }

    void addGreeting(int change) {
        greeting.addAndGet(change);
    }

    private Failure refusal(long open) {
        String why;
        if (open >= maxClients) {
            why = "this node has reached connections.max. Use another, or raise it";
        } else if (descriptors < memory.limitBytes() / bytesEach) {
            why = "this node has no file descriptors for more than " + open
                    + " connections. Use another, or raise its `ulimit -n`";
        } else {
            return memory.refusal(Failure.Code.UNAVAILABLE, "use another");
        }
        if (System.nanoTime() - nextWarningNs >= 0) {
            nextWarningNs = System.nanoTime() + Times.WARNING_PAUSE_NS;
            LOG.warn("Turning clients away: {}", why);
        }
        return new Failure(Failure.Code.UNAVAILABLE, why);
    }
}
