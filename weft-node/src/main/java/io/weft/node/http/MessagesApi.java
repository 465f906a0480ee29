package io.weft.node.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.core.Node;
import io.weft.core.context.ClusterSettings;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.publish.RelayedBatches;
import io.weft.protocol.quota.Direction;
import io.weft.protocol.quota.Throttle;
import io.weft.protocol.time.Times;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Publishing and reading over HTTP: what its requests share. They run on one loop, through one client. That has the node's
 * rights, so each request holds its caller to the caller's own rights and quota.
 */
public final class MessagesApi {
    static final String PATH = "/v1/messages";

    private static final String PUBLISHERS = "/v1/publishers/";
    private static final String GROUPS = "/v1/groups/";
    private static final Pattern COMMIT = Pattern.compile(GROUPS + "(.+)/commit");

    /** That of named publishers and groups. */
    private static final int FORMAT = RelayedBatches.FORMAT;

    private final Loop loop;
    private final Host host;
    private final Node node;
    private final Throttle publishQuota;
    private final Throttle readQuota;
    private final UserShares shares;
    private final Parsers parsers;
    private final UserClients clients;
    private final NamedPublishers named;
    private final Members members;
    private final AtomicLong readBytes = new AtomicLong();

    // Made when first needed, so that a node without such requests has no client.
    private @Nullable Weft weft;
    private @Nullable Publishing publishing;

    public MessagesApi(Host host, Node node) {
        this.node = node;
        this.host = host;
        loop = host.newLoop("http");
        publishQuota = new Throttle(loop, host.accounts(), Direction.PUBLISH);
        readQuota = new Throttle(loop, host.accounts(), Direction.READ);
        shares = new UserShares(loop);
        parsers = new Parsers(host, loop, memory(MemoryUse.HTTP_REQUESTS).limitBytes());
        clients = new UserClients(this::weft, this::newClient);
        named = new NamedPublishers(loop, this::weft, clients);
        members = new Members(loop, host.settings().get(NodeSettings.NODE_ID), node, this::weft);
    }

    /** For any thread, before the node stops. It completes when the members of groups have left, or after a second. */
    public CompletableFuture<?> stop() {
        CompletableFuture<Boolean> stopped = new CompletableFuture<>();
        loop.execute(() -> {
            loop.schedule(Times.CALL_NS, () -> stopped.complete(false));
            members.leaveAll().thenRun(() -> stopped.complete(true));
        });
        return stopped;
    }

    static boolean serves(String path) {
        return path.equals(PATH) || path.startsWith(PUBLISHERS) || path.startsWith(GROUPS);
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
        String path = new QueryStringDecoder(request.uri()).rawPath();
        WebPages.refuse(request, exchange.tls() != null);
        requireBegun();
        if (path.equals(PATH)) {
            requireMethod(exchange, "use POST to publish, and GET to read", HttpMethod.GET, HttpMethod.POST);
            return request.method().equals(HttpMethod.POST)
                    ? new PublishRequest(this, exchange)::start
                    : caller -> new ReadRequest(this, exchange, caller).start();
        } else if (path.startsWith(PUBLISHERS)) {
            return prepareName(exchange, Query.nameInPath(path.substring(PUBLISHERS.length())));
        }
        Matcher commit = COMMIT.matcher(path);
        if (!commit.matches()) {
            throw Problem.NOT_FOUND.because("there is no such path: use " + GROUPS + "GROUP/commit");
        }
        requireMethod(exchange, "use POST to commit", HttpMethod.POST);
        Query.requireNone(request.uri());
        String group = Query.nameInPath(commit.group(1));
        return new SmallRequest(exchange, (caller, body) -> {
            requireFormat();
            return members.commit(
                    caller, group, MemberReceipt.inBody(body), body.path("more").asBoolean());
        })::start;
    }

    /** Any other node waits until it has joined. A new standby joins only once it has reached its primary, and would refuse a change then. */
    private void requireBegun() {
        List<String> primary = host.settings().get(ClusterSettings.FOLLOW);
        if (!primary.isEmpty() && !host.historyGate().history().isKnown()) {
            throw Problem.UNAVAILABLE.because("this node is set to follow " + String.join(",", primary)
                    + ", and has not joined its cluster yet: see `weft status`");
        }
    }

    private Consumer<Principal> prepareName(Exchange exchange, String name) {
        requireMethod(exchange, "use POST to open a name", HttpMethod.POST);
        boolean acceptsRepeats = new Query(exchange.request().uri(), "accept_repeats").flag("accept_repeats");
        return new SmallRequest(exchange, (caller, body) -> {
            requireFormat();
            if (!body.isEmpty()) {
                throw Problem.INVALID.because("this takes no body: POST messages to " + PATH);
            }
            return named.open(caller, name, acceptsRepeats, exchange);
        })::start;
    }

    private static void requireMethod(Exchange exchange, String advice, HttpMethod... allowed) {
        if (!List.of(allowed).contains(exchange.request().method())) {
            exchange.answerHeaders()
                    .set(
                            HttpHeaderNames.ALLOW,
                            Stream.of(allowed).map(HttpMethod::name).collect(Collectors.joining(", ")));
            throw Problem.WRONG_METHOD.because(advice);
        }
    }

    void requireFormat() {
        if (node.format() < FORMAT) {
            throw Problem.UNAVAILABLE.because("named publishers and groups need this node to have joined its cluster,"
                    + " and every node to run release 0.6 or later: see `weft status`");
        }
    }

    boolean hasFormat(int format) {
        return node.format() >= format;
    }

    Loop loop() {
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
            weft = newClient();
            Internals.publishFor(weft, shares::storingUsers);
        }
        return weft;
    }

    private Weft newClient() {
        return Internals.inGateway(
                List.of(loop),
                NodeSettings.address(host.settings()),
                memory(MemoryUse.HTTP_READS),
                memory(MemoryUse.HTTP_BATCHES));
    }

    Parsers parsers() {
        return parsers;
    }

    UserClients clients() {
        return clients;
    }

    NamedPublishers named() {
        return named;
    }

    Members members() {
        return members;
    }

    Publishing publishing() {
        if (publishing == null) {
            publishing = new Publishing(weft(), loop);
            node.onTopicsDeleted(loop, publishing::forgetTopics);
        }
        return publishing;
    }
}
