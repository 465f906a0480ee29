package io.weft.testing.cluster;

import io.micrometer.core.instrument.Meter;
import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.core.Node;
import io.weft.core.host.Settings;
import io.weft.core.root.Root;
import io.weft.core.view.GatheredShards;
import io.weft.core.view.PromotionHoles;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import io.weft.testing.sim.WorkCosts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster of production nodes in a {@link SimWorld}. Nodes count from 1, and the first 2f+1 are the voters. */
public final class SimCluster {
    /** Small enough for segments, checkpoints, snapshots and pages to turn over within seconds. */
    private static final Map<String, String> SMALL = Map.of(
            "cluster.id", "simulated",
            "lanes", "1",
            "relay.threads", "2",
            "shard.loops", "1",
            "segment.bytes", "64KiB",
            "shard.checkpoint.time", "1s",
            "root.snapshot.entries", "128",
            "index.page.spans", "4",
            "index.cache.bytes", "32KiB",
            "repair.delay", "1s");

    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final SimWorld world;
    private final String site;
    private final int faults;
    private final Map<String, String> common = new HashMap<>(SMALL);
    private final List<Map<String, String>> ownSettings = new ArrayList<>();
    private final Map<Integer, Node> started = new HashMap<>();
    private final Loop observer;
    private BiConsumer<SimHost, Node> onNode = (host, node) -> {};
    private List<String> partner = List.of();
    private Consumer<Root> onRoot = root -> {};

    /** Describes 2f+1 nodes with every default role. Nothing runs until {@link #start()}. */
    public SimCluster(long seed, int faults) {
        this(new SimWorld(seed), "n", faults);
    }

    private SimCluster(SimWorld world, String site, int faults) {
        this.world = world;
        this.site = site;
        this.faults = faults;
        this.observer = world.machine("observer:0").newLoop();
        for (int i = 0; i < 2 * faults + 1; i++) {
            addNode("broker,sequencer,root");
        }
        common.put("faults", String.valueOf(faults));
        common.put("seeds", String.join(",", addresses()));
    }

    /** Describes a standby with this cluster's common settings, whose machines' names begin with {@code name}. */
    public SimCluster standby(String name, int standbyFaults) {
        SimCluster standby = new SimCluster(world, name, standbyFaults);
        common.forEach(standby.common::putIfAbsent);
        return standby.set("cluster.id", name).set("follow", String.join(",", addresses()));
    }

    /** Changes a setting for every node, from its next start. */
    public SimCluster set(String key, String value) {
        common.put(key, value);
        return this;
    }

    public SimCluster set(int node, String key, String value) {
        ownSettings.get(node - 1).put(key, value);
        return this;
    }

    /** Hands over the root of each process that starts from now on. */
    public void onEachRoot(Consumer<Root> watch) {
        onRoot = watch;
    }

    /** Adds to each process from now on, just before its node starts. */
    public void onEachNode(BiConsumer<SimHost, Node> addition) {
        onNode = addition;
    }

    /** Describes one more node, and returns its id. */
    public int addNode(String roles) {
        int id = ownSettings.size() + 1;
        ownSettings.add(new HashMap<>(Map.of("node.id", String.valueOf(id), "listen", address(id), "roles", roles)));
        return id;
    }

    /** Creates the cluster, starts every node, and runs until a publish would succeed. */
    public SimCluster start() {
        ids().forEach(id -> run(id, initialized(id)));
        awaitStatus("the cluster has formed", report -> report.ready() && isEveryNodeUp(report));
        return this;
    }

    /** Creates the cluster, and starts no node. */
    public SimCluster init() {
        for (int id : ids()) {
            initialized(id);
            machine(id).kill();
        }
        return this;
    }

    private SimHost initialized(int id) {
        SimHost host = machine(id).start(settings(id));
        try {
            Node.init(host);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return host;
    }

    /** Starts a node that is not running, on whatever its disk holds. */
    public void start(int id) {
        run(id, machine(id).start(settings(id)));
    }

    /** Has a node hand over and exit, as on SIGTERM, and runs until it has. */
    public void stop(int id) {
        node(id).stop(() -> world.after(Duration.ZERO, machine(id)::kill));
        world.runUntil(
                "node " + id + " has stopped", PATIENCE, () -> !machine(id).isRunning());
    }

    /** The latest process of a node. */
    public Node node(int id) {
        return Objects.requireNonNull(started.get(id));
    }

    public SimWorld world() {
        return world;
    }

    public int faults() {
        return faults;
    }

    public List<Integer> ids() {
        return IntStream.rangeClosed(1, ownSettings.size()).boxed().toList();
    }

    public SimMachine machine(int id) {
        return world.machine(address(id));
    }

    public List<SimMachine> machines() {
        return ids().stream().map(this::machine).toList();
    }

    /** A client on a machine of its own. Use only its calls that do not block. */
    public Weft client(String name) {
        return client(name, "");
    }

    public Weft client(String name, String rack) {
        return Internals.on(
                List.of(clientMachine(name).newLoop()),
                Stream.concat(addresses().stream(), partner.stream()).toList(),
                rack);
    }

    /** Clients from now on are given these addresses too, as those of an application that is to outlast a switch. */
    public void tellClientsOf(List<String> addresses) {
        partner = addresses;
    }

    public SimMachine clientMachine(String name) {
        return world.machine(name + ":0");
    }

    /** Runs until a future is done, and returns or throws as {@code join} does. */
    public <T> T await(CompletableFuture<T> future) {
        world.runUntil("a call returns", PATIENCE, future::isDone);
        return future.join();
    }

    /** The status as a root leader gives it. It runs until there is one. */
    public Status.Report status() {
        return awaitStatus("the root has a leader", report -> report.rootLeader() != 0);
    }

    /** Runs until the leader has gathered the shards, as it does soon after a quiet cluster's restart. That gives each a new owner. */
    public void awaitGathered() {
        world.runUntil(
                "the shards are gathered",
                PATIENCE,
                () -> ids().stream()
                        .map(id -> node(id).view())
                        .allMatch(view -> view.shards().stream().allMatch(GatheredShards.in(view)::includes)));
    }

    /** What a position would be if no restore, recovery or promotion had left a hole in the log. */
    public long withoutHoles(long position) {
        Status.Holes holes = status().holes();
        List<Long> bounds = holes == null ? List.of() : holes.bounds();
        return new PromotionHoles(bounds.stream().mapToLong(Long::longValue).toArray()).messagesIn(0, position);
    }

    /** Asks the running nodes in turn, until one's status meets a condition. */
    public Status.Report awaitStatus(String what, Predicate<Status.Report> condition) {
        long endNs = world.nowNs() + PATIENCE.toNanos();
        Object last = "none";
        for (int turn = 0; world.nowNs() < endNs; turn++) {
            last = outcomeOf(turn % ownSettings.size() + 1, new Status());
            if (last instanceof Status.Report report && condition.test(report)) {
                return report;
            }
            world.run(Duration.ofMillis(50));
        }
        throw new AssertionError("seed " + world.seed() + ": waited in vain until " + what + "; last status: " + last);
    }

    /** Runs until every node is up, no voter waits, and every segment has f+1 copies. */
    public Status.Report awaitHealthy() {
        return awaitStatus(
                "the cluster is whole again",
                report -> report.ready()
                        && isEveryNodeUp(report)
                        && report.absentVoters().isEmpty()
                        && report.underReplicatedSegments() == 0);
    }

    /** The sum of a counter or gauge over the nodes' current processes. */
    public double metric(String name) {
        double sum = 0;
        for (SimMachine machine : machines()) {
            SimHost host = machine.host();
            for (Meter meter :
                    host == null ? List.<Meter>of() : host.metrics().find(name).meters()) {
                sum += meter.measure().iterator().next().getValue();
            }
        }
        return sum;
    }

    private boolean isEveryNodeUp(Status.Report report) {
        return report.nodes().stream().filter(node -> node.up()).count() == ownSettings.size();
    }

    /** Asks one node a client's question, which it must answer. */
    public <R> R ask(int id, Request<R> request) {
        Object outcome = AdminCalls.ask(request, sent -> outcomeOf(id, sent));
        if (outcome instanceof Failure failure) {
            throw new AssertionError(failure);
        }
        return Wire.replyType(request).cast(outcome);
    }

    private Object outcomeOf(int id, Request<?> request) {
        CompletableFuture<Object> answer = new CompletableFuture<>();
        observer.execute(() -> {
            Session session = Session.connect(observer, new Endpoint(address(id), Service.FRONT), new Routes());
            answer.thenRun(session::close);
            session.call(request, Duration.ofSeconds(2).toNanos(), answer::complete, answer::complete);
        });
        return await(answer);
    }

    private void run(int id, SimHost host) {
        host.newLoop("main").execute(() -> {
            Node node = new Node(host);
            started.put(id, node);
            onNode.accept(host, node);
            node.start(root -> {
                root.inspect(parts -> world.work(WorkCosts::commandNs));
                onRoot.accept(root);
            });
        });
    }

    public Settings settings(int id) {
        Map<String, String> values = new HashMap<>(common);
        values.putAll(ownSettings.get(id - 1));
        return new Settings(values);
    }

    public List<String> addresses() {
        return ids().stream().map(this::address).toList();
    }

    private String address(int id) {
        return site + id + ":7400";
    }
}
