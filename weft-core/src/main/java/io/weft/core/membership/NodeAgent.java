package io.weft.core.membership;

import io.micrometer.core.instrument.Gauge;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.context.ClusterSettings;
import io.weft.core.context.FewestDescriptors;
import io.weft.core.context.SettingsInForce;
import io.weft.core.diagnosis.StageReporter;
import io.weft.core.history.GrantedEnds;
import io.weft.core.history.Lineage;
import io.weft.core.history.Rewinds;
import io.weft.core.history.Rollback;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.membership.MemberMessages.Joined;
import io.weft.core.membership.PeerMessages.CompareLeaders;
import io.weft.core.membership.PeerMessages.Leader;
import io.weft.core.membership.PeerMessages.Ping;
import io.weft.core.membership.PeerMessages.Pong;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Partner;
import io.weft.core.view.Tree;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.PrimaryNote;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's membership of the cluster. It owns what the node knows (its incarnation, the view and the root's leader) and
 * shares that with every loop. It serves {@code PEER} on a loop that does nothing else, so a busy role cannot make the
 * node look dead.
 */
public final class NodeAgent implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(NodeAgent.class);

    /** How long a process that has not joined waits for a leader that has all that it knows. */
    private static final long LATER_LEADER_NS = 10_000_000_000L;

    private final Host host;
    private final Loop loop;
    private final Loop controlLoop;
    private final Routes routes = new Routes();
    private final GrantedEnds granted = new GrantedEnds();
    private final OncePerTurn publish;
    private final ViewLog views;
    private final LeaderFinder finder;
    private final ViewFollower follower;
    private final ViewServer server;
    private final Joiner joiner;
    private final ClusterHandle own;
    private final ClusterHandle control;
    private final Watcher watcher;
    private final StallWitness stalls;
    private final HealthRelay health;
    private final StageReporter stages;
    private final List<ClusterHandle> handles = new ArrayList<>();
    private final List<Runnable> waitingForJoin = new ArrayList<>();
    private volatile ClusterHandle.Knowledge knowledge;
    private Loop.@Nullable Timer ticks;
    private Loop.@Nullable Timer laterLeaderDue;
    private Consumer<Leader> onHigherLeader = higher -> {};
    private long tickNs;
    private long tickedNs;
    private boolean started;
    private boolean halting;

    public NodeAgent(Host host) {
        Settings settings = host.settings();
        this.host = host;
        this.loop = host.newLoop("agent");
        this.controlLoop = host.newLoop("control");
        long timeoutNs = settings.get(ClusterSettings.FAILURE_TIMEOUT);
        this.publish = new OncePerTurn(loop, this::publish);
        this.views = new ViewLog(publish::request);
        LeaderTermWitness witness = new LeaderTermWitness(loop, views::view, this::hasFreshNews);
        this.finder = new LeaderFinder(loop, settings.get(NodeSettings.SEEDS), timeoutNs, publish::request, witness);
        this.follower = new ViewFollower(
                loop, settings.get(NodeSettings.NODE_ID), views, finder, host.historyGate(), this::haltForRecovery);
        this.server = new ViewServer(views, finder, routes);
        this.joiner = new Joiner(host, loop, timeoutNs, this::onGranted);
        this.knowledge = new ClusterHandle.Knowledge(joiner.self(), views.view(), finder.leader());
        this.own = new ClusterHandle(loop, () -> knowledge, this::doubtLeader, this::onStalled, granted);
        this.stalls = new StallWitness(own, timeoutNs, routes);
        this.watcher =
                new Watcher(own, timeoutNs, finder::onPong, host.metrics().timer("weft.node.ping.delay"));
        this.health = new HealthRelay(own, follower, new StatusService(settings, own), routes);
        this.stages = new StageReporter(own, host.metrics());
        this.control = handle(controlLoop);
    }

    public void start() {
        onJoined(() -> FewestDescriptors.keepReporting(cluster(controlLoop), host.fileDescriptors()));
        routes.onNotice(Ping.class, (session, ping) -> {
                    if (ping.incarnation() == joiner.granted()) {
                        session.tell(new Pong(finder.leader().leaderTerm()));
                    }
                })
                .onRequest(PeerMessages.AskProcess.class, (ask, reply) -> reply.send(joiner.process()))
                .onRequest(CompareLeaders.class, (compare, reply) -> reply.send(finder.onCompare(compare)))
                .onRequest(Dials.Dial.class, (dial, reply) -> Dials.answer(own, dial, reply::send))
                .onRequest(
                        RoundTrips.MeasureDelays.class,
                        (measure, reply) -> RoundTrips.measure(own, measure, reply::send));
        host.serve(Service.PEER, List.of(new Host.Lane(loop, routes)));
        Gauge.builder("weft.cluster.nodes.up", () -> count(Member::up)).register(host.metrics());
        Gauge.builder("weft.cluster.nodes.down", () -> count(member -> !member.up()))
                .register(host.metrics());
        loop.execute(() -> {
            started = true;
            SettingsInForce.follow(
                    own, host.settings(), inForce -> setTimeout(inForce.get(ClusterSettings.FAILURE_TIMEOUT)));
            publish.request();
        });
    }

    @Override
    public void onJoined(Runnable task) {
        loop.execute(() -> {
            waitingForJoin.add(task);
            publish.request();
        });
    }

    @Override
    public Cluster cluster(Loop on) {
        if (knowledge.self().incarnation() == 0) {
            throw new IllegalStateException("the node has not joined yet");
        }
        ClusterHandle handle = handle(on);
        handle.shareConnectionOf(control);
        return handle;
    }

    /** Any thread may ask. The answer comes on the agent's loop, within about two seconds. */
    public void askHealth(Consumer<Health> onHealth) {
        loop.execute(() -> health.ask(report ->
                onHealth.accept(new Health(own.self(), own.view().members().size(), report))));
    }

    /** See {@link ClusterView#format}. Any thread may ask. */
    public int format() {
        return knowledge.view().format();
    }

    /** Any thread may ask. */
    public ClusterView latestView() {
        return knowledge.view();
    }

    /** For any thread. Null until the cluster has one, which is after its upgrade. */
    public @Nullable Lineage lineage() {
        return knowledge.view().fact(Lineage.class);
    }

    /** Hands over shards and the root's lead, and leaves. {@code onDone} runs within a few seconds whatever happens. */
    public void depart(Runnable onDone) {
        loop.execute(() -> {
            joiner.stop();
            new GracefulShutdown(own, onDone).start();
        });
    }

    /** This node's voter has applied changes, which end in the given view. */
    public void onApplied(List<ViewChange> changes, ClusterView view) {
        loop.execute(() -> {
            if (!views.append(view.version() - changes.size(), changes)) {
                views.replace(view);
            }
        });
    }

    /** This node's voter leads. Until that ends, {@code onHigher} runs in each tick in which a higher leader term is known. */
    public void onLeading(Leader self, Consumer<Leader> onHigher) {
        loop.execute(() -> {
            onHigherLeader = onHigher;
            finder.announce(self, views.view());
            follower.setLeading(true);
        });
    }

    public void onLeadEnded() {
        loop.execute(() -> {
            follower.setLeading(false);
            finder.onLeadEnded();
        });
    }

    /** On the loop for control work that clients cause, and for starting roles. */
    public ClusterHandle control() {
        return control;
    }

    private ClusterHandle handle(Loop on) {
        ClusterHandle handle =
                new ClusterHandle(on, () -> knowledge, () -> loop.execute(this::doubtLeader), this::onStalled, granted);
        loop.execute(() -> {
            handles.add(handle);
            handle.queueUpdate();
        });
        return handle;
    }

    /** In a crowd the view takes a while to come, and the leader should not hold the join's connection meanwhile. */
    private void onGranted(Joined joined) {
        own.root().disconnectIfIdle();
        follower.onJoined(joined.ancestors());
        publish.request();
    }

    /** In a large cluster a node that hears the tree will hear of a new leader there. Only a shard cannot wait for that. */
    private void doubtLeader() {
        int node = knowledge.self().id();
        if (!Tree.mayBeLarge(views.view())
                || !follower.hasFreshNews()
                || views.view().shards().stream().anyMatch(shard -> shard.node() == node)) {
            finder.doubt();
        }
    }

    /** Any thread may call it. */
    private void onStalled(String address) {
        loop.execute(() -> stalls.suspect(address));
    }

    private boolean hasFreshNews() {
        return follower.hasFreshNews();
    }

    private long count(Predicate<Member> condition) {
        return knowledge.view().members().values().stream().filter(condition).count();
    }

    private void setTimeout(long timeoutNs) {
        if (tickNs != timeoutNs / Pinger.TICKS) {
            if (ticks != null) {
                ticks.cancel();
            }
            tickNs = timeoutNs / Pinger.TICKS;
            watcher.setTimeout(timeoutNs);
            stalls.setTimeout(timeoutNs);
            tickedNs = loop.nowNs();
            ticks = loop.every(tickNs, this::tick);
        }
    }

    /** A pause of this length can cost the node its shards or its incarnation, and nothing else would show why. */
    private void reportPause() {
        long lateNs = loop.nowNs() - tickedNs - tickNs;
        tickedNs = loop.nowNs();
        if (lateNs > 2 * tickNs && knowledge.self().up()) {
            LOG.info("Node {} did not run for {} ms", knowledge.self().id(), TimeUnit.NANOSECONDS.toMillis(lateNs));
        }
    }

    private void tick() {
        reportPause();
        finder.setSparing(Tree.mayBeLarge(views.view()));
        follower.tick();
        if (follower.isLeading()) {
            finder.keepAnnouncing(views.view());
            if (finder.leader().leaderTerm() > finder.toTell().leaderTerm()) {
                onHigherLeader.accept(finder.leader());
            }
        }
        server.send(follower.isInTouch());
        health.tick();
        if (knowledge.self().incarnation() != 0) {
            watcher.tick();
            stages.tick();
            if (!follower.hasFreshNews()) {
                stalls.suspect(finder.leader().address());
            }
        }
    }

    /** No earlier leader term can have reached the version at which a later one began, unless the root lost commits. */
    private boolean knowsWhatTheRootHasLost() {
        ClusterView view = views.view();
        return view.leaderTerm() < finder.leader().leaderTerm()
                && view.version() >= finder.leader().viewVersion();
    }

    /** If no recovery was the cause, the root was rolled back, and must stop the log. This node heeds no more news. */
    private void haltForRecovery() {
        haltForRecovery(0);
    }

    /**
     * @param heardTerm the leader term that lacks this node's view, if that is all the evidence, or 0. It may itself be the
     *     forgotten one, so a later leader puts this node where it would be had it never heard of that term
     */
    private void haltForRecovery(long heardTerm) {
        if (halting) {
            return;
        }
        halting = true;
        BooleanSupplier isOvertaken = () -> heardTerm != 0 && finder.leader().leaderTerm() > heardTerm;
        Rollback.report(
                loop,
                joiner.self().incarnation() == 0
                        ? null
                        : Rollback.reportOf(knowledge.view(), joiner.self().id(), heardTerm),
                () -> isOvertaken.getAsBoolean()
                        ? null
                        : new Endpoint(finder.leader().address(), Service.ROOT),
                () -> {
                    if (isOvertaken.getAsBoolean()) {
                        halting = false;
                        publish.request();
                    } else {
                        host.halt(
                                "the root has lost changes that this node has seen, or may have, as after `weft admin"
                                        + " recover` or a change of the voters' disks. Start this node again to go on without them");
                    }
                });
    }

    /**
     * A voter that has just started may hear of a leader that ran on other disks and is gone. Its own log then elects a later one.
     */
    private void awaitLaterLeader() {
        if (laterLeaderDue == null) {
            laterLeaderDue = loop.schedule(LATER_LEADER_NS, this::haltForRecovery);
        }
    }

    private void publish() {
        if (halting) {
            return;
        }
        if (knowledge.self().incarnation() != 0 && Rewinds.in(views.view()) != Rewinds.in(knowledge.view())) {
            halting = true;
            host.halt("the cluster is failing back, so what this node has in memory is out of date. Start it again");
            return;
        }
        if (granted.areForgottenIn(views.view())) {
            haltForRecovery();
            return;
        }
        if (knowsWhatTheRootHasLost()) {
            if (joiner.self().incarnation() == 0) {
                awaitLaterLeader();
            } else {
                haltForRecovery(finder.leader().leaderTerm());
            }
            return;
        }
        if (laterLeaderDue != null) {
            laterLeaderDue.cancel();
            laterLeaderDue = null;
        }
        // The leader can be found while the roles are still wired. A node that joined then would answer no ping.
        if (started) {
            joiner.check(views.view(), own);
        }
        ClusterHandle.Knowledge before = knowledge;
        if (joiner.self().incarnation() != 0
                && (before.self().incarnation() == 0
                        || before.view().facts() != views.view().facts())) {
            if (!views.view().hasFormat(Upgrade.OLDEST_SERVED_FORMAT)) {
                halting = true;
                host.halt(Upgrade.TOO_OLD);
                return;
            }
            Lineage lineage = Lineage.of(views.view(), host.settings().get(NodeSettings.CLUSTER_ID));
            History history = lineage.history();
            if (host.historyGate().history().anyBranch().excludes(history)) {
                haltForRecovery();
                return;
            }
            if (views.view().hasFormat(Upgrade.NEWEST_FORMAT) && !before.view().hasFormat(Upgrade.NEWEST_FORMAT)) {
                LOG.info("The cluster's upgrade has ended: it has format {}", Upgrade.NEWEST_FORMAT);
            }
            if (!history.equals(host.historyGate().history())) {
                LOG.info("Node {} has the history {}", joiner.self().id(), history);
            }
            Partner partner = Partner.in(views.view());
            host.historyGate().setPrimary(partner.role().isReadOnly() ? new PrimaryNote(partner.addresses()) : null);
            host.historyGate().enter(history, lineage.ancestors().isEmpty() ? 0 : lineage.firstSerial());
        }
        if (before.self() != joiner.self() || before.view() != views.view() || before.leader() != finder.leader()) {
            knowledge = new ClusterHandle.Knowledge(joiner.self(), views.view(), finder.leader());
            server.send(false);
            handles.forEach(ClusterHandle::queueUpdate);
            own.update();
            follower.connect();
        }
        if (knowledge.self().incarnation() != 0) {
            waitingForJoin.forEach(controlLoop::execute);
            waitingForJoin.clear();
        }
    }
}
