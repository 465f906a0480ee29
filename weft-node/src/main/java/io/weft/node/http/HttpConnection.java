package io.weft.node.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes an {@link Exchange} of each request, one at a time. A pipelined request is dropped, and the connection ends after the answer before it. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private final Deadline deadline;
    private final Consumer<Exchange> router;
    private @Nullable Exchange current;
    private boolean overtaken;

    HttpConnection(Channel channel, Consumer<Exchange> router) {
        this.router = router;
        deadline = new Deadline(channel);
        deadline.closeAfter(Deadline.PATIENCE);
        channel.closeFuture().addListener(closed -> {
            deadline.clear();
            if (current != null) {
                current.supersede();
            }
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (overtaken || !context.channel().isOpen()) {
            return;
        }
        if (part instanceof HttpRequest request) {
            if (current != null && !current.hasEnded()) {
                overtaken = true;
                current.closeAfterwards();
                return;
            } else if (current != null) {
                current.supersede();
            }
            current = new Exchange(context.channel(), request, deadline);
            deadline.closeAfter(Deadline.PATIENCE);
            router.accept(current);
        }
        if (current != null) {
            current.receive(part);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
