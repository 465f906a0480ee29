package io.weft.testing.root;

import io.weft.core.api.Front;
import io.weft.core.consensus.RaftConsensus;
import io.weft.core.context.Cluster;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Settings;
import io.weft.core.membership.NodeAgent;
import io.weft.core.root.Root;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.protocol.admin.AdminMessages.Remove;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Request;
import io.weft.testing.cluster.AdminCalls;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Simulated nodes that run only the agent, the front and the root. In place of a sequencer, each has a {@link Proposer},
 * and every grant that any of them gets is checked against all the others.
 */
final class ControlCluster {
    final SimWorld world;
    final GrantBook grants = new GrantBook();
    private final int size;
    private final int voters;
    private final Map<String, String> extra;
    private final Map<Integer, NodeAgent> agents = new HashMap<>();
    private final Map<Integer, Cluster> handles = new HashMap<>();
    private final Loop client;
    private int racks = 25;

    /** The first {@code voters} nodes vote. Settings in {@code extra} go to every node. */
    ControlCluster(long seed, int size, int voters, Map<String, String> extra) {
        this.world = new SimWorld(seed);
        this.size = size;
        this.voters = voters;
        this.extra = extra;
        this.client = world.machine("client:0").newLoop();
    }

    static ControlCluster started(long seed, int size, int voters, Map<String, String> extra) {
        return new ControlCluster(seed, size, voters, extra).startAll();
    }

    ControlCluster inRacks(int count) {
        racks = count;
        return this;
    }

    ControlCluster startAll() {
        ids().forEach(this::create);
        awaitAllUp();
        world.run(Duration.ofSeconds(1));
        return this;
    }

    List<Integer> ids() {
        return IntStream.rangeClosed(1, size).boxed().toList();
    }

    SimMachine machine(int node) {
        return world.machine("node" + node + ":7400");
    }

    List<SimMachine> machines(Predicate<Integer> which) {
        return ids().stream().filter(which).map(this::machine).toList();
    }

    /** The first start, with the explicit init that a first voter needs. */
    void create(int node) {
        try {
            RaftConsensus.init(machine(node).disk().folder("root"), settings(node));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        start(node);
    }

    void start(int node) {
        SimHost host = machine(node).start(settings(node));
        handles.remove(node);
        host.newLoop("main").execute(() -> {
            NodeAgent agent = new NodeAgent(host);
            agents.put(node, agent);
            Front front = new Front(host, agent);
            // A whole node first checks what a removal does to the cluster's settings, which these nodes do not have.
            front.forwardAdmin(Remove.class, request -> request);
            front.start();
            if (host.settings().get(NodeSettings.ROLES).contains(Role.ROOT)) {
                Root root = new Root(host, agent);
                root.start(machine -> RaftConsensus.start(host, root.loop(), machine));
            }
            agent.start();
            agent.onJoined(host.newLoop("sequencer"), cluster -> {
                handles.put(node, cluster);
                Proposer.start(host, cluster, world, grants);
            });
        });
    }

    /** Two nodes beyond the voters are spares. */
    private Settings settings(int node) {
        Map<String, String> values = new HashMap<>(extra);
        values.put("cluster.id", "test");
        values.put("node.id", String.valueOf(node));
        values.put("listen", machine(node).address());
        values.put("rack", "rack" + (node - 1) % racks);
        values.put("faults", String.valueOf(voters / 2));
        values.put("roles", node <= voters + 2 ? "broker,sequencer,root" : "broker,sequencer");
        values.put(
                "seeds",
                machines(id -> id <= voters).stream().map(SimMachine::address).collect(Collectors.joining(",")));
        values.put("root.snapshot.entries", "256");
        return new Settings(values);
    }

    NodeAgent agent(int node) {
        return agents.get(node);
    }

    /** The latest view that any node has. */
    ClusterView view() {
        return handles.values().stream()
                .map(Cluster::view)
                .max(Comparator.comparingLong(ClusterView::version))
                .orElse(ClusterView.EMPTY);
    }

    ClusterView viewAt(int node) {
        return handles.containsKey(node) ? handles.get(node).view() : ClusterView.EMPTY;
    }

    Member member(int node) {
        return view().members().get(node);
    }

    List<Long> incarnations(Predicate<Integer> which) {
        return view().members().values().stream()
                .filter(member -> which.test(member.id()))
                .map(member -> member.up() ? member.incarnation() : -1)
                .toList();
    }

    /** Runs in steps, for conditions that are too dear to test after every event. Returns how long it took. */
    Duration await(String what, Duration limit, BooleanSupplier condition) {
        long startNs = world.nowNs();
        while (!condition.getAsBoolean()) {
            if (world.nowNs() - startNs > limit.toNanos()) {
                throw new AssertionError("seed " + world.seed() + ": waited " + limit + " in vain until " + what);
            }
            world.run(Duration.ofMillis(5));
        }
        return Duration.ofNanos(world.nowNs() - startNs);
    }

    Duration awaitAllUp() {
        return await("all nodes are up", Duration.ofSeconds(20), () -> {
            ClusterView view = view();
            return !view.shards().isEmpty()
                    && ids().stream()
                            .allMatch(id -> handles.containsKey(id)
                                    && view.isUp(id, handles.get(id).self().incarnation()));
        });
    }

    /** Returns the reply or the failure. */
    Object ask(int node, Request<?> request) {
        return AdminCalls.ask(request, sent -> send(node, sent));
    }

    private Object send(int node, Request<?> request) {
        List<Object> outcome = new ArrayList<>();
        Endpoint front = new Endpoint(machine(node).address(), Service.FRONT);
        client.execute(() -> OneCall.send(client, front, request, 10_000_000_000L, outcome::add, outcome::add));
        world.runUntil("node " + node + " answers", Duration.ofSeconds(11), () -> !outcome.isEmpty());
        return outcome.get(0);
    }

    Status.Report status(int node) {
        return (Status.Report) ask(node, new Status());
    }

    int leader() {
        return status(ids().stream()
                        .filter(id -> machine(id).isRunning())
                        .findFirst()
                        .orElseThrow())
                .rootLeader();
    }

    /** The longest time that any bucket goes without a grant, from now until the duration has passed. */
    Duration longestStall(Duration duration) {
        grants.startWatch(world.nowNs());
        world.run(duration);
        return grants.longestStall(world.nowNs());
    }
}
