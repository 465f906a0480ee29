package io.weft.core.recovery;

import io.netty.buffer.ByteBuf;
import io.weft.core.api.FrontRoutes;
import io.weft.core.archive.ArchiveRegistry;
import io.weft.core.archive.ArchiveRepair;
import io.weft.core.catalog.Catalog;
import io.weft.core.catalog.GivenUp;
import io.weft.core.catalog.Losses;
import io.weft.core.context.Agent;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.epochlog.EpochLog;
import io.weft.core.epochlog.EpochSalvage;
import io.weft.core.epochlog.Substitutes;
import io.weft.core.history.Lineage;
import io.weft.core.history.Rollback;
import io.weft.core.history.UnconfirmedLoss;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Steps;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.Root;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.shard.Checkpoints;
import io.weft.core.shard.CountsSetBack;
import io.weft.core.shard.LostCounts;
import io.weft.core.shard.ShardState;
import io.weft.core.topicindex.IndexSalvage;
import io.weft.core.topicindex.TopicIndex;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.AdminMessages.AcceptRepeats;
import io.weft.protocol.admin.RecoveryMessages.Consent;
import io.weft.protocol.admin.RecoveryMessages.PlanRecovery;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.admin.RecoveryMessages.RecoveryState;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way on after segments have lost all their copies. The leader makes an {@link RecoveryPlanner}, and if the operator accepts
 * its plan, one command gives up what is lost and begins a new history.
 *
 * <p>It keeps true that nothing is given up which the plan did not name: the command is refused if a broker has come
 * back, or a checkpoint or the directory has changed under it. No position is given out again.
 */
public final class Recovery implements RootPart {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final Failure CHANGED =
            new Failure(Failure.Code.FENCED, "the cluster has changed since the plan was made");
    private static final long TIDY_NS = 10_000_000_000L;

    private final Host host;
    private final Agent agent;
    private final Root root;
    private final RootState state;
    private final Catalog catalog;
    private final Checkpoints checkpoints;
    private final EpochLog log;
    private final TopicIndex index;
    private final ArchiveRegistry archive;
    private final ShardState<?> tenant;
    private @Nullable Leadership leadership;
    private @Nullable Loop worker;
    private @Nullable Job job;

    /** {@code random} makes the new history's id. */
    @Tag(0x7F26E1AC)
    record GiveUp(
            History ending,
            long random,
            List<GivenUp.Cut> cuts,
            EpochSalvage.Mend epochs,
            List<Checkpoints.Rebuilt> buckets,
            UnconfirmedLoss unconfirmed)
            implements Request<Done>, Upgrade.Required {}

    /** The same, for a recovery that gives up messages, with the names whose counts include some, and from format 4 on the first position. */
    @Tag(0x2F6A91C8)
    record GiveUpAndSetBack(
            GiveUp giveUp, CountsSetBack counts, @Added long firstLost) implements Request<Done>, Upgrade.Format3 {}

    /** The same with plans for the topic index, and for the archive if that is used. {@code counts} is null if no message is given up. */
    @Tag(0xC4A6E504)
    record GiveUpAndMend(
            GiveUp giveUp,
            @Nullable CountsSetBack counts,
            long firstLost,
            ArchiveRepair.@Nullable Mend archive,
            IndexSalvage.Mend index,
            LostCounts lostCounts,
            Substitutes substitutes)
            implements Request<Done>, Upgrade.Format5 {}

    /** Drops the {@link UnconfirmedLoss} fact, unless there has been another recovery since it was shown. */
    @Tag(0x52E07B19)
    record ConfirmLoss(History shownIn) implements Request<Done>, Upgrade.Required {}

    /** Drops the {@link LostCounts} fact. */
    @Tag(0x73A0E58C)
    record ForgetLostCounts() implements Request<Done>, Upgrade.Format5 {}

    /** Drops the {@link GivenUp} fact if nothing that is kept refers to it. */
    @Tag(0x1BFC682B)
    record ForgetGivenUp() implements Request<Done>, Upgrade.Required {}

    public Recovery(
            Host host,
            Agent agent,
            Root root,
            Catalog catalog,
            Checkpoints checkpoints,
            EpochLog log,
            TopicIndex index,
            ArchiveRegistry archive,
            ShardState<?> tenant) {
        this.host = host;
        this.agent = agent;
        this.root = root;
        this.state = root.state();
        this.catalog = catalog;
        this.checkpoints = checkpoints;
        this.log = log;
        this.index = index;
        this.archive = archive;
        this.tenant = tenant;
    }

    public static void addFrontRoutes(FrontRoutes front) {
        front.onRequest(PlanRecovery.class, FrontRoutes.asAdmin(request -> request));
        front.onChange(AcceptRepeats.class, (cluster, request, change) -> change.submit(new ForgetLostCounts()));
    }

    @Override
    public String name() {
        return "recovery";
    }

    @Override
    public void register(Requests requests) {
        requests.query(PlanRecovery.class, this::onAsked);
        requests.command(GiveUp.class, command -> giveUp(command, null, state.end(), null, null, null));
        requests.command(
                GiveUpAndSetBack.class,
                command -> giveUp(command.giveUp, command.counts, command.firstLost, null, null, null));
        requests.command(GiveUpAndMend.class, command -> {
            giveUp(
                    command.giveUp,
                    command.counts,
                    command.counts == null ? state.end() : command.firstLost,
                    command.archive,
                    command.index,
                    command.substitutes);
            state.change(ViewChange.FactSet.of(command.lostCounts.addedTo(state.view())));
            return new Done();
        });
        requests.command(SubstituteWriter.KeepSubstitutes.class, keep -> {
            refuseUnless(keep.records().stream().allMatch(record -> catalog.isOpen(record.segment())));
            keep.records().forEach(record -> catalog.referenceSubstitute(record, keep.end() - 1));
            return new Done();
        });
        requests.command(ForgetLostCounts.class, forget -> {
            state.change(ViewChange.FactSet.of(LostCounts.NONE));
            return new Done();
        });
        requests.command(ConfirmLoss.class, confirm -> {
            refuseUnless(confirm.shownIn.equals(historyIn(state.view())));
            state.change(ViewChange.FactSet.of(UnconfirmedLoss.NONE));
            return new Done();
        });
        requests.command(ForgetGivenUp.class, forget -> {
            if (isOutlived()) {
                state.change(ViewChange.FactSet.of(GivenUp.NOTHING));
                announce(Substitutes.NONE);
            }
            return new Done();
        });
    }

    @Override
    public String waitingFor() {
        return UnconfirmedLoss.in(state.view()).buckets().length == 0 ? "" : UnconfirmedLoss.WAITING_FOR;
    }

    @Override
    public void lead(Leadership leaderTerm) {
        leadership = leaderTerm;
        leaderTerm.onEnd(this::dropJob);
        leaderTerm.every(TIDY_NS, () -> {
            if (isOutlived()) {
                leaderTerm.submit(new ForgetGivenUp());
            }
            if (job != null && root.loop().nowNs() - job.askedNs > 6 * TIDY_NS) {
                dropJob();
            }
        });
    }

    private boolean isOutlived() {
        GivenUp given = GivenUp.of(state.view());
        return given.segments().length > 0
                && state.view().start() >= given.endPosition()
                && log.firstEpoch() >= given.endEpoch();
    }

    private RecoveryState onAsked(PlanRecovery request) {
        long nowNs = root.loop().nowNs();
        if (job == null || job.ticket != request.ticket() || job.isOutdated()) {
            if (request.consent() != Consent.NONE) {
                throw new Refusal(Failure.Code.FENCED, "the root has a new leader, or somebody else has asked since");
            }
            String obstacle = obstacle(nowNs);
            if (!obstacle.isEmpty()) {
                return new RecoveryState("waiting for " + obstacle);
            }
            dropJob();
            job = new Job(request.ticket());
        }
        job.askedNs = nowNs;
        if (job.applied == null || job.isWorking()) {
            archive.mending().pauseJobs();
        }
        return job.answer(request.consent());
    }

    private String obstacle(long nowNs) {
        if (state.view().fact(Lineage.class) == null) {
            throw new Refusal(Failure.Code.INVALID, Upgrade.UNFINISHED.message());
        }
        Rollback rollback = Rollback.in(state.view());
        if (rollback != null) {
            // A plan could not name what the root has forgotten.
            throw new Refusal(Failure.Code.INVALID, "the cluster waits for " + rollback.waitingFor());
        }
        // A plan that nobody asks about any more makes way for another.
        if (job != null && job.isWorking() && nowNs - job.askedNs < Times.IDLE_NS) {
            return "another planner to end";
        }
        Member self = state.view().members().get(state.view().leader());
        return self == null || !self.up()
                ? "the leader's node to join"
                : catalog.losses().unsettled();
    }

    private void dropJob() {
        if (job != null) {
            job.close();
            job = null;
        }
    }

    private Done giveUp(
            GiveUp command,
            @Nullable CountsSetBack counts,
            long firstLost,
            ArchiveRepair.@Nullable Mend mend,
            IndexSalvage.@Nullable Mend samples,
            @Nullable Substitutes substitutes) {
        boolean bearsOnArchive = counts != null
                || (mend != null && !mend.isEmpty())
                || command.cuts.stream().anyMatch(cut -> catalog.isOfArchive(cut.segment()));
        refuseUnless(command.ending.equals(historyIn(state.view()))
                && command.cuts.stream().noneMatch(cut -> catalog.losses().isHeld(cut.segment()))
                && log.canMend(command.epochs)
                && (mend == null || !bearsOnArchive || archive.mending().isCurrent(mend))
                && (samples == null || index.canMend(samples))
                && checkpoints.canReplace(command.buckets));
        state.change(ViewChange.FactSet.of(command.unconfirmed));
        if (mend == null) {
            archive.onRecovery(command.cuts);
        }
        catalog.losses().cut(command.cuts);
        log.mend(command.epochs);
        if (samples != null) {
            index.mend(samples);
        }
        // No index server may show the new holes without these.
        if (substitutes != null) {
            announce(substitutes);
        }
        state.change(
                ViewChange.FactSet.of(GivenUp.of(state.view()).plus(command.cuts, state.end(), state.nextEpoch())));
        root.branchHistory(command.random);
        checkpoints.replace(command.buckets, state.nextEpoch());
        index.onRecovered(
                firstLost,
                mend == null || mend.holes().isEmpty()
                        ? Long.MAX_VALUE
                        : mend.holes().get(0).first(),
                Math.max(state.view().start(), mend == null ? 0 : mend.nextLocalStart()));
        if (mend != null) {
            archive.mending().apply(mend);
        }
        if (counts != null) {
            state.change(ViewChange.FactSet.of(counts.inHistoryOf(state.view())));
        }
        return new Done();
    }

    private void announce(Substitutes substitutes) {
        if (!substitutes.equals(Substitutes.in(state.view()))) {
            state.change(ViewChange.FactSet.of(substitutes));
        }
    }

    private static void refuseUnless(boolean current) {
        if (!current) {
            throw new Refusal(CHANGED.code(), CHANGED.message());
        }
    }

    private static History historyIn(ClusterView view) {
        return Objects.requireNonNull(view.fact(Lineage.class)).history();
    }

    /** Each recovery takes effect in its own entry. */
    @Override
    public void onWentBack(WayBack way) {}

    /** All its state is in the view. */
    @Override
    public void save(ByteBuf out) {}

    @Override
    public void load(ByteBuf in) {}

    /** One inquiry as the root's loop sees it. */
    private final class Job {
        final long ticket;
        long askedNs;
        private final Loop loop;
        private final ClusterView studied = state.view();
        private final CompletableFuture<RecoveryPlanner> planner;
        private final CompletableFuture<RecoveryPlan> plan;
        private @Nullable CompletableFuture<Done> applied;

        Job(long ticket) {
            this.ticket = ticket;
            List<Losses.Listed> segments = catalog.losses().list();
            RecoveryPlanner.Taken taken = new RecoveryPlanner.Taken(
                    state.view(),
                    state.end(),
                    state.nextEpoch(),
                    segments,
                    log.take(),
                    checkpoints.all(),
                    index.firstSamples(),
                    archive.mending().take(segments),
                    catalog.hasPins());
            if (worker == null) {
                worker = host.newLoop("recovery");
            }
            Loop on = worker;
            this.loop = on;
            this.planner = new CompletableFuture<>();
            agent.onJoined(on, cluster -> planner.complete(new RecoveryPlanner(host, cluster, tenant, taken)));
            this.plan = planner.thenComposeAsync(RecoveryPlanner::plan, on);
        }

        boolean isWorking() {
            return !plan.isDone() || (applied != null && !applied.isDone());
        }

        /** Checkpoints and trims go on, and may delete a segment that it had yet to read. */
        boolean isOutdated() {
            return plan.isDone()
                    && plan.handle((made, thrown) -> thrown == null
                                    ? applied == null && planner.join().isRefilled(archive.mending())
                                    : Steps.cause(thrown).code() == Failure.Code.TRIMMED)
                            .getNow(false);
        }

        RecoveryState answer(Consent consent) {
            if (!plan.isDone() || isOutdated()) {
                return new RecoveryState("reading what is left");
            }
            RecoveryPlan made = outcome(plan);
            if (consent == Consent.NONE
                    && archive.mending().refill(planner.join().refills())) {
                return new RecoveryState("having lost objects copied again from the brokers");
            }
            if (consent == Consent.NONE
                    || (consent == Consent.ALL ? made.givesUpNothing() : made.lostSegments() == 0)) {
                return planner.join().stateWith(made);
            }
            if (applied == null && made.lostSegments() == 0) {
                applied = submit(new ConfirmLoss(historyIn(studied)));
            } else if (applied == null) {
                UnconfirmedLoss left = consent == Consent.ALL
                        ? UnconfirmedLoss.NONE
                        : UnconfirmedLoss.in(studied)
                                .plus(made.setBackBuckets())
                                .plus(made.emptiedBuckets());
                applied = planner.thenComposeAsync(planned -> planned.prepare(left), loop)
                        .thenComposeAsync(command -> submit(command, made), root.loop());
            }
            if (!applied.isDone()) {
                String lacking =
                        new ReplicaPlacement(state.view().members().values(), state.faults() + 1, false).shortfall();
                return new RecoveryState("storing what was rebuilt, which needs "
                        + (lacking.isEmpty() ? "f+1 brokers with room" : lacking));
            }
            outcome(applied);
            return planner.join().stateWith(made);
        }

        void close() {
            planner.thenAcceptAsync(RecoveryPlanner::close, loop);
        }

        private CompletableFuture<Done> submit(Request<Done> command, RecoveryPlan made) {
            if (hasUnaskedBroker()) {
                close();
                throw new Steps.Stopped(CHANGED);
            }
            CompletableFuture<Done> done = submit(command);
            done.thenRun(() -> LOG.warn(
                    "A recovery has given up {} messages, and set back {} groups and {} names",
                    made.lostMessages(),
                    made.groups().size(),
                    made.names().size()));
            return done;
        }

        private CompletableFuture<Done> submit(Request<Done> command) {
            CompletableFuture<Done> done = new CompletableFuture<>();
            Objects.requireNonNull(leadership).submit(command, done::complete, Steps.failing(done));
            return done.whenComplete((reply, thrown) -> close());
        }

        /** One that has started since may have records that the catalog does not list, as in its journal. */
        private boolean hasUnaskedBroker() {
            return state.view().members().values().stream()
                    .anyMatch(member ->
                            member.up() && member.has(Role.BROKER) && !studied.isUp(member.id(), member.incarnation()));
        }

        /** Whatever went wrong, this inquiry is over, and a new one may do better. */
        private <T> T outcome(CompletableFuture<T> ended) {
            try {
                return ended.join();
            } catch (CompletionException e) {
                Failure cause = Steps.cause(e);
                throw new Refusal(
                        cause.code() == Failure.Code.INVALID ? cause.code() : Failure.Code.FENCED, cause.message());
            }
        }
    }
}
