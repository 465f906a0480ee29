package io.weft.kafka;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.ProducedBatches;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.fetch.BlockCache;
import io.weft.kafka.produce.PartitionWriters;
import io.weft.kafka.produce.Unpacker;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.netty.ConnectionLimit;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.NettyLoop;
import io.weft.protocol.net.netty.PendingHandshakes;
import io.weft.protocol.net.netty.Sockets;
import io.weft.protocol.net.netty.TlsAcceptor;
import io.weft.protocol.quota.Accounts;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A port that speaks Kafka's protocol, and is itself an ordinary client of a Weft cluster. It keeps nothing that the
 * cluster does not have, so any listener can stand in for any other.
 *
 * <p>Its loops present credentials with every right, and it checks each client's own rights itself. A connection takes a
 * client's place when it logs in, and is closed if there is none.
 */
public final class KafkaListener {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaListener.class);
    private static final long EARLY_WAIT_NS = 1_500_000_000L;

    /** Beyond so many, a connection that comes before the cluster has answered is closed at once. */
    private static final int MAX_EARLY = 128;

    private final Options options;
    private final NettyLoop controlLoop;
    private final Control control;
    private final PartitionWriters writers;
    private final List<Lane> lanes = new ArrayList<>();
    private final Channel socket = Sockets.newServerSocket();
    private final AtomicInteger connections = new AtomicInteger();
    private final PendingHandshakes handshakes;
    private final Set<Channel> early = new LinkedHashSet<>();
    private int nextLane;

    /**
     * @param nodeAddress that of this node's own port, through which the others are found
     * @param tls the server side of TLS, or null for plain TCP
     * @param gate decides who a client is
     * @param cacheBytes how much of the log is kept for fetches
     * @param shared is cheap, and any thread may ask it
     * @param epochs the same
     */
    public record Options(
            String clusterId,
            int nodeId,
            String nodeAddress,
            InetSocketAddress bind,
            @Nullable SslContext tls,
            Gate gate,
            HistoryGate history,
            int threads,
            ConnectionLimit clients,
            MemoryBudget memory,
            Accounts accounts,
            long cacheBytes,
            Supplier<SharedSettings> shared,
            Supplier<LeaderEpochs> epochs) {}

    /** Binds the port, and serves it for as long as the loops run. */
    public KafkaListener(Options options, Function<String, NettyLoop> newLoop) throws IOException {
        Unpacker.loadCodecs();
        this.options = options;
        controlLoop = newLoop.apply("kafka-control");
        handshakes = new PendingHandshakes(controlLoop, socket, options.clients());
        control = new Control(controlLoop, options);
        List<NettyLoop> readLoops = IntStream.range(0, options.threads())
                .mapToObj(i -> newLoop.apply("kafka-read-" + i))
                .toList();
        List<NettyLoop> scanLoops = IntStream.range(0, 2 * options.threads())
                .mapToObj(i -> newLoop.apply("kafka-scan-" + i))
                .toList();
        ProducedBatches produced = new ProducedBatches(
                options.memory().share(MemoryUse.KAFKA_NOTES),
                2,
                () -> options.epochs().get().current());
        BlockCache cache = new BlockCache(
                readLoops, scanLoops, options.nodeAddress(), options.memory(), options.cacheBytes(), produced);
        for (int i = 0; i < options.threads(); i++) {
            lanes.add(Lane.of(newLoop.apply("kafka-" + i), options, control, cache));
        }
        controlLoop.execute(() -> handshakes.pauseWhile(
                () -> lanes.stream().anyMatch(lane -> lane.unreadAtClose().holdsUpPort())));
        MemoryShare producers = options.memory().share(MemoryUse.KAFKA_PRODUCERS);
        writers = new PartitionWriters(lanes.stream().map(Lane::producing).toList(), producers);
        socket.pipeline().addLast(new Acceptor());
        controlLoop.eventLoop().register(socket).syncUninterruptibly();
        ChannelFuture bound = socket.bind(options.bind()).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            socket.close();
            throw new IOException(
                    "cannot listen for Kafka's clients on port "
                            + options.bind().getPort() + ": " + bound.cause().getMessage()
                            + ". Stop what uses it, or set another kafka.port",
                    bound.cause());
        }
        control.liveness.first().thenRunAsync(() -> List.copyOf(early).forEach(this::endWait), controlLoop);
    }

    public int connections() {
        return connections.get();
    }

    /**
     * A connection's age is told by the log's end, so the first ones wait until that is known. They are turned away before a
     * client would time out, since kafkajs never uses a broker again whose first request has.
     */
    private void admit(Channel channel) {
        if (control.liveness.first().isDone() || early.size() == MAX_EARLY) {
            acceptOrClose(channel);
        } else {
            early.add(channel);
            controlLoop.schedule(EARLY_WAIT_NS, () -> endWait(channel));
        }
    }

    private void endWait(Channel channel) {
        if (early.remove(channel)) {
            acceptOrClose(channel);
        }
    }

    private void acceptOrClose(Channel channel) {
        try {
            if (control.liveness.first().isDone()) {
                accept(channel);
                return;
            }
        } catch (RuntimeException e) {
            LOG.info("Cannot set up a Kafka connection: {}", e.toString());
        }
        controlLoop.eventLoop().register(channel).addListener(ChannelFutureListener.CLOSE);
    }

    private void accept(Channel channel) {
        Lane lane = lanes.get(nextLane);
        nextLane = (nextLane + 1) % lanes.size();
        Sockets.tune(channel);
        Sockets.showProgress(channel);
        SslContext tls = options.tls();
        if (tls != null) {
            channel.pipeline().addLast(new TlsAcceptor(tls, options.clients()));
        }
        Login login = new Login(channel, lane.loop(), options.gate(), tls != null, user -> seat(channel, user));
        channel.pipeline().addLast(new ConnectedClient(channel, lane, writers, login));
        lane.loop().eventLoop().register(channel);
        handshakes.enter(channel);
        connections.incrementAndGet();
        channel.closeFuture().addListener(closed -> connections.decrementAndGet());
    }

    /** From any thread. Returns whether there is room for one more client. */
    private boolean seat(Channel channel, Principal user) {
        controlLoop.execute(() -> handshakes.leave(channel));
        return options.clients().admit(channel, user) == null;
    }

    private final class Acceptor extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            admit((Channel) message);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.warn("Cannot accept a Kafka connection: {}. If files ran out, raise `ulimit -n`", cause.toString());
            socket.config().setAutoRead(false);
            controlLoop.schedule(Times.RETRY_NS, () -> socket.config().setAutoRead(true));
        }
    }
}
