package io.weft.node.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.INTERNAL_SERVER_ERROR;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.weft.client.WeftException;
import io.weft.node.watch.Answer;
import io.weft.node.watch.Site;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.NettyLoop;
import io.weft.protocol.wire.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes HTTP requests on the node's port and passes them to the {@link Site} or the {@link
 * MessagesApi}. A connection that is admitted to the API takes a client's place, moves to the API's loop, and stays open.
 */
public final class HttpHandler implements Consumer<Channel> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpHandler.class);

    /** An answer of this size counts as part of its connection, so that probes are always answered. */
    private static final int FREE_BYTES = 4 << 10;

    private static final int USUAL_BYTES = 256 << 10;

    private final Site site;
    private final ApiHandler api;
    private final Callers callers;
    private final Loop acceptLoop;
    private final Exposure exposure;

    /** What protects the port. */
    public enum Exposure {
        TLS,
        LOOPBACK,
        INSECURE
    }

    /** The node's limit on clients. */
    public interface Places {
        /** Counts a connection until it closes, or returns why there is no room. */
        @Nullable
        Failure take(Channel channel, Principal user);
    }

    public HttpHandler(
            Site site,
            MessagesApi messages,
            HistoryGate histories,
            Gate gate,
            Loop acceptLoop,
            Places places,
            Exposure exposure) {
        this.site = site;
        this.callers = new Callers(gate);
        this.acceptLoop = acceptLoop;
        this.exposure = exposure;
        this.api = new ApiHandler(
                messages,
                histories,
                callers,
                (exchange, user, task) -> move(exchange, user, places, (NettyLoop) messages.loop(), task));
    }

    @Override
    public void accept(Channel channel) {
        HttpConnection.serve(channel, acceptLoop, this::route);
    }

    private static void move(Exchange exchange, Principal user, Places places, NettyLoop to, Runnable task) {
        if (to.isCurrent()) {
            task.run();
            return;
        }
        Channel channel = exchange.channel();
        EventLoop from = channel.eventLoop();
        Failure refusal = places.take(channel, user);
        if (refusal != null) {
            throw new WeftException(refusal);
        }
        Runnable arrive = () -> {
            exchange.deadline().moveTo(to);
            if (to.eventLoop().register(channel).isSuccess()) {
                exchange.attempt(task);
            }
        };
        channel.deregister().addListener(left -> from.execute(() -> to.execute(arrive)));
    }

    private void route(Exchange exchange) {
        HttpRequest request = exchange.request();
        String path = new QueryStringDecoder(request.uri()).rawPath();
        if (request.decoderResult().isFailure()) {
            exchange.answer(
                    Answer.line(BAD_REQUEST, "that is not an HTTP request, or its URL or headers are too long"));
        } else if (exposure == Exposure.TLS && exchange.tls() == null) {
            exchange.answer(Answer.line(BAD_REQUEST, "this cluster needs TLS. Use https://"));
        } else if (exposure == Exposure.LOOPBACK && !WebPages.namesThisMachine(request)) {
            exchange.answer(Answer.line(FORBIDDEN, "without TLS, use localhost or an IP address in the URL"));
        } else if (MessagesApi.serves(path)) {
            api.accept(exchange);
        } else if (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD)) {
            serveSite(exchange, path);
        } else {
            exchange.answerHeaders().set(HttpHeaderNames.ALLOW, "GET, HEAD");
            exchange.answer(
                    Answer.line(METHOD_NOT_ALLOWED, "this is read-only. Use GET, or POST to " + MessagesApi.PATH));
        }
    }

    private void serveSite(Exchange exchange, String path) {
        site.probe(path)
                .orElseGet(() -> callers.identify(exchange)
                        .thenCompose(principal -> site.get(
                                new QueryStringDecoder(exchange.request().uri()), principal)))
                .exceptionally(thrown -> {
                    if (thrown.getCause() instanceof ApiException refusal) {
                        Answer line = Answer.line(refusal.status(), String.valueOf(refusal.getMessage()));
                        return refusal.status().equals(UNAUTHORIZED)
                                ? line
                                : site.withoutUsers(path).orElse(line);
                    }
                    LOG.warn("Cannot answer an HTTP request", thrown);
                    return Answer.line(INTERNAL_SERVER_ERROR, "this failed. The node's log says why");
                })
                .thenAcceptAsync(answer -> sendIfRoom(exchange, answer), exchange.loop());
    }

    /** Large answers leave half of the memory to the usual ones. */
    private void sendIfRoom(Exchange exchange, Answer answer) {
        MemoryShare memory = site.answers();
        int bytes = answer.body().length;
        if (bytes <= FREE_BYTES) {
            exchange.answer(answer);
        } else if (bytes <= USUAL_BYTES ? memory.tryTake(bytes) : memory.tryTakeSpare(bytes)) {
            exchange.whenEnded(() -> memory.giveBack(bytes));
            exchange.answer(answer);
        } else {
            exchange.answer(Answer.line(
                    SERVICE_UNAVAILABLE,
                    memory.refusal(Failure.Code.UNAVAILABLE, "try again").message()));
        }
    }
}
