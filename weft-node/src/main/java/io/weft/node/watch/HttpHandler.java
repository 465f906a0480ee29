package io.weft.node.watch;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.INTERNAL_SERVER_ERROR;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.Hello;
import io.weft.protocol.wire.Failure;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes HTTP requests on the node's port through the same {@link Gate} as any client, and on to the {@link Site}. A
 * connection gets one answer and at most ten seconds.
 */
public final class HttpHandler implements Consumer<Channel> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpHandler.class);
    private static final long LIFE_SECONDS = 10;

    /** An answer of this size counts as part of its connection, so that probes are always answered. */
    private static final int FREE_BYTES = 4 << 10;

    private static final int USUAL_BYTES = 256 << 10;
    private static final String CONTENT_POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:;"
                    + " frame-ancestors 'none'";

    private final Site site;
    private final Gate gate;
    private final Exposure exposure;

    /** What protects the port. */
    public enum Exposure {
        TLS,
        LOOPBACK,
        INSECURE
    }

    public HttpHandler(Site site, Gate gate, Exposure exposure) {
        this.site = site;
        this.gate = gate;
        this.exposure = exposure;
    }

    @Override
    public void accept(Channel channel) {
        Future<?> limit = channel.eventLoop().schedule(() -> channel.close(), LIFE_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(closed -> limit.cancel(false));
        channel.pipeline().addLast(new HttpServerCodec(), new Visit(channel));
    }

    /** A bearer token, or the password of a browser's sign-in. It is empty if there is neither. */
    private static String token(HttpRequest request) {
        String[] words =
                request.headers().get(HttpHeaderNames.AUTHORIZATION, "").split(" +", 2);
        if (words.length == 2 && words[0].equalsIgnoreCase("Basic")) {
            try {
                String pair = new String(Base64.getDecoder().decode(words[1]), UTF_8);
                return pair.substring(pair.indexOf(':') + 1).strip();
            } catch (IllegalArgumentException e) {
                return "";
            }
        }
        return words.length == 2 && words[0].equalsIgnoreCase("Bearer") ? words[1] : "";
    }

    /** Otherwise any web site could point its own name at 127.0.0.1, and read the node through a visitor's browser. */
    private static boolean namesThisMachine(HttpRequest request) {
        String host = request.headers().get(HttpHeaderNames.HOST, "localhost").replaceFirst(":\\d+$", "");
        return host.equalsIgnoreCase("localhost")
                || NetUtil.isValidIpV4Address(host)
                || NetUtil.isValidIpV6Address(host);
    }

    private final class Visit extends SimpleChannelInboundHandler<HttpRequest> implements Gate.Visitor {
        private final Channel channel;
        private final CompletableFuture<Answer> answer = new CompletableFuture<>();
        private volatile String path = "";
        private boolean asked;

        Visit(Channel channel) {
            this.channel = channel;
            answer.thenAccept(this::sendIfRoom);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            if (asked) {
                return;
            }
            asked = true;
            path = new QueryStringDecoder(request.uri()).rawPath();
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            if (request.decoderResult().isFailure()) {
                answer.complete(Answer.line(BAD_REQUEST, "that is not an HTTP request"));
            } else if (exposure == Exposure.TLS && tls == null) {
                answer.complete(Answer.line(BAD_REQUEST, "this cluster needs TLS. Use https://"));
            } else if (exposure == Exposure.LOOPBACK && !namesThisMachine(request)) {
                answer.complete(Answer.line(FORBIDDEN, "without TLS, use localhost or an IP address in the URL"));
            } else if (!request.method().equals(HttpMethod.GET)
                    && !request.method().equals(HttpMethod.HEAD)) {
                answer.complete(Answer.line(METHOD_NOT_ALLOWED, "everything here is read-only. Use GET"));
            } else {
                Hello hello = new Hello("", Service.FRONT, 0, token(request));
                site.probe(path)
                        .ifPresentOrElse(
                                this::answerWith,
                                () -> gate.check(
                                        hello, tls == null ? null : tls.engine().getSession(), this));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            channel.close();
        }

        @Override
        public void admit(Principal principal) {
            answerWith(site.get(path, principal));
        }

        @Override
        public void refuse(Failure why) {
            answer.complete(
                    why.code() == Failure.Code.DENIED
                            ? Answer.line(UNAUTHORIZED, why.message())
                            : site.withoutUsers(path).orElseGet(() -> Answer.line(SERVICE_UNAVAILABLE, why.message())));
        }

        @Override
        public void whenGone(Runnable task) {
            channel.closeFuture().addListener(closed -> task.run());
        }

        private void answerWith(CompletableFuture<Answer> coming) {
            coming.exceptionally(failure -> {
                        LOG.warn("Cannot answer an HTTP request", failure);
                        return Answer.line(INTERNAL_SERVER_ERROR, "this failed. The node's log says why");
                    })
                    .thenAccept(answer::complete);
        }

        /** Large answers leave half of the memory to the usual ones. */
        private void sendIfRoom(Answer made) {
            MemoryShare memory = site.answers();
            int bytes = made.body().length;
            if (bytes <= FREE_BYTES) {
                send(made);
            } else if (bytes <= USUAL_BYTES ? memory.tryTake(bytes) : memory.tryTakeSpare(bytes)) {
                whenGone(() -> memory.giveBack(bytes));
                send(made);
            } else {
                send(Answer.line(
                        SERVICE_UNAVAILABLE,
                        memory.refusal(Failure.Code.UNAVAILABLE, "try again").message()));
            }
        }

        private void send(Answer made) {
            FullHttpResponse response = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, made.status(), Unpooled.wrappedBuffer(made.body()));
            response.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, made.type())
                    .set(HttpHeaderNames.CONTENT_LENGTH, made.body().length)
                    .set(HttpHeaderNames.CONNECTION, "close")
                    .set(HttpHeaderNames.ALLOW, "GET, HEAD")
                    .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                    .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_POLICY)
                    .set("x-content-type-options", "nosniff");
            if (made.status().equals(UNAUTHORIZED)) {
                response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Weft\"");
            }
            channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
        }
    }
}
