package io.weft.node.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.weft.client.Weft;
import io.weft.core.Node;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.netty.NettyLoop;
import io.weft.protocol.quota.Direction;
import io.weft.protocol.quota.Throttle;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Publishing and reading over HTTP: what its requests share. They run on one loop, through one client. That client has the node's
 * rights, so each request holds its caller to the caller's own rights and quota.
 */
public final class MessagesApi {
    static final String PATH = "/v1/messages";

    private final NettyLoop loop;
    private final Host host;
    private final Node node;
    private final Throttle publishQuota;
    private final Throttle readQuota;
    private final UserShares shares;
    private final AtomicLong readBytes = new AtomicLong();

    // Made when first needed, so that a node without such requests has no client.
    private @Nullable Weft weft;
    private @Nullable Publishing publishing;

    public MessagesApi(Host host, Node node) {
        this.node = node;
        this.host = host;
        loop = (NettyLoop) host.newLoop("http");
        publishQuota = new Throttle(loop, host.accounts(), Direction.PUBLISH);
        readQuota = new Throttle(loop, host.accounts(), Direction.READ);
        shares = new UserShares(loop);
    }

    static void require(Principal caller, Principal.Right right, String topic) {
        if (!caller.may(right, topic)) {
            String flag = "--" + right.name().toLowerCase(Locale.ROOT);
            throw Problem.DENIED.because(
                    "these credentials lack the right " + flag + " " + topic + ": ask an admin for it");
        }
    }

    /** Checks a request's head, on the connection's loop. What it returns serves the request, on this API's loop. */
    Consumer<Principal> prepare(Exchange exchange) {
        HttpRequest request = exchange.request();
        if (isFromWebPage(request.headers())) {
            throw Problem.DENIED.because("web pages may not use this API: call it from your server");
        } else if (request.method().equals(HttpMethod.POST)) {
            return new PublishRequest(this, exchange)::start;
        } else if (request.method().equals(HttpMethod.GET)) {
            return caller -> new ReadRequest(this, exchange, caller).start();
        }
        exchange.answerHeaders().set(HttpHeaderNames.ALLOW, "GET, POST");
        throw Problem.WRONG_METHOD.because("use POST to publish, and GET to read");
    }

    /** A browser lends any page its place in the network and its sign-in. It adds these headers, and no page can take them off. */
    private static boolean isFromWebPage(HttpHeaders headers) {
        return headers.contains(HttpHeaderNames.ORIGIN)
                || !headers.get("sec-fetch-site", "none").equals("none");
    }

    NettyLoop loop() {
        return loop;
    }

    MemoryShare memory(MemoryUse use) {
        return host.memory().share(use);
    }

    /** Open reads may take half of the requests' share, whatever bodies hold. */
    void takeForRead(int bytes) {
        MemoryShare requests = memory(MemoryUse.HTTP_REQUESTS);
        if (readBytes.get() + bytes > requests.limitBytes() / 2) {
            throw ApiException.noRoom(requests);
        }
        readBytes.addAndGet(bytes);
        requests.take(bytes);
    }

    void giveBackForRead(int bytes) {
        readBytes.addAndGet(-bytes);
        memory(MemoryUse.HTTP_REQUESTS).giveBack(bytes);
    }

    long bodyBytes() {
        return memory(MemoryUse.HTTP_REQUESTS).usedBytes() - readBytes.get();
    }

    Throttle publishQuota() {
        return publishQuota;
    }

    Throttle readQuota() {
        return readQuota;
    }

    UserShares shares() {
        return shares;
    }

    Weft weft() {
        if (weft == null) {
            weft = Weft.inGateway(
                    List.of(loop),
                    NodeSettings.address(host.settings()),
                    memory(MemoryUse.HTTP_READS),
                    memory(MemoryUse.HTTP_BATCHES));
            weft.publishFor(shares::storingUsers);
        }
        return weft;
    }

    Publishing publishing() {
        if (publishing == null) {
            publishing = new Publishing(weft(), loop);
            node.onTopicsDeleted(loop, publishing::forgetTopics);
        }
        return publishing;
    }
}
