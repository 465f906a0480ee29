package io.weft.node.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.INTERNAL_SERVER_ERROR;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.NetUtil;
import io.weft.client.WeftException;
import io.weft.node.watch.Answer;
import io.weft.node.watch.Site;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.Hello;
import io.weft.protocol.wire.Failure;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes HTTP requests on the node's port through the same {@link Gate} as any client, and on to the {@link Site} or the {@link
 * MessagesApi}. A connection that is admitted to the API takes a client's place, moves to the API's loop, and stays open.
 */
public final class HttpHandler implements Consumer<Channel> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpHandler.class);

    /** An answer of this size counts as part of its connection, so that probes are always answered. */
    private static final int FREE_BYTES = 4 << 10;

    private static final int USUAL_BYTES = 256 << 10;

    private final Site site;
    private final MessagesApi api;
    private final HistoryGate histories;
    private final Gate gate;
    private final Places places;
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

    public HttpHandler(Site site, MessagesApi api, HistoryGate histories, Gate gate, Places places, Exposure exposure) {
        this.site = site;
        this.api = api;
        this.histories = histories;
        this.gate = gate;
        this.places = places;
        this.exposure = exposure;
    }

    @Override
    public void accept(Channel channel) {
        channel.pipeline().addLast(new HttpServerCodec(), new HttpConnection(channel, this::route));
    }

    private void route(Exchange exchange) {
        HttpRequest request = exchange.request();
        String path = new QueryStringDecoder(request.uri()).rawPath();
        if (request.decoderResult().isFailure()) {
            exchange.answer(
                    Answer.line(BAD_REQUEST, "that is not an HTTP request, or its URL or headers are too long"));
        } else if (exposure == Exposure.TLS && exchange.tls() == null) {
            exchange.answer(Answer.line(BAD_REQUEST, "this cluster needs TLS. Use https://"));
        } else if (exposure == Exposure.LOOPBACK && !namesThisMachine(request)) {
            exchange.answer(Answer.line(FORBIDDEN, "without TLS, use localhost or an IP address in the URL"));
        } else if (path.equals(MessagesApi.PATH)) {
            serveApi(exchange);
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
                .orElseGet(() -> identify(exchange).thenCompose(principal -> site.get(path, principal)))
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
                .thenAcceptAsync(
                        answer -> sendIfRoom(exchange, answer),
                        exchange.channel().eventLoop());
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

    private void serveApi(Exchange exchange) {
        exchange.attempt(() -> {
            Consumer<Principal> call = api.prepare(exchange);
            exchange.setReading(false);
            identify(exchange)
                    .whenCompleteAsync(
                            (principal, refusal) -> {
                                if (refusal != null) {
                                    exchange.fail(refusal);
                                } else {
                                    exchange.attempt(() -> onApiLoop(exchange, principal, () -> {
                                        exchange.keepAlive();
                                        guardAnswer(exchange);
                                        call.accept(principal);
                                    }));
                                }
                            },
                            exchange.channel().eventLoop());
        });
    }

    /** No answer may pass for one of another history, or for whole if it is not. */
    private void guardAnswer(Exchange exchange) {
        Query query = new Query(exchange.request().uri());
        HistoryCheck.apply(histories.history(), query, exchange);
        if (!query.flag("follow") && !query.flag("bookmark")) {
            exchange.holdIfUnchunked(api.memory(MemoryUse.HTTP_LINES));
        }
    }

    private void onApiLoop(Exchange exchange, Principal user, Runnable task) {
        Channel channel = exchange.channel();
        EventLoop from = channel.eventLoop();
        EventLoop to = api.loop().eventLoop();
        if (to.inEventLoop()) {
            task.run();
            return;
        }
        Failure refusal = places.take(channel, user);
        if (refusal != null) {
            throw new WeftException(refusal);
        }
        Runnable arrive = () -> {
            if (to.register(channel).isSuccess()) {
                exchange.attempt(task);
            }
        };
        channel.deregister().addListener(left -> from.execute(() -> api.loop().execute(arrive)));
    }

    /** A revocation closes the connection also while it is idle after the exchange. */
    private CompletableFuture<Principal> identify(Exchange exchange) {
        CompletableFuture<Principal> known = new CompletableFuture<>();
        gate.check(new Hello("", Service.FRONT, 0, token(exchange.request())), exchange.tls(), new Gate.Visitor() {
            @Override
            public void admit(Principal principal) {
                known.complete(principal);
            }

            @Override
            public void refuse(Failure why) {
                Problem problem = why.code() == Failure.Code.DENIED ? Problem.UNAUTHENTICATED : Problem.UNAVAILABLE;
                if (!known.completeExceptionally(problem.because(why.message()))) {
                    exchange.channel().close();
                }
            }

            @Override
            public void whenGone(Runnable task) {
                exchange.whenSuperseded(task);
            }
        });
        return known;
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
}
