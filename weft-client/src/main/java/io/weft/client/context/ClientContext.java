package io.weft.client.context;

import io.weft.protocol.front.Describe;
import io.weft.protocol.front.Describe.Topology;
import io.weft.protocol.lag.LagMessages.AskLags;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PrimaryNote;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Silences;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the publishers, readers and admin calls of one loop share: the cluster's topology, and a way to ask any node. All
 * but {@link #loop} is for that loop alone. Credentials belong to the loop, which presents them on each connection.
 */
public final class ClientContext {
    private static final long SEARCH_NS = 1_500_000_000L;

    /**
     * An idle client asks again after this long for each server, so that they cannot all be replaced unseen. What that costs a
     * server does not grow with the cluster.
     */
    private static final long WATCH_NS_A_SERVER = 4_000_000_000L;

    private static final int LEAST_WATCHED = 3;

    private final BoundLoop loop;
    private final Binding binding;
    private final String ownNode;
    private final List<String> seeds;
    private final FrontCalls calls;
    private final FrontCalls lagCalls;
    private final List<Runnable> listeners = new ArrayList<>();
    private volatile Topology topology = new Topology(-1, List.of(), 0, List.of());
    private volatile String rack = "";
    private Loop.@Nullable Timer watch;
    private List<String> movedTo = List.of();
    private boolean closed;
    private boolean refreshing;
    private boolean disputed;
    private boolean searching;
    private long nextRefreshNs = Long.MIN_VALUE;

    public ClientContext(Loop unbound, List<String> seeds, Binding binding) {
        this.loop = new BoundLoop(unbound, binding, this::onStranger, this::leavesFor);
        this.binding = binding;
        boolean inNode = binding.history().equals(History.NONE);
        this.ownNode = inNode ? seeds.get(0) : "";
        this.seeds = List.copyOf(seeds);
        this.calls = new FrontCalls(loop, silences(), Service.FRONT, new Describe(), seeds, inNode);
        this.lagCalls = new FrontCalls(
                loop, silences(), Service.LAG, new AskLags(List.of(), false, 0, false, false), seeds, inNode);
        calls.endAtStandbyIf(() -> !binding.keepsToPrimary());
        onHistoryEnded(this::close);
    }

    /** Whether it leaves a cluster that only serves readers for that one's primary. */
    public boolean keepsToPrimary() {
        return binding.keepsToPrimary();
    }

    public BoundLoop loop() {
        return loop;
    }

    /** All loops of a client have the same. */
    public Silences silences() {
        return binding.silences();
    }

    /** The address of the node that this client is a part of, or empty. */
    public String ownNode() {
        return ownNode;
    }

    /** Says which rack it runs in, before it is used. Any thread may call it. */
    public void setRack(String name) {
        rack = name;
    }

    /** Whether a server of the topology is known to be in this client's rack, which for a part of a node is that node's. */
    public Predicate<Describe.Server> sharesRack() {
        Map<String, String> racks = racksByAddress();
        String own = racks.getOrDefault(ownNode, rack);
        return server -> !own.isEmpty() && own.equals(racks.get(server.address()));
    }

    private Map<String, String> racksByAddress() {
        Map<String, String> racks = new HashMap<>();
        for (int i = 0; i < topology.racks().size(); i++) {
            racks.put(topology.servers().get(i).address(), topology.racks().get(i));
        }
        return racks;
    }

    /** The servers as last described. There are none before the first {@link #refresh} has ended. */
    public Topology topology() {
        return topology;
    }

    /** Runs a task on the loop once the cluster is found to have been replaced or recovered. Any thread may call it. */
    public void onHistoryEnded(Consumer<Failure> task) {
        binding.ended().thenAcceptAsync(task, loop);
    }

    /** Runs a task after each change of servers, until the returned one is run. */
    public Runnable onTopology(Runnable listener) {
        listeners.add(listener);
        return () -> listeners.remove(listener);
    }

    /** Has the cluster described again soon. Call it at any doubt: requests are merged and paced. */
    public void refresh() {
        if (!refreshing) {
            refreshing = true;
            long nowNs = loop.nowNs();
            loop.schedule(
                    Math.max(nextRefreshNs, nowNs) - nowNs,
                    () -> describe(Times.LONG_CALL_NS, described -> refreshed(), failure -> refreshed()));
        }
    }

    /** As {@link #refresh}, when a server knows otherwise. If nothing new is said, the next to be asked is another node. */
    public void dispute() {
        disputed = true;
        refresh();
    }

    /** Has the cluster described now. */
    public void describe(long timeoutNs, Consumer<Topology> onReply, Consumer<Failure> onFailure) {
        ask(new Describe(), timeoutNs, described -> onReply.accept(learn(described)), onFailure);
    }

    /**
     * Sends a request to the {@code FRONT} service of some node, and again to others after passing failures, until the
     * timeout. So it may take effect more than once. Exactly one callback follows.
     */
    public <R> void ask(Request<R> request, long timeoutNs, Consumer<R> onReply, Consumer<Failure> onFailure) {
        ask(request, timeoutNs, Times.SHORT_CALL_NS, onReply, onFailure);
    }

    /** The same, for a request that a healthy node may take up to {@code attemptNs} to answer. */
    public <R> void ask(
            Request<R> request, long timeoutNs, long attemptNs, Consumer<R> onReply, Consumer<Failure> onFailure) {
        ask(request, timeoutNs, attemptNs, () -> {}, onReply, onFailure);
    }

    /** The same, and {@code onDoubt} runs whenever a copy has been sent whose fate stays unknown. */
    <R> void ask(
            Request<R> request,
            long timeoutNs,
            long attemptNs,
            Runnable onDoubt,
            Consumer<R> onReply,
            Consumer<Failure> onFailure) {
        calls.start(request, timeoutNs, attemptNs, onDoubt, onReply, onFailure);
    }

    /** The same, for a request whose outcome does not matter. It keeps its turn behind any number of others that are answered. */
    public void askInTurn(Request<?> request, long timeoutNs, Runnable onEnded) {
        calls.startInTurn(request, timeoutNs, onEnded);
    }

    /** As {@link #ask}, for the {@code LAG} service. */
    public <R> void askLag(Request<R> request, long timeoutNs, Consumer<R> onReply, Consumer<Failure> onFailure) {
        lagCalls.start(request, timeoutNs, Times.RELAYED_CALL_NS, () -> {}, onReply, onFailure);
    }

    /** Fails the open requests, and all later ones. */
    public void close() {
        close(FrontCalls.CLOSED);
    }

    private void close(Failure cause) {
        closed = true;
        watchServers();
        calls.close(cause);
        lagCalls.close(cause);
    }

    /** One address may have gone to another cluster, or one node may lag. So the history ends only if no node has it. */
    private void onStranger(String finding) {
        if (searching) {
            return;
        }
        searching = true;
        Failure ending = new Failure(
                Failure.Code.OTHER_HISTORY,
                "the cluster has been replaced or recovered (" + finding
                        + "), so its positions may mean other messages: see `weft status`, and connect again");
        loop.execute(() -> describe(
                SEARCH_NS,
                found -> searching = false,
                failure -> binding.ended().complete(ending)));
    }

    /**
     * A client that was given the primary, or has known a cluster as that, takes no answer from a standby. Its servers stay until the
     * primary has described its own, whose versions are unrelated.
     */
    private boolean leavesFor(PrimaryNote primary) {
        List<String> addresses = primary.addresses();
        if (!ownNode.isEmpty() || addresses.isEmpty()) {
            return false;
        } else if (addresses.stream().anyMatch(seeds::contains)) {
            binding.keepToPrimary();
        }
        if (binding.keepsToPrimary() && !addresses.equals(movedTo)) {
            movedTo = addresses;
            topology = new Topology(-1, topology.servers(), topology.format(), topology.racks());
            calls.moveTo(addresses);
            lagCalls.moveTo(addresses);
        }
        if (binding.keepsToPrimary()) {
            refresh();
        }
        return binding.keepsToPrimary();
    }

    private void refreshed() {
        refreshing = false;
        nextRefreshNs = loop.nowNs() + Times.RETRY_NS + loop.random().nextLong(Times.RETRY_NS);
    }

    private void watchServers() {
        if (watch != null) {
            watch.cancel();
        }
        long pauseNs = Math.max(LEAST_WATCHED, topology.servers().size()) * WATCH_NS_A_SERVER;
        watch = closed ? null : loop.schedule(pauseNs, this::lookAtServers);
    }

    /** It leaves no connection open that was not. */
    private void lookAtServers() {
        Runnable then = calls.isConnected() ? () -> {} : calls::disconnectIfIdle;
        describe(Times.LONG_CALL_NS, described -> then.run(), failure -> watchServers());
    }

    private Topology learn(Topology described) {
        if (described.version() < topology.version()) {
            watchServers();
            calls.tryAnotherNode();
            return topology;
        }
        boolean changed = !described.servers().equals(topology.servers())
                || !described.racks().equals(topology.racks());
        topology = described;
        watchServers();
        if (disputed && !changed) {
            // A node that is cut off from the rest goes on describing what it last knew.
            calls.tryAnotherNode();
        }
        disputed = false;
        if (changed) {
            List<String> addresses = described.servers().stream()
                    .map(Describe.Server::address)
                    .distinct()
                    .toList();
            silences().setRacks(racksByAddress());
            calls.setServers(addresses);
            lagCalls.setServers(addresses);
            List.copyOf(listeners).forEach(Runnable::run);
        }
        return topology;
    }
}
