package io.weft.testing.shard;

import io.weft.core.context.Cluster;
import io.weft.core.context.ShardRequests;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.EpochSource;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.SliceEntries;
import io.weft.core.epochlog.IndexServer;
import io.weft.core.host.Settings;
import io.weft.core.membership.NodeAgent;
import io.weft.core.shard.Descriptors;
import io.weft.core.view.ClusterView;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Service;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.shard.ScriptedBroker.Answer;
import io.weft.testing.shard.ScriptedBroker.Sent;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A simulated cluster, and one more node that runs a {@link ScriptedBroker} and follows the epochs. */
final class ShardRig {
    /** For tests of the link between a shard and the leader. */
    static final String SPREAD = "shard.gather.batches=0";

    private static final Duration PATIENCE = Duration.ofSeconds(60);

    final SimWorld world;
    ScriptedBroker broker;

    private final SimCluster nodes;
    private final List<Sent> log = new ArrayList<>();
    private Cluster probe;
    private long logEnd;
    private int faultsInProgress;

    /** Settings are given as {@code key=value}. */
    ShardRig(long seed, String... settings) {
        this(seed, 1, settings);
    }

    ShardRig(long seed, int faults, String... settings) {
        nodes = new SimCluster(seed, faults);
        world = nodes.world();
        nodes.addNode("broker,sequencer");
        for (String setting : settings) {
            nodes.set(setting.split("=")[0], setting.split("=")[1]);
        }
        nodes.start();
        startProbe();
        until("the probe has joined", () -> broker != null);
        // The root spreads the shards as nodes join.
        world.run(Duration.ofSeconds(3));
    }

    static Sent order(long publisher, long sequence, int messages) {
        return new Sent(Descriptors.ORDER, publisher, sequence, messages);
    }

    static Sent ask(long publisher, long sequence, int messages) {
        return new Sent(Descriptors.ASK, publisher, sequence, messages);
    }

    static Sent giveUp(long publisher, long sequence, int messages) {
        return new Sent(Descriptors.GIVE_UP, publisher, sequence, messages);
    }

    void until(String what, BooleanSupplier condition) {
        world.runUntil(what, PATIENCE, condition);
    }

    Sent send(Sent sent) {
        return broker.send(sent);
    }

    Answer answer(Sent unsent) {
        return lastAnswer(send(unsent));
    }

    Answer firstAnswer(Sent sent) {
        until("an answer to " + sent, () -> !sent.answers.isEmpty());
        return sent.answers.get(0);
    }

    Answer lastAnswer(Sent sent) {
        until("the last answer to " + sent, sent::isDone);
        return sent.last();
    }

    long open() {
        return ((OpenPublisher.Opened) open(new OpenPublisher("", world.random().nextLong(), 0, false))).publisher();
    }

    long openAwayFromRootLeader() {
        long publisher = open();
        return ownerOf(publisher) == rootLeader() ? openAwayFromRootLeader() : publisher;
    }

    OpenPublisher.Opened openNamed(String name, long replaces) {
        return (OpenPublisher.Opened)
                open(new OpenPublisher(name, world.random().nextLong(), replaces, true));
    }

    /** If the name is new, as the request expects, asks again with the revision for that, as a client does. */
    OpenPublisher.Result open(OpenPublisher request) {
        OpenPublisher.Result result = call(request.bucket(), new ShardRequests.Open(0, request));
        if (request.replaces() <= 0 && result instanceof OpenPublisher.Conflict conflict && conflict.current() < 0) {
            return open(new OpenPublisher(
                    request.name(), request.nonce(), conflict.current(), request.stopAtLoss(), request.term()));
        }
        return result;
    }

    <R> R call(int bucket, Request<R> request) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        broker.call(bucket, request, reply::complete, cause -> fail(reply, cause));
        return nodes.await(reply);
    }

    Failure.Code refusal(int bucket, Request<?> request) {
        CompletableFuture<Failure.Code> code = new CompletableFuture<>();
        broker.call(bucket, request, reply -> fail(code, reply), cause -> code.complete(cause.code()));
        return nodes.await(code);
    }

    <R> R askRoot(Request<R> request) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        probe.loop().execute(() -> probe.askRoot(request, reply::complete, cause -> fail(reply, cause)));
        return nodes.await(reply);
    }

    ClusterView view() {
        return probe.view();
    }

    SimMachine ownerOf(long publisher) {
        return nodes.machine(view().shardOf(Buckets.ofPublisher(publisher)).node());
    }

    SimMachine rootLeader() {
        return nodes.machine(nodes.status().rootLeader());
    }

    long metric(String name) {
        return (long) nodes.metric("weft.shard." + name);
    }

    /** The orders in the log, up to its end as the root has it now. */
    List<Sent> log() {
        long end = nodes.status().end();
        until("the epochs up to " + end + " have arrived", () -> logEnd >= end);
        return log;
    }

    List<Sent> seenLog() {
        return log;
    }

    void fault(Duration after, Runnable begin, Duration lasting, Runnable end) {
        faultsInProgress++;
        world.after(after, begin);
        world.after(after.plus(lasting), () -> {
            end.run();
            faultsInProgress--;
        });
    }

    void dropProposalsFrom(SimMachine machine) {
        world.network()
                .intercept(frame ->
                        frame.from() == machine && frame.service() == Service.ROOT ? Verdict.DROP : Verdict.DELIVER);
    }

    void restart(SimMachine machine) {
        nodes.start(nodes.machines().indexOf(machine) + 1);
    }

    void restartAll() {
        nodes.machines().forEach(SimMachine::cutPower);
        nodes.machines().forEach(this::restart);
    }

    void awaitAllUp() {
        until("the last fault has ended", () -> faultsInProgress == 0);
        nodes.awaitStatus(
                "all are up",
                report -> report.ready()
                        && report.underReplicatedSegments() == 0
                        && report.nodes().stream().allMatch(node -> node.up()));
    }

    private static void fail(CompletableFuture<?> future, Object unexpected) {
        future.completeExceptionally(new AssertionError("unexpected " + unexpected));
    }

    private void startProbe() {
        Map<String, String> values =
                new HashMap<>(nodes.machine(1).host().settings().values());
        values.putAll(Map.of("node.id", "99", "listen", "probe:7400", "roles", ""));
        SimHost host = world.machine("probe:7400").start(new Settings(values));
        host.newLoop("main").execute(() -> {
            NodeAgent agent = new NodeAgent(host);
            EpochSource epochs = IndexServer.start(host, agent);
            agent.start();
            agent.onJoined(host.newLoop("probe"), cluster -> {
                probe = cluster;
                broker = new ScriptedBroker(host, cluster);
                epochs.follow(cluster.loop(), 0, 0, Buckets.COUNT, new LogReader());
            });
        });
    }

    private final class LogReader implements EpochSource.Listener {
        @Override
        public void onEpoch(Epoch epoch) {
            Granted slice = new Granted();
            slice.start(epoch);
            while (slice.next()) {
                for (SliceEntries batch = slice.entries(); batch.next(); ) {
                    log.add(broker.senderOf(new RecordRef(batch.segment, batch.offset, batch.length)));
                }
            }
            logEnd = epoch.endPosition();
        }

        @Override
        public void onTrimmed() {
            throw new AssertionError("the log was trimmed");
        }
    }
}
