package io.weft.protocol.net.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's port. It has a loop of its own for accepting and greeting, so a flood of connections stalls no service.
 *
 * <p>A socket may be another node's until it has said HELLO, so it waits in a {@link PendingHandshakes} until then.
 */
public final class Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
    private static final int HTTP_READ_BYTES = 16 << 10;

    private final NettyLoop loop;
    private final Options options;
    private final Channel socket = Sockets.newServerSocket();
    private final Map<Service, IntFunction<Lane>> services = new ConcurrentHashMap<>();
    private final Map<NettyLoop, AcceptQueue> acceptQueues = new ConcurrentHashMap<>();
    private final PendingHandshakes handshakes;
    private final @Nullable Consumer<Channel> http;

    /**
     * @param advertised the address for which the transport's own loops skip the socket
     * @param tls the server side of TLS, or null for plain TCP
     * @param clients how many connections the services for clients take in all. More are told to go elsewhere
     */
    public record Options(
            InetSocketAddress bind,
            String advertised,
            @Nullable SslContext tls,
            Gate gate,
            ConnectionLimit clients,
            MemoryBudget memory) {}

    /** One loop of a service, and what it does with its sessions. */
    public record Lane(NettyLoop loop, Routes routes) {
        /** Returns the history that the connection has met. */
        History accept(Connection connection, History expected, Consumer<Receiver> setReceiver) {
            Session session = new Session(loop, routes, receiver -> connection);
            setReceiver.accept(session);
            return loop.transport().historyGate().admit(session, loop, expected);
        }
    }

    /** Binds a port that serves no HTTP. */
    public Listener(Transport transport, Options options) throws IOException {
        this(transport, options, listener -> null);
    }

    /**
     * Binds the port. Every service is refused as unavailable until it is {@linkplain #serve served}.
     *
     * @param httpTaker makes what gets each socket that starts with an HTTP request, after any TLS. That adds handlers, and closes it
     */
    public Listener(Transport transport, Options options, Function<Listener, @Nullable Consumer<Channel>> httpTaker)
            throws IOException {
        this.options = options;
        loop = transport.newLoop("accept");
        handshakes = new PendingHandshakes(loop, socket, options.clients());
        http = httpTaker.apply(this);
        Sockets.tuneFor(socket, options.bind());
        socket.pipeline().addLast(new Acceptor());
        loop.eventLoop().register(socket).syncUninterruptibly();
        ChannelFuture bound = socket.bind(options.bind()).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            socket.close();
            throw new IOException(bound.cause().getMessage(), bound.cause());
        }
        transport.setListener(this);
    }

    public void serve(Service service, List<Lane> lanes) {
        serve(service, lanes, asked -> asked % lanes.size());
    }

    /** {@code choice} gives the index of a connection's lane from the number that it asks for. */
    public void serve(Service service, List<Lane> lanes, IntUnaryOperator choice) {
        if (lanes.isEmpty() || services.putIfAbsent(service, asked -> lanes.get(choice.applyAsInt(asked))) != null) {
            throw new IllegalStateException(service + " must be served once, by at least one lane");
        }
    }

    /** Gives a socket of HTTP a client's place, or returns why there is none. Call it on {@link #loop}. */
    public @Nullable Failure admitHttp(Channel channel, Principal user) {
        Failure refusal = options.clients().admit(channel, user);
        if (refusal == null) {
            handshakes.leave(channel);
            ReadPlan reads = channel.config().getRecvByteBufAllocator();
            reads.readInto(() -> Transport.ALLOCATOR.directBuffer(HTTP_READ_BYTES));
        }
        return refusal;
    }

    /** The loop that accepts and greets. */
    public Loop loop() {
        return loop;
    }

    public int port() {
        return ((InetSocketAddress) socket.localAddress()).getPort();
    }

    static Failure notServed(Service service) {
        return new Failure(
                Failure.Code.UNAVAILABLE,
                "this node does not serve " + service + " now. It is starting, or has no such role");
    }

    String advertised() {
        return options.advertised();
    }

    @Nullable
    Consumer<Channel> http() {
        return http;
    }

    Options options() {
        return options;
    }

    @Nullable
    Lane lane(Service service, int lane) {
        IntFunction<Lane> lanes = services.get(service);
        return lanes == null ? null : lanes.apply(lane);
    }

    AcceptQueue acceptQueueAt(Lane lane) {
        return acceptQueues.computeIfAbsent(lane.loop(), target -> new AcceptQueue());
    }

    /** A socket goes to its service. */
    void onGreeted(Channel channel) {
        handshakes.leave(channel);
    }

    private final class Acceptor extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            Channel channel = (Channel) message;
            try {
                Sockets.tune(channel);
                channel.config().setRecvByteBufAllocator(new ReadPlan());
                channel.pipeline().addLast(new Handshake(Listener.this, loop, channel));
                loop.eventLoop().register(channel);
            } catch (RuntimeException e) {
                channel.unsafe().closeForcibly();
                return;
            }
            handshakes.enter(channel);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.warn("Cannot accept a connection: {}. If files ran out, raise `ulimit -n`", cause.toString());
            socket.config().setAutoRead(false);
            loop.schedule(Times.RETRY_NS, () -> socket.config().setAutoRead(true));
        }
    }
}
