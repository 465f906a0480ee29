package io.weft.node.http;

import io.weft.core.host.NodeSettings;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.netty.Gate;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Serves the HTTP API on each node of a simulated cluster, with the production classes from the bytes of a request on. Make it before the start. */
public final class SimHttp {
    private final SimCluster cluster;
    private final Map<Integer, Server> servers = new HashMap<>();
    private final Map<String, Principal> tokens = new HashMap<>(Map.of("", Principal.TRUSTED));
    private final List<SimCall> open = new ArrayList<>();

    record Server(SimHost host, ApiHandler handler) {}

    public SimHttp(SimCluster cluster) {
        this.cluster = cluster;
        Gate gate = (hello, tls, visitor) -> visitor.admit(tokens.get(hello.token()));
        cluster.onEachNode((host, node) -> servers.put(
                host.settings().get(NodeSettings.NODE_ID),
                new Server(
                        host,
                        new ApiHandler(
                                new MessagesApi(host, node),
                                host.historyGate(),
                                new Callers(gate),
                                (exchange, user, task) -> task.run()))));
    }

    CompletableFuture<?> stop(int node) {
        return servers.get(node).handler().api().stop();
    }

    /** Its token is its name. */
    void add(Principal user) {
        tokens.put(user.name(), user);
    }

    public SimCall post(int node, String target, String body) {
        return call(node, "", "POST", target, body);
    }

    public SimCall get(int node, String target) {
        return call(node, "", "GET", target, "");
    }

    public SimCall commit(int node, String group, String receipt) {
        return post(node, "/v1/groups/" + group + "/commit", "{\"receipt\":\"" + receipt + "\"}");
    }

    /** The same from a paced member that wants more at once. */
    public SimCall commitForMore(int node, String group, String receipt) {
        return post(node, "/v1/groups/" + group + "/commit", "{\"receipt\":\"" + receipt + "\",\"more\":true}");
    }

    /** As when the clients' processes end. */
    public void closeAll() {
        open.forEach(SimCall::close);
    }

    /** Where reading had got to, which a real client is not told. */
    public static long positionOf(String receipt) {
        return MemberReceipt.parse(receipt).position();
    }

    SimCall call(int node, String token, String method, String target, String body, String... headers) {
        open.removeIf(SimCall::isOver);
        SimCall call = new SimCall(cluster.world(), servers.get(node));
        open.add(call);
        call.send(
                method + " " + target + " HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n"
                        + Stream.of(headers).map(header -> header + "\r\n").collect(Collectors.joining()),
                body);
        return call;
    }
}
