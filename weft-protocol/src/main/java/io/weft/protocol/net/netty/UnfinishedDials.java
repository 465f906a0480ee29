package io.weft.protocol.net.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.netty.util.ReferenceCountUtil;
import io.weft.protocol.time.Times;
import java.nio.channels.ClosedChannelException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's timeouts from discarding TLS handshakes. On starved processors one can take longer than a call may, and then no
 * attempt would ever get through. So a socket that is closed during its handshake goes on with it, and serves the loop's next
 * connection to that address. Nothing of the first connection has been sent, not even its HELLO.
 *
 * <p>Clients do not do this. Their next attempt goes to another node, so the handshake would be made for nobody.
 */
final class UnfinishedDials {
    private final Map<String, Dial> kept = new HashMap<>();

    /** Call it for a new socket, whose only handler is that of TLS. */
    void watch(String address, Channel channel) {
        channel.pipeline().addLast(new Dial(address, channel));
    }

    /** A socket that is connected, and has said nothing. */
    @Nullable
    Channel take(String address) {
        Dial dial = kept.remove(address);
        return dial != null && dial.channel.isActive() ? dial.reuse() : null;
    }

    private final class Dial extends ChannelDuplexHandler {
        private final String address;
        private final Channel channel;
        private final TlsHandler tls;
        private @Nullable PendingWriteQueue held;
        private boolean isKept;
        private boolean isOld;

        Dial(String address, Channel channel) {
            this.address = address;
            this.channel = channel;
            this.tls = channel.pipeline().get(TlsHandler.class);
        }

        /** The other end waits twice as long for a HELLO. A path may also have died, which only a new socket would get past. */
        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            held = new PendingWriteQueue(context);
            context.executor().schedule(this::expire, Times.IDLE_NS, TimeUnit.NANOSECONDS);
            tls.handshakeFuture().addListener(done -> {
                if (done.isSuccess() && !isKept && !context.isRemoved()) {
                    held().removeAndWriteAll();
                    context.pipeline().remove(this);
                    channel.flush();
                }
            });
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            kept.remove(address, this);
            dropWrites();
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            held().add(message, promise);
        }

        @Override
        public void close(ChannelHandlerContext context, ChannelPromise promise) {
            if (isOld
                    || !channel.isActive()
                    || tls.handshakeFuture().isDone()
                    || kept.putIfAbsent(address, this) != null) {
                context.close(promise);
                return;
            }
            isKept = true;
            dropWrites();
            context.pipeline().remove(SocketConnection.class);
            tls.decryptInto(null);
            channel.config()
                    .setAutoRead(true)
                    .<ReadPlan>getRecvByteBufAllocator()
                    .readInto(ReadPlan.SMALL);
            promise.trySuccess();
        }

        /** Before a HELLO, that can only be a GOODBYE. */
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (isKept) {
                ReferenceCountUtil.release(message);
                discard();
            } else {
                context.fireChannelRead(message);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (isKept) {
                discard();
            } else {
                context.fireExceptionCaught(cause);
            }
        }

        Channel reuse() {
            isKept = false;
            if (tls.handshakeFuture().isDone()) {
                channel.pipeline().remove(this);
            }
            return channel;
        }

        private void expire() {
            isOld = true;
            if (isKept) {
                discard();
            }
        }

        private void discard() {
            channel.unsafe().close(channel.voidPromise());
        }

        private void dropWrites() {
            if (!held().isEmpty()) {
                held().removeAndFailAll(new ClosedChannelException());
            }
        }

        private PendingWriteQueue held() {
            return Objects.requireNonNull(held);
        }
    }
}
