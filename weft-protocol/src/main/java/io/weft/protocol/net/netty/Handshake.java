package io.weft.protocol.net.netty;

import static io.weft.protocol.net.Connection.HEADER_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.History;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.NodeConnectionLimit;
import io.weft.protocol.net.PrimaryNote;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes an accepted socket through TLS, its HELLO and the {@link Gate} on the listener's loop, then moves it to its lane's
 * loop with whatever was pipelined behind the HELLO. No service sees a byte from a peer that has not been admitted.
 */
final class Handshake extends ChannelInboundHandlerAdapter implements Gate.Visitor {
    private static final long TIMEOUT_NS = 10_000_000_000L;
    private static final int MAX_EARLY_BYTES = 1 << 20;
    private static final int TLS_HANDSHAKE_RECORD = 22;

    private final Listener listener;
    private final NettyLoop loop;
    private final Channel channel;
    private final Loop.Timer timeout;
    private @Nullable ByteBuf early;
    private boolean isSecure;
    private @Nullable Hello hello;
    private Greeting peer = new Greeting(0, History.NONE);
    /** Set once the socket is on its way to a lane. From then on only that lane's loop touches this object's state. */
    private volatile Listener.@Nullable Lane lane;

    private @Nullable SocketConnection connection;
    private @Nullable Failure refusedOnTheWay;
    private boolean ended;

    /** The first frame has a HELLO's header or its magic number, but fails its checksum. The next attempt may get through. */
    private boolean isDamaged;

    Handshake(Listener listener, NettyLoop loop, Channel channel) {
        this.listener = listener;
        this.loop = loop;
        this.channel = channel;
        timeout = loop.schedule(
                TIMEOUT_NS, () -> turnAway(Failure.Code.UNAVAILABLE, "the handshake did not end within 10 s"));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (ended) {
            bytes.release();
            return;
        }
        if (early == null && bytes.isReadable() && startsHttp(context, bytes)) {
            return;
        }
        if (early == null && !isSecure && bytes.isReadable() && startsTls(bytes)) {
            return;
        }
        ByteBuf all = early == null ? Transport.ALLOCATOR.directBuffer(bytes.readableBytes()) : early;
        early = all.writeBytes(bytes);
        bytes.release();
        try {
            if (hello == null) {
                readHello(all);
            } else if (all.readableBytes() > MAX_EARLY_BYTES) {
                channel.close();
            }
        } catch (MalformedException e) {
            if (isDamaged) {
                turnAway(Failure.Code.UNAVAILABLE, "the HELLO was damaged on its way: " + e.getMessage());
            } else {
                turnAway(Failure.Code.INVALID, "malformed HELLO: " + e.getMessage());
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (lane == null) {
            end();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        channel.close();
    }

    @Override
    public void admit(Principal principal) {
        loop.execute(() -> {
            if (hello != null && lane == null && !ended) {
                route(hello, principal);
            }
        });
    }

    @Override
    public void refuse(Failure why) {
        loop.execute(() -> {
            Listener.Lane target = lane;
            if (target == null) {
                turnAway(why.code(), why.message());
                return;
            }
            target.loop().execute(() -> {
                refusedOnTheWay = why;
                if (connection != null) {
                    connection.refuse(why);
                }
            });
        });
    }

    @Override
    public void whenGone(Runnable task) {
        channel.closeFuture().addListener(closed -> task.run());
    }

    /** An HTTP request starts with a capital letter, and a HELLO with the zero of its length. */
    private boolean startsHttp(ChannelHandlerContext context, ByteBuf first) {
        Consumer<Channel> http = listener.http();
        byte lead = first.getByte(first.readerIndex());
        if (http == null || lead < 'A' || lead > 'Z') {
            return false;
        }
        end();
        http.accept(channel);
        context.fireChannelRead(first);
        channel.pipeline().remove(this);
        return true;
    }

    /** Looks at the first bytes, so that a client with the wrong idea about TLS gets an answer that it can read. */
    private boolean startsTls(ByteBuf first) {
        SslContext context = listener.options().tls();
        if (context == null) {
            return false;
        }
        if (first.getByte(first.readerIndex()) == TLS_HANDSHAKE_RECORD) {
            isSecure = true;
            channel.pipeline()
                    .addFirst(new TlsAcceptor(context, listener.options().clients()))
                    .fireChannelRead(first);
        } else {
            first.release();
            turnAway(
                    Failure.Code.DENIED,
                    "this cluster needs TLS. Give a client its CA certificate (--tls-ca), and a node tls.ca, tls.cert and tls.key");
        }
        return true;
    }

    private void readHello(ByteBuf bytes) {
        if (bytes.readableBytes() < HEADER_BYTES) {
            return;
        }
        int length = bytes.getInt(0);
        boolean isFramed =
                length > 0 && length <= Hello.MAX_BYTES && bytes.getByte(Integer.BYTES) == FrameType.HELLO.ordinal();
        isDamaged = !isSecure && !isFramed && Hello.hasMagic(bytes, HEADER_BYTES);
        MalformedException.require(isFramed, "not Weft's protocol");
        if (bytes.readableBytes() < Integer.BYTES + length) {
            return;
        }
        ByteBuf body = bytes.skipBytes(HEADER_BYTES).readSlice(length - 1);
        isDamaged = !isSecure && !new Checksums().strip(FrameType.HELLO, body);
        Hello greeting = Hello.read(body);
        peer = Greeting.read(body);
        if (peer.isTooOld(body) && (!isDamaged || peer.sendsNoChecksums())) {
            turnAway(Failure.Code.INVALID, peer.refusal("this process").message());
            return;
        }
        if (isDamaged) {
            turnAway(Failure.Code.UNAVAILABLE, "the HELLO was damaged on its way");
            return;
        }
        hello = greeting;
        channel.config().setAutoRead(false);
        String ours = loop.transport().credentials().clusterId();
        boolean mayOmit =
                greeting.service().isOpenToClients() && greeting.clusterId().isEmpty();
        if (mayOmit || greeting.clusterId().equals(ours)) {
            listener.options().gate().check(greeting, Tls.sessionOf(channel), this);
        } else {
            turnAway(
                    Failure.Code.DENIED,
                    "this node belongs to another cluster than '" + greeting.clusterId()
                            + "'. Check cluster.id and seeds");
        }
    }

    private void route(Hello greeting, Principal principal) {
        Listener.Lane target = listener.lane(greeting.service(), greeting.lane());
        if (target == null) {
            turnAway(
                    Failure.Code.UNAVAILABLE,
                    Listener.notServed(greeting.service()).message());
            return;
        }
        AcceptQueue acceptQueue = listener.acceptQueueAt(target);
        if (acceptQueue.isStuck(loop.nowNs())) {
            turnAway(
                    Failure.Code.UNAVAILABLE,
                    "this node's " + greeting.service()
                            + " service has taken no connection for seconds. Its disk may hang");
            return;
        }
        boolean client = principal != Principal.TRUSTED
                || greeting.service().isOpenToClients() && greeting.clusterId().isEmpty();
        Failure refusal = client ? listener.options().clients().admit(channel, principal) : admitNode(greeting);
        if (refusal != null) {
            turnAway(refusal.code(), refusal.message());
            return;
        }
        listener.onGreeted(channel);
        timeout.cancel();
        lane = target;
        acceptQueue.add(loop.nowNs());
        channel.deregister()
                .addListener(left -> loop.execute(
                        () -> target.loop().execute(() -> arrive(target, greeting.service(), principal, client))));
    }

    private @Nullable Failure admitNode(Hello greeting) {
        Service service = greeting.service();
        NodeConnectionLimit nodes = listener.options().clients().nodes();
        Runnable end =
                () -> refuse(new Failure(Failure.Code.UNAVAILABLE, "other nodes wait for their turn: try again"));
        Failure refusal = nodes.admit(service, greeting.lane(), end, loop.nowNs());
        if (refusal == null) {
            whenGone(() -> nodes.onClosed(service, end));
            // A node of an earlier release does not say what it is, and so has come with the clients.
            listener.options()
                    .clients()
                    .handshakesOf(peer.release() >= Tls.HINTING_RELEASE)
                    .onAdmitted();
        }
        return refusal;
    }

    private void arrive(Listener.Lane target, Service service, Principal principal, boolean client) {
        listener.acceptQueueAt(target).take();
        ByteBuf pipelined = early;
        early = null;
        if (!target.loop().eventLoop().register(channel).isSuccess() || !channel.isActive()) {
            if (pipelined != null) {
                pipelined.release();
            }
            return;
        }
        SocketConnection accepted =
                new SocketConnection(target.loop(), channel, String.valueOf(channel.remoteAddress()), principal);
        connection = accepted;
        if (service == Service.BROKER) {
            target.loop().interludes().moveToCrowd(channel);
        }
        if (client) {
            accepted.chargeTo(listener.options().memory());
        }
        channel.pipeline().replace(this, null, accepted);
        accepted.setPeerRelease(peer.release());
        accepted.showLife(service);
        History own = target.accept(accepted, peer.history(), accepted::setReceiver);
        ByteBuf welcome = Greeting.write(Hello.writePreamble(accepted.frame(FrameType.WELCOME, 32)), own);
        PrimaryNote primary = loop.transport().historyGate().primary();
        if (primary != null) {
            Wire.write(welcome, PrimaryNote.class, primary);
        }
        accepted.send(welcome);
        accepted.setReading(true);
        if (own.excludes(peer.history())) {
            accepted.refuse(HistoryGate.refusal(own));
        }
        if (refusedOnTheWay != null) {
            accepted.refuse(refusedOnTheWay);
        }
        if (pipelined != null) {
            accepted.take(pipelined);
        }
    }

    private void turnAway(Failure.Code code, String message) {
        if (!ended) {
            end();
            LingeringClose.say(channel, Frames.goodbye(new Failure(code, message)));
        }
    }

    private void end() {
        ended = true;
        timeout.cancel();
        if (early != null) {
            early.release();
            early = null;
        }
    }
}
