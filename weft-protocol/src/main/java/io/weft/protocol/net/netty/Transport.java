package io.weft.protocol.net.netty;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.util.internal.PlatformDependent;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.wire.Failure;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The real threads and sockets of one client or one node. Any thread may use it. Its threads are daemons. */
public final class Transport implements AutoCloseable {
    /** Each of the pool's arenas keeps a few chunks of 4 MiB that are mostly empty, so little memory gets few arenas. */
    private static final long BYTES_AN_ARENA = 128 << 20;

    /** Pooled and direct, whatever the application has made Netty's default. */
    public static final PooledByteBufAllocator ALLOCATOR = new PooledByteBufAllocator(
            true,
            arenas(
                    PooledByteBufAllocator.defaultNumHeapArena(),
                    Runtime.getRuntime().maxMemory()),
            arenas(PooledByteBufAllocator.defaultNumDirectArena(), PlatformDependent.maxDirectMemory()),
            PooledByteBufAllocator.defaultPageSize(),
            PooledByteBufAllocator.defaultMaxOrder(),
            PooledByteBufAllocator.defaultSmallCacheSize(),
            PooledByteBufAllocator.defaultNormalCacheSize(),
            PooledByteBufAllocator.defaultUseCacheForAllThreads());

    private static final long WARNING_PAUSE_NS = 10_000_000_000L;

    private final DialBackoff backoff = new DialBackoff();
    private final Credentials credentials;
    private final Consumer<Throwable> onEscape;
    private final HistoryGate historyGate = new HistoryGate();
    private final List<NettyLoop> loops = new CopyOnWriteArrayList<>();
    private final Resolver resolver = new Resolver(InetAddress::getAllByName);
    private volatile Credentials partnerCredentials = Credentials.NONE;
    private volatile @Nullable Listener listener;
    private volatile Consumer<Channel> onSecured = channel -> {};
    private volatile boolean hasMetCluster;
    private volatile long nextWarningNs = System.nanoTime();

    /** {@code onEscape} gets whatever a task or a receiver throws, on that loop. If it returns, the loop carries on. */
    public Transport(Credentials credentials, Consumer<Throwable> onEscape) {
        this.credentials = credentials;
        this.onEscape = onEscape;
    }

    /** Shows each socket that is dialed from now on to a watcher, on its loop, when its TLS handshake has ended. */
    public void onSecured(Consumer<Channel> watcher) {
        onSecured = watcher;
    }

    void secured(Channel channel) {
        onSecured.accept(channel);
    }

    private static int arenas(int usual, long memoryBytes) {
        return (int) Math.min(usual, Math.max(1, memoryBytes / BYTES_AN_ARENA));
    }

    /** Starts a thread. */
    public NettyLoop newLoop(String name) {
        NettyLoop loop = new NettyLoop(this, name);
        loops.add(loop);
        loop.start();
        return loop;
    }

    /** Runs the tasks that were already given, closes all connections and ends the threads. */
    @Override
    public void close() {
        loops.forEach(NettyLoop::stop);
        loops.forEach(NettyLoop::awaitStop);
    }

    public HistoryGate historyGate() {
        return historyGate;
    }

    Credentials credentials() {
        return credentials;
    }

    /** Sets what a node shows to the other cluster of its pair. */
    public void setPartnerCredentials(Credentials shown) {
        partnerCredentials = shown;
    }

    Credentials partnerCredentials() {
        return partnerCredentials;
    }

    Resolver resolver() {
        return resolver;
    }

    void escaped(Throwable thrown) {
        onEscape.accept(thrown);
    }

    void welcomed(Endpoint at) {
        hasMetCluster = true;
        backoff.onOutcome(at, null, System.nanoTime());
    }

    /** Nodes always dial, since they judge each other by the answers. */
    @Nullable
    Failure standingRefusal(Endpoint at) {
        return credentials.clusterId().isEmpty() ? backoff.standing(at, System.nanoTime()) : null;
    }

    /**
     * Returns what a refused connection means to its caller. An address may have gone to another cluster, or the greeting been damaged.
     * So a node only tries again, and its operator must be told. So does a client that has met its cluster, unless the peer has shown
     * that it belongs to it.
     */
    Failure turnedAway(Endpoint at, Failure why, boolean peerIsVerified) {
        backoff.onOutcome(at, why, System.nanoTime());
        if (why.isPassing()) {
            return why;
        }
        if (!credentials.clusterId().isEmpty() && System.nanoTime() - nextWarningNs >= 0) {
            nextWarningNs = System.nanoTime() + WARNING_PAUSE_NS;
            LoggerFactory.getLogger(Transport.class).warn("This node was turned away: {}", why.message());
        }
        boolean passes = listener != null || (hasMetCluster && !peerIsVerified);
        return passes ? new Failure(Failure.Code.UNREACHABLE, why.message()) : why;
    }

    void setListener(Listener listener) {
        this.listener = listener;
    }

    /** This process's own listener, if it has that address. */
    @Nullable
    Listener listenerAt(String address) {
        Listener own = listener;
        return own != null && own.advertised().equals(address) ? own : null;
    }
}
