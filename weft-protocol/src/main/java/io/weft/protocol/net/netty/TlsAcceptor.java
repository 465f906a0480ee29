package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.weft.protocol.time.Times;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes an accepted socket through its TLS handshake, and then leaves a {@link TlsHandler} in its place. The socket's loop only carries
 * bytes, and sees the peer leave. The work is done in a {@link HandshakeQueue}: that of the nodes if the first record says
 * that it is a node's, and otherwise that of the clients.
 */
public final class TlsAcceptor extends ChannelDuplexHandler {
    /** More than any record. What follows it stays in the socket for now. */
    private static final int MOST_BYTES = 32 << 10;

    private final ConnectionLimit limit;
    private final ServerHandshake handshake;
    private final ByteBuf input = Unpooled.buffer(0);
    private @Nullable HandshakeQueue queue;
    private HandshakeQueue.@Nullable Place place;
    private @Nullable Future<?> timeout;

    /** Whether a step is queued or runs. That has the handshake to itself. */
    private boolean isBusy;

    private boolean hasPaused;
    private volatile boolean awaitsTurn;

    /** Handshakes with a ticket are cheap, so their line stays short, and is served first. */
    private record Origin(@Nullable InetAddress host, boolean hasTicket) {}

    public TlsAcceptor(SslContext context, ConnectionLimit limit) {
        this.handshake = new ServerHandshake(context);
        this.limit = limit;
    }

    /** Whether a socket is a client's, on which nothing has been spent yet. Any thread may ask. */
    static boolean awaitsTurn(Channel channel) {
        TlsAcceptor acceptor = channel.pipeline().get(TlsAcceptor.class);
        return acceptor != null && acceptor.awaitsTurn;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        timeout = context.executor().schedule(() -> context.close(), Times.REQUEST_NS, TimeUnit.NANOSECONDS);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        Objects.requireNonNull(timeout).cancel(false);
        if (!isBusy || (queue != null && place != null && queue.remove(place) != null)) {
            handshake.release();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        input.writeBytes(bytes);
        bytes.release();
        if (input.readableBytes() > MOST_BYTES) {
            hasPaused = true;
            context.channel().config().setAutoRead(false);
        }
        // By then the loop has read on, and knows of a peer that left while its socket waited to be accepted.
        context.executor().execute(() -> offer(context));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    /** Nothing can be said yet. In plain text, it would tell the peer that this port has no TLS. */
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ReferenceCountUtil.release(message);
        promise.trySuccess();
    }

    private void offer(ChannelHandlerContext context) {
        if (isBusy || context.isRemoved() || !context.channel().isActive()) {
            return;
        }
        int length = ServerHandshake.recordBytes(input);
        if (length < 0 || length > MOST_BYTES) {
            fail(context, new NotSslRecordException("not a TLS record"));
            return;
        } else if (length > input.readableBytes()) {
            return;
        }
        isBusy = true;
        ByteBuf records = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(input));
        Runnable step = () -> step(context, records);
        if (queue != null) {
            queue.goOn(step);
            return;
        }
        boolean isNode = Tls.hasNodeHint(records);
        awaitsTurn = !isNode;
        queue = limit.handshakesOf(isNode);
        InetAddress host =
                context.channel().remoteAddress() instanceof InetSocketAddress peer ? peer.getAddress() : null;
        place = queue.begin(new Origin(host, Tls.hasTicket(records)), step);
    }

    /** On a thread of the queue. */
    private void step(ChannelHandlerContext context, ByteBuf records) {
        awaitsTurn = false;
        ByteBuf answer = Unpooled.buffer(0);
        Throwable failure = context.channel().isActive() ? handshake.advance(records, answer) : null;
        try {
            context.executor().execute(() -> onStep(context, records.readerIndex(), answer, failure));
        } catch (RejectedExecutionException loopHasEnded) {
            handshake.release();
        }
    }

    private void onStep(ChannelHandlerContext context, int usedBytes, ByteBuf answer, @Nullable Throwable failure) {
        isBusy = false;
        if (context.isRemoved()) {
            handshake.release();
            return;
        }
        input.skipBytes(usedBytes).discardReadBytes();
        if (answer.isReadable()) {
            context.writeAndFlush(answer, context.voidPromise());
        }
        if (failure != null) {
            fail(context, failure);
            return;
        } else if (!context.channel().isActive()) {
            return;
        }
        if (hasPaused && (handshake.isDone() || input.readableBytes() <= MOST_BYTES)) {
            hasPaused = false;
            context.channel().config().setAutoRead(true);
        }
        if (handshake.isDone()) {
            context.pipeline().replace(this, null, handshake.handOver());
            if (input.isReadable()) {
                context.pipeline().fireChannelRead(input).fireChannelReadComplete();
            }
        } else {
            offer(context);
        }
    }

    private static void fail(ChannelHandlerContext context, Throwable cause) {
        context.fireExceptionCaught(cause);
        context.close();
    }
}
