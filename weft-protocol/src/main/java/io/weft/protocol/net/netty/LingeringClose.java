package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Ends a connection with a GOODBYE. Closing at once would reset a peer that is still writing, and it would never read the
 * reason. So input is thrown away until the peer closes, for a second at most.
 */
final class LingeringClose extends ChannelInboundHandlerAdapter {
    private static final long LINGER_MS = 1_000;

    private LingeringClose() {}

    /** Takes the place of the channel's last handler. */
    static void say(Channel channel, ByteBuf goodbye) {
        if (!channel.isActive()) {
            goodbye.release();
            channel.close();
            return;
        }
        channel.pipeline().removeLast();
        channel.pipeline().addLast(new LingeringClose());
        channel.writeAndFlush(goodbye, channel.voidPromise());
        channel.config().setAutoRead(true);
        Future<?> timer = channel.eventLoop().schedule(() -> channel.close(), LINGER_MS, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(closed -> timer.cancel(false));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ReferenceCountUtil.release(message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
