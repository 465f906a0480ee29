package io.weft.kafka;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.ReferenceCountUtil;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;

/**
 * Ends a connection after its last response, and drops what still arrives until its client closes too. A close with requests unread would
 * reset the connection, which can destroy responses that are on their way.
 */
final class GentleClose extends ChannelInboundHandlerAdapter {
    private GentleClose() {}

    /** It may be called again. */
    static void begin(Channel channel, Loop loop) {
        if (channel.isActive() && channel.pipeline().get(GentleClose.class) == null) {
            channel.pipeline().addFirst(new GentleClose());
            channel.read();
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> {
                ((DuplexChannel) channel).shutdownOutput();
                Loop.Timer limit = loop.schedule(Times.IDLE_NS, channel::close);
                channel.closeFuture().addListener(closed -> limit.cancel());
            });
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        ReferenceCountUtil.release(bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.read();
    }
}
