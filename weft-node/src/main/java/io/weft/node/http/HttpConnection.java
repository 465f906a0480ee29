package io.weft.node.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.weft.protocol.net.Loop;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Makes an {@link Exchange} of each request, one at a time. A pipelined request is dropped, and the connection ends after the answer before it. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    /** A read names its topics, and a bookmark with some 60 characters for each that has hidden messages. */
    private static final int MAX_REQUEST_LINE_BYTES = 32 << 10;

    private static final Pattern WHOLE_URL = Pattern.compile("(?i)https?://([!-~&&[^/?#]]*+)/?(.*)");

    private final Deadline deadline;
    private final Consumer<Exchange> router;
    private @Nullable Exchange current;
    private boolean overtaken;

    private HttpConnection(Channel channel, Loop loop, Consumer<Exchange> router) {
        this.router = router;
        deadline = new Deadline(channel, loop);
        deadline.closeAfter(Deadline.PATIENCE);
        channel.closeFuture().addListener(closed -> {
            deadline.clear();
            if (current != null) {
                current.supersede();
            }
        });
    }

    static void serve(Channel channel, Loop loop, Consumer<Exchange> router) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        HttpDecoderConfig limits = new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES);
        channel.pipeline().addLast(new HttpServerCodec(limits), new HttpConnection(channel, loop, router));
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
            toOriginForm(request);
            current = new Exchange(context.channel(), request, deadline);
            deadline.closeAfter(Deadline.PATIENCE);
            router.accept(current);
        }
        if (current != null) {
            current.receive(part);
        }
    }

    /** A client that has said all it has to say may still wait for the answer. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent && current != null && !current.hasEnded()) {
            current.onInputEnded();
        } else if (event instanceof ChannelInputShutdownEvent) {
            context.close();
        }
    }

    /** A proxy may send the whole URL, whose host then counts in place of the header's. */
    private static void toOriginForm(HttpRequest request) {
        Matcher url = WHOLE_URL.matcher(request.uri());
        if (url.matches()) {
            request.headers().set(HttpHeaderNames.HOST, url.group(1));
            request.setUri("/" + url.group(2));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
