package io.weft.core.root;

import io.micrometer.core.instrument.Gauge;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.consensus.Consensus;
import io.weft.core.consensus.Consensus.Voter;
import io.weft.core.context.ClusterSettings;
import io.weft.core.context.SettingsInForce;
import io.weft.core.diagnosis.StageReporter.ReportStages;
import io.weft.core.epoch.LocalRoot;
import io.weft.core.epoch.Propose;
import io.weft.core.history.LeaderTerms;
import io.weft.core.history.Origin;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.membership.MemberMessages.Accuse;
import io.weft.core.membership.MemberMessages.AskHealth;
import io.weft.core.membership.MemberMessages.AskReport;
import io.weft.core.membership.MemberMessages.AskWaiting;
import io.weft.core.membership.MemberMessages.Heard;
import io.weft.core.membership.MemberMessages.ReportStall;
import io.weft.core.membership.MemberMessages.StepDown;
import io.weft.core.membership.MemberMessages.Waiting;
import io.weft.core.membership.NodeAgent;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.AdminMessages.Remove;
import io.weft.protocol.admin.ChangeMessages.ChangeCluster;
import io.weft.protocol.admin.ChangeMessages.Verdict;
import io.weft.protocol.admin.RecoveryMessages.AskRootRemains;
import io.weft.protocol.admin.RecoveryMessages.RootRemains;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The root role: a {@link RootMachine} on {@link Consensus}, the {@code ROOT} service, and the leader's work for as long as
 * this node leads. Add the parts, then start it.
 */
public final class Root implements Requests, LocalRoot {
    private static final Logger LOG = LoggerFactory.getLogger(Root.class);

    private final Host host;
    private final NodeAgent agent;
    private final Loop loop;
    private final int node;
    private final Routes routes = new Routes();
    private final RootMachine machine = new RootMachine();
    private final Members members = new Members(machine);
    private final Shards shards;
    private final Histories histories;
    private final AdminLedger ledger = new AdminLedger(machine);
    private final ViewFeed feed;
    private final Stalls stalls;
    private List<Voter> voters = List.of();
    private @Nullable LeaderTerm leaderTerm;
    private @Nullable VoterReplacer voterReplacer;
    private @Nullable FailureDetector failureDetector;
    private @Nullable TermAnnouncer announcer;
    private @Nullable AdminQueue adminQueue;

    public Root(Host host, NodeAgent agent) {
        this(host, agent, host.newLoop("root"));
        machine.observe(this::onApplied);
    }

    private Root(Host host, NodeAgent agent, Loop loop) {
        this.host = host;
        this.agent = agent;
        this.loop = loop;
        this.node = host.settings().get(NodeSettings.NODE_ID);
        this.shards = new Shards(machine, host.fileDescriptors());
        this.histories = new Histories(
                machine,
                members,
                shards,
                !host.settings().get(ClusterSettings.FOLLOW).isEmpty());
        this.feed = new ViewFeed(loop, machine, agent);
        this.stalls = new Stalls(loop, machine);
        add(members);
        add(shards);
        add(histories);
        add(ledger);
        new FaultsChanges(machine).register(this);
        add(new Rollbacks(machine, histories));
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public void beforeEpoch(Runnable task) {
        if (leaderTerm == null) {
            loop.afterTurn(task);
        } else {
            leaderTerm.beforeEpoch(task);
        }
    }

    @Override
    public void propose(Propose slice, Consumer<Propose.Grant> onGrant, Consumer<Failure> onFailure) {
        if (leaderTerm == null || histories.isPending()) {
            loop.execute(() -> onFailure.accept(LeaderTerm.NOT_LEADER));
        } else {
            leaderTerm.propose(slice, onGrant, onFailure);
        }
    }

    public RootState state() {
        return machine;
    }

    public Mirror mirror() {
        return new Mirror(machine, shards, histories, members.pairFormat);
    }

    /** From a command: begins a new history in which no position is given out again, and fences every shard. */
    public void branchHistory(long random) {
        histories.branch(random);
    }

    /** Every voter must add the same parts in the same order. */
    public <P extends RootPart> P add(P part) {
        machine.add(part);
        part.register(this);
        return part;
    }

    /** Adds parts through a function, which also serves to build the blank root in which a waiting log is previewed. */
    public void addAll(Consumer<Root> parts) {
        parts.accept(this);
        machine.setBlanks(() -> {
            Root blank = new Root(host, agent, loop);
            parts.accept(blank);
            return blank.machine;
        });
    }

    /** For the simulator: shows the parts to a check after every command, and after a snapshot is loaded. */
    public void inspect(Consumer<List<RootPart>> check) {
        machine.inspect(() -> check.accept(machine.parts()));
    }

    /** The entry that makes a backup's state that of a cluster with this id and origin. */
    public static byte[] restoredEntry(String clusterId, Origin origin) {
        List<Entry.Command> commands = List.of(
                Entry.Command.of(new Members.Restored(clusterId)),
                Entry.Command.of(new Histories.SetOrigin(origin, true)));
        return Entry.encode(1, 0, 0, Unpooled.EMPTY_BUFFER, 0, commands);
    }

    /** The whole state, as a snapshot holds it. */
    public byte[] snapshot() {
        ByteBuf out = Unpooled.buffer();
        machine.save(out);
        machine.blocks().forEach(out::writeBytes);
        return ByteBufUtil.getBytes(out);
    }

    public List<Integer> voters() {
        return voters.stream().map(Voter::node).toList();
    }

    /** {@code open} is called on the root's loop. */
    public void start(Function<Consensus.StateMachine, Consensus> open) {
        Gauge.builder("weft.root.leader", () -> leaderTerm == null ? 0 : 1).register(host.metrics());
        Gauge.builder("weft.root.epochs", machine::nextEpoch).register(host.metrics());
        Gauge.builder("weft.root.end", machine::end).register(host.metrics());
        loop.execute(() -> {
            // Loading the code for snapshots takes tens of milliseconds, which no epoch should wait for.
            machine.save(Unpooled.buffer());
            machine.blocks();
            Consensus consensus = open.apply(machine);
            machine.setRoom(consensus::roomBytes);
            route(consensus);
            consensus.onChange(() -> onConsensusChange(consensus));
            onConsensusChange(consensus);
            host.serve(Service.ROOT, List.of(new Host.Lane(loop, routes)));
        });
    }

    @Override
    public <R, Q extends Request<R>> void command(Class<Q> type, Function<Q, R> apply) {
        machine.addCommand(type, apply);
        onCommand(type, (Q request) -> request);
    }

    /** Routes a request, bare or under a ticket, that the leader turns into a command or throws a {@link Refusal} for. */
    private <R, Q extends Request<R>> void onCommand(Class<Q> type, Function<Q, Request<R>> toCommand) {
        ledger.accept(type, toCommand);
        onLeader(type, (LeaderTerm leading, Q request, Reply<R> reply) -> {
            try {
                leading.submit(toCommand.apply(request), reply::send, reply::fail);
            } catch (Refusal refusal) {
                reply.fail(refusal.failure());
            }
        });
    }

    @Override
    public <R, Q extends Request<R>> void query(Class<Q> type, Function<Q, R> answer) {
        onLeader(
                type,
                (LeaderTerm leading, Q request, Reply<R> reply) -> leading.barrier(passed -> {
                    try {
                        if (passed) {
                            reply.send(answer.apply(request));
                        } else {
                            reply.fail(LeaderTerm.NOT_LEADER);
                        }
                    } catch (Refusal refusal) {
                        reply.fail(refusal.failure());
                    }
                }));
    }

    @Override
    public Routes routes() {
        return routes;
    }

    private interface LeaderHandler<Q, R> {
        void handle(LeaderTerm leading, Q request, Reply<R> reply);
    }

    private <R, Q extends Request<R>> void onLeader(Class<Q> type, LeaderHandler<Q, R> handler) {
        routes.onRequest(type, (Q request, Reply<R> reply) -> {
            if (leaderTerm == null || histories.isPending()) {
                reply.fail(LeaderTerm.NOT_LEADER);
            } else {
                handler.handle(leaderTerm, request, reply);
            }
        });
    }

    private void route(Consensus consensus) {
        routes.onEncodedRequest(Propose.class, (ByteBuf proposal, Reply<Propose.Grant> reply) -> {
            if (leaderTerm == null || histories.isPending()) {
                reply.fail(LeaderTerm.NOT_LEADER);
            } else {
                leaderTerm.propose(proposal, reply);
            }
        });
        onLeader(
                Accuse.class,
                (LeaderTerm leading, Accuse report, Reply<Heard> reply) ->
                        reply.send(Objects.requireNonNull(failureDetector).hear(report)));
        onLeader(ReportStall.class, (LeaderTerm leading, ReportStall report, Reply<Done> reply) -> {
            stalls.hear(report);
            reply.send(new Done());
        });
        onLeader(
                ChangeCluster.class,
                (LeaderTerm leading, ChangeCluster change, Reply<Verdict> reply) ->
                        Objects.requireNonNull(adminQueue).add(change, reply));
        onLeader(LeaderTerms.Show.class, (LeaderTerm leading, LeaderTerms.Show shown, Reply<Done> reply) -> {
            Objects.requireNonNull(announcer).onShown(shown);
            reply.send(new Done());
        });
        onCommand(Remove.class, remove -> {
            if (isVoter(consensus, remove.node())) {
                throw new Refusal(
                        Failure.Code.INVALID,
                        "node " + remove.node()
                                + " is a root voter: add a node with the root role, and drain this one");
            }
            return new Members.Forget(remove.node());
        });
        StatusReporter reporter =
                new StatusReporter(loop, node, machine, members, shards, consensus, stalls, () -> voterReplacer);
        onLeader(
                AskReport.class,
                (LeaderTerm leading, AskReport ask, Reply<Status.Report> reply) ->
                        reporter.onAskReport(leading, reply));
        onLeader(
                AskHealth.class,
                (LeaderTerm leading, AskHealth ask, Reply<Status.Report> reply) ->
                        reporter.onAskHealth(leading, reply));
        onLeader(
                ReportStages.class,
                (LeaderTerm leading, ReportStages times, Reply<Done> reply) -> reporter.onStages(times, reply));
        routes.onRequest(
                AskWaiting.class,
                (ask, reply) -> reply.send(new Waiting(
                        node,
                        leaderTerm != null && histories.awaitsPrimary() ? partsWaitFor() : consensus.waitingFor())));
        VoterWait wait = new VoterWait(loop, consensus);
        wait.addRoutes(routes);
        consensus.onChange(wait::onConsensusChange);
        routes.onRequest(AskRootRemains.class, (AskRootRemains ask, Reply<RootRemains> reply) -> {
            RootMachine blank = Objects.requireNonNull(machine.blank());
            Consensus.LogEnd last = consensus.preview(blank);
            if (last == null) {
                reply.fail(Failure.Code.UNAVAILABLE, "node " + node + " does not wait with a log");
            } else {
                reply.send(new RootRemains(last.term(), last.index(), blank.end(), blank.wallMs()));
            }
        });
        routes.onRequest(StepDown.class, (stepDown, reply) -> {
            if (leaderTerm == null) {
                reply.send(new Done());
            } else {
                consensus.handOver(done -> reply.send(new Done()));
            }
        });
    }

    private String partsWaitFor() {
        return machine.parts().stream().map(RootPart::waitingFor).collect(Collectors.joining());
    }

    static boolean isVoter(Consensus consensus, int node) {
        return consensus.voters().stream().anyMatch(voter -> voter.node() == node);
    }

    private void onApplied(long entryId, List<Object> outcomes, List<ViewChange> changes) {
        if (leaderTerm != null) {
            leaderTerm.onApplied(entryId, outcomes);
        }
        if (!changes.isEmpty() || entryId == 0) {
            feed.add(changes);
            if (leaderTerm != null) {
                leaderTerm.viewChanged();
            }
        }
    }

    private void onConsensusChange(Consensus consensus) {
        voters = consensus.voters();
        if (consensus.isLeader() && leaderTerm == null) {
            lead(consensus);
        } else if (!consensus.isLeader() && leaderTerm != null) {
            LOG.info("Node {} no longer leads the root", node);
            LeaderTerm ended = leaderTerm;
            leaderTerm = null;
            ended.end();
            agent.onLeadEnded();
        }
    }

    private void lead(Consensus consensus) {
        LeaderTerm leading =
                new LeaderTerm(loop, consensus, machine, host.metrics().timer("weft.root.commit"));
        leaderTerm = leading;
        adminQueue = new AdminQueue(leading, ledger);
        histories.onElected(consensus);
        announcer = new TermAnnouncer(leading, machine, consensus, agent, host.settings());
        announcer.start();
        if (machine.view().hasFormat(Upgrade.OLDEST_SERVED_FORMAT)) {
            beginWork(consensus, leading);
        } else {
            raiseFormat(consensus, leading);
        }
    }

    /** Meanwhile the history is pending, so nobody is answered. */
    private void raiseFormat(Consensus consensus, LeaderTerm leading) {
        if (!machine.view().members().isEmpty()) {
            LOG.info(
                    "Raising the cluster's format from {} to {}", machine.view().format(), Upgrade.NEWEST_FORMAT);
        }
        int format = histories.awaitsPrimary() ? PairFormat.FIRST : Upgrade.NEWEST_FORMAT;
        leading.submit(new Members.RaiseUnserved(format), done -> beginWork(consensus, leading), failure -> {
            if (leading.isActive()) {
                loop.execute(() -> raiseFormat(consensus, leading));
            }
        });
    }

    private void beginWork(Consensus consensus, LeaderTerm leading) {
        Settings settings = SettingsInForce.over(host.settings(), machine.view());
        long timeoutNs = settings.get(ClusterSettings.FAILURE_TIMEOUT);
        FailureDetector detector = new FailureDetector(
                leading, machine, consensus, timeoutNs, host.metrics().counter("weft.root.deaths"));
        failureDetector = detector;
        detector.start();
        agent.onJoined(
                loop,
                cluster -> new SlowNodeDetector(leading, cluster, machine, consensus, detector, stalls, host).start());
        GatherPolicy policy = new GatherPolicy(
                settings.get(ClusterSettings.GATHER_BATCHES),
                host.memory(),
                shards.loads().totalBytes());
        Duty duty = Duty.of(machine, histories);
        if (duty != Duty.AWAIT_FIRST_CUT) {
            new ShardPlanner(leading, machine, shards, consensus, settings.get(ClusterSettings.SHARDS), policy).start();
        }
        VoterReplacer keeper = new VoterReplacer(
                leading, machine, members, consensus, settings.get(ClusterSettings.VOTER_REPLACE_AFTER));
        keeper.start();
        voterReplacer = keeper;
        SettingsInForce.Follower changes = new SettingsInForce.Follower(host.settings(), inForce -> {
            detector.setTimeout(inForce.get(ClusterSettings.FAILURE_TIMEOUT));
            keeper.setReplaceAfter(inForce.get(ClusterSettings.VOTER_REPLACE_AFTER));
        });
        leading.onViewChange(() -> changes.onView(machine.view()));
        machine.parts().stream().filter(duty::includes).forEach(part -> part.lead(leading));
        leading.onViewChange(() -> {
            if (leading.isActive() && Duty.of(machine, histories) != duty) {
                leading.end();
                lead(consensus);
            }
        });
    }
}
