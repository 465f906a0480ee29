package io.weft.core.consensus;

import static io.weft.core.consensus.RaftContext.TIMEOUT_TICKS;

import io.weft.core.consensus.Messages.Envelope;
import io.weft.core.consensus.Messages.FetchImage;
import io.weft.core.consensus.Messages.Standing;
import io.weft.core.consensus.Messages.Survey;
import io.weft.core.context.Cluster;
import io.weft.core.context.ProgressJudge.Progress;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.membership.VoterSearch;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Consensus} on MicroRaft. A node reads its log, waits in a {@link Restart}, writes the image that it is to start
 * from, and only then runs a {@link Replica}. A replica that loses its place goes back to waiting.
 */
public final class RaftConsensus implements Consensus {
    public static final Setting<Long> ELECTION_TIMEOUT = Setting.duration(
            "root.election.timeout",
            "250ms",
            "20ms",
            "30s",
            "The longest that the root's leader may be silent. A punctual one is replaced after half of it");
    public static final Setting<Integer> SNAPSHOT_ENTRIES = Setting.number(
            "root.snapshot.entries", 8192, 8, 1 << 20, "About how many entries of the root's log a snapshot replaces");
    public static final List<Setting<?>> ALL = List.of(ELECTION_TIMEOUT, SNAPSHOT_ENTRIES);

    /** The most that the log takes in memory for each of {@link #SNAPSHOT_ENTRIES}. A quarter stays after a snapshot. */
    public static final long MEMORY_BYTES_AN_ENTRY = Snapshots.BYTES_AN_ENTRY * 5 / 4;

    private static final Logger LOG = LoggerFactory.getLogger(RaftConsensus.class);
    private static final int PREALLOCATED_BYTES_AN_ENTRY = 512;
    private static final int LINK_PATIENCE_TICKS = 4 * TIMEOUT_TICKS;
    private static final int HAND_OVER_TICKS = 6 * TIMEOUT_TICKS;
    private static final int REPORT_TICKS = 8 * TIMEOUT_TICKS;

    private final RaftContext context;
    private final Consent consent;
    private final OriginCheck origins;
    private final SeatClaims claims;
    private final SeatHolders holders;
    private final Voter self;
    private final Settings settings;
    private final List<Runnable> listeners = new ArrayList<>();
    private final Replica.Owner owner = new Lifecycle();
    private final EndedSeats endedSeats;

    /** For the metrics, which any thread reads. */
    private final AtomicInteger missingVoters = new AtomicInteger();

    private @Nullable Restart restart;
    private @Nullable Replica replica;
    private @Nullable Cluster joined;

    /** The image that is being written, between a restart and its replica or between two replicas. */
    private @Nullable Image starting;

    private boolean wasLeader;
    private int knownLeader;
    private @Nullable Members knownMembers;
    private List<Voter> voters = List.of();
    private String reported = "";

    private RaftConsensus(Host host, Loop loop, StateMachine machine) {
        this.settings = host.settings();
        long tickNs = Math.max(1, settings.get(ELECTION_TIMEOUT) / TIMEOUT_TICKS);
        int entries = settings.get(SNAPSHOT_ENTRIES);
        LogStore store = new LogStore(host, loop, (long) entries * PREALLOCATED_BYTES_AN_ENTRY);
        VoterConnections links = new VoterConnections(
                loop, NodeSettings.address(settings), LINK_PATIENCE_TICKS * tickNs, this::onEnvelope);
        this.context = new RaftContext(loop, store, links, new Applier(machine), tickNs, entries);
        this.consent = new Consent(context);
        this.endedSeats = new EndedSeats(context);
        this.claims = new SeatClaims(context);
        this.holders = links.holders();
        this.origins = new OriginCheck(
                host, context, machine, this::image, () -> restart == null ? null : restart.retiredTo());
        this.self = new Voter(settings.get(NodeSettings.NODE_ID), NodeSettings.address(settings));
        links.seen(self.node(), self.address());
        host.metrics().gauge("weft.root.missing.voters", missingVoters);
    }

    /** Starts on a node with the root role, voter or spare. No callback runs before this returns. */
    public static Consensus start(Host host, Loop loop, StateMachine machine) {
        RaftConsensus consensus = new RaftConsensus(host, loop, machine);
        loop.execute(new HoldingsReader(
                consensus.context,
                host.metrics(),
                own -> consensus.onRead(host, own),
                consensus::await,
                () -> consensus.restart)::start);
        return consensus;
    }

    /**
     * Gives one of a new cluster's first voters its first log. Only this and {@link NewLog} start one. Returns false, and changes nothing, if the node is not one of the seeds or already has a log.
     */
    public static boolean init(Disk rootDisk, Settings settings) throws IOException {
        return NewLog.create(rootDisk, settings);
    }

    private void onRead(Host host, Holdings own) {
        await(own);
        Routes routes = new Routes()
                .onRequest(Survey.class, this::onSurvey)
                .onRequest(OriginCheck.AskOrigin.class, origins::onAsked)
                .onRequest(VoterSearch.AskVoters.class, (ask, reply) -> reply.send(knownVoters()))
                .onRequest(
                        FaultsCheck.AskFaults.class,
                        (ask, reply) -> reply.send(new FaultsCheck.Faults(settings.get(NodeSettings.FAULTS))))
                .onRequest(NewLog.Declare.class, this::onDeclare)
                .onRequest(FetchImage.class, (request, reply) -> ImageCopy.serve(request, reply, this::image));
        new Admissions(context.links(), this::leading).serve(routes);
        holders.serve(routes);
        context.links().onUnheeded(refusal -> {
            if (replica != null) {
                replica.onUnheeded(refusal);
            }
        });
        context.links().accept(routes, this::isReplaced, node -> {
            if (replica != null) {
                replica.onHangUp(node);
            }
        });
        host.serve(Service.RAFT, List.of(new Host.Lane(context.loop(), routes)));
        context.loop().every(REPORT_TICKS * context.tickNs(), this::report);
    }

    /** Only a leader can tell. */
    private boolean isReplaced(Identity identity) {
        return replica != null
                && leading() != null
                && !replica.instance().members().has(identity);
    }

    private void await(Holdings own) {
        restart = new Restart(context, settings, consent, origins, own, (image, identity) -> {
            endedSeats.add(Objects.requireNonNull(restart).endedSeats());
            restart = null;
            run(image, identity, null);
        });
        holders.onRestart(restart.standing().boot());
        suggestLeader();
    }

    private void run(Image image, Identity identity, @Nullable Identity votedFor) {
        starting = image;
        holders.onRunning(origins.origin());
        context.store().replace(image, () -> {
            LOG.info(
                    "Node {} runs the root's log as {}, from term {} and entry {}",
                    self.node(),
                    identity.getId(),
                    image.term(),
                    image.summary().lastIndex());
            context.store().deleteRoster();
            starting = null;
            replica = new Replica(context, image, identity, votedFor, owner);
            replica.start();
        });
    }

    private void report() {
        String now = waitingFor();
        if (!now.equals(reported) && !now.isEmpty()) {
            LOG.warn("Node {} waits for {}", self.node(), now);
        }
        reported = now;
        missingVoters.set(restart == null ? 0 : restart.missingVoters());
        endedSeats.askToVacate(replica);
        if (replica != null) {
            holders.onRunning(origins.appliedOrigin());
            holders.askLeader(context, replica);
        }
    }

    private @Nullable Image image() {
        return replica != null ? replica.instance().image() : restart != null ? restart.image() : starting;
    }

    private void onEnvelope(Envelope envelope) {
        if (replica != null && envelope.to().equals(replica.instance().self())) {
            replica.receive(envelope);
        } else if (restart != null) {
            restart.wake(envelope.from().node(), context.links().address(envelope.from()));
        }
    }

    private Image.Summary runningLog() {
        return replica != null
                ? replica.instance().summary()
                : Objects.requireNonNull(starting).summary();
    }

    private void onSurvey(Survey survey, Reply<Standing> reply) {
        if (restart != null) {
            restart.wake(survey.node(), survey.address());
        }
        if (!isLeader() && survey.node() != self.node() && !claims.claim(survey.node(), survey.address())) {
            reply.fail(Failure.Code.FENCED, "node " + survey.node() + " has just asked from another address");
        } else if (restart != null && restart.awaitsItsDisk() && survey.consentNs() == 0) {
            reply.fail(Failure.Code.UNAVAILABLE, "node " + self.node() + " cannot read its log");
        } else if (restart != null) {
            consent.adopt(survey.consentNs());
            reply.send(restart.standing());
        } else if (replica != null
                && knownLeader == survey.node()
                && replica.instance().isLoyal()) {
            // The asker may be unable to reach the leader that it would stand in for.
            reply.fail(Failure.Code.FENCED, "node " + knownLeader + " leads the root");
        } else {
            Identity running = replica == null ? null : replica.instance().self();
            reply.send(new Standing(
                    self.node(), holders.boot(), runningLog(), false, running, isLeader(), consent.leftNs()));
        }
    }

    private VoterSearch.Known knownVoters() {
        return restart != null
                ? restart.knownVoters()
                : Messages.known(self, origins.origin(), runningLog(), context.links()::address);
    }

    private void onDeclare(NewLog.Declare declare, Reply<Done> reply) {
        Failure refusal = restart == null || joined != null ? NewLog.EXISTS : restart.declareNew();
        if (refusal == null) {
            reply.send(new Done());
        } else {
            reply.fail(refusal);
        }
    }

    private @Nullable Leader leading() {
        return replica == null ? null : replica.leader();
    }

    @Override
    public boolean isLeader() {
        return wasLeader;
    }

    @Override
    public int leader() {
        return knownLeader;
    }

    @Override
    public long churnNs() {
        return context.timeout().churnTicks() * context.tickNs();
    }

    @Override
    public long starvedNs() {
        return context.timeout().starvedTicks() * context.tickNs();
    }

    @Override
    public long roomBytes() {
        return context.store().roomBytes();
    }

    @Override
    public List<Voter> voters() {
        return voters;
    }

    @Override
    public boolean isFollowedBy(Voter voter) {
        Leader leader = leading();
        return leader != null && voters.contains(voter) && leader.isLiveOn(voter.node());
    }

    @Override
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public void replicate(byte[] entry, Consumer<Boolean> onDone) {
        Leader leader = leading();
        if (leader == null || !leader.replicate(entry, onDone)) {
            context.loop().execute(() -> onDone.accept(false));
        }
    }

    @Override
    public void barrier(Consumer<Boolean> onDone) {
        Leader leader = leading();
        if (leader == null || !leader.barrier(onDone)) {
            context.loop().execute(() -> onDone.accept(false));
        }
    }

    @Override
    public void onJoined(Cluster cluster) {
        joined = cluster;
        cluster.onChange(this::suggestLeader);
        suggestLeader();
    }

    private void suggestLeader() {
        Endpoint leader = joined == null ? null : joined.rootLeader();
        if (restart != null && leader != null) {
            restart.suggest(leader.address());
        }
    }

    @Override
    public String waitingFor() {
        if (restart != null) {
            return restart.waitingFor().isEmpty() ? "" : restart.waitingFor() + origins.remark();
        }
        if (replica == null) {
            return "its disk";
        }
        return replica.instance().isVoter() ? "" : "the leader to seat it among the root's voters";
    }

    @Override
    public Map<Integer, Progress> storedEntries() {
        Leader leader = leading();
        return leader == null ? Map.of() : leader.storedEntries();
    }

    @Override
    public void replaceVoter(int oldNode, Voter spare) {
        Leader leader = leading();
        if (leader != null) {
            leader.seats().invite(oldNode, spare);
        }
    }

    @Override
    public SeatProgress resize(@Nullable SeatPlan plan) {
        Leader leader = leading();
        return leader == null ? SeatProgress.NONE : leader.seats().resizing().follow(plan);
    }

    @Override
    public void keepVoter(int node) {
        Leader leader = leading();
        if (leader != null) {
            leader.seats().keep(node);
        }
    }

    @Override
    public void handOver(IntPredicate eligible, Consumer<Boolean> onDone) {
        Leader leader = leading();
        awaitSuccessor(leader != null && leader.handOver(eligible) ? HAND_OVER_TICKS : 0, onDone);
    }

    private void awaitSuccessor(int ticks, Consumer<Boolean> onDone) {
        context.loop().schedule(ticks == 0 ? 0 : context.tickNs(), () -> {
            boolean done = knownLeader != 0 && knownLeader != self.node();
            if (done || ticks == 0) {
                onDone.accept(done);
            } else {
                awaitSuccessor(ticks - 1, onDone);
            }
        });
    }

    @Override
    public void recover() {
        if (restart != null) {
            LOG.warn("Node {} was told to start the root without waiting for all its voters", self.node());
            consent.give();
        }
    }

    @Override
    public @Nullable Failure startWithout(List<Integer> nodes) {
        if (restart == null) {
            return new Failure(Failure.Code.UNAVAILABLE, "node " + self.node() + " waits for no voter");
        }
        return restart.startWithout(nodes);
    }

    @Override
    public @Nullable LogEnd preview(StateMachine blank) {
        Image own = restart == null || restart.isRetired() ? null : restart.image();
        if (own == null) {
            return null;
        }
        Applier applier = new Applier(blank);
        applier.load(own.base().index(), own.snapshot());
        own.entries().stream()
                .filter(entry -> entry.data() != null)
                .forEach(entry -> applier.apply(entry.index(), Objects.requireNonNull(entry.data())));
        return new LogEnd(own.summary().lastTerm(), own.summary().lastIndex());
    }

    @Override
    public int era() {
        return replica == null ? 0 : replica.instance().term() / ColdStart.ERA_TERMS;
    }

    @Override
    public void beginEra() {
        Leader leader = leading();
        context.loop().execute(() -> {
            if (replica != null && leader != null && leader == leading()) {
                replica.instance().stepDown(ColdStart.firstTermAfter(era()));
            }
        });
    }

    private final class Lifecycle implements Replica.Owner {
        @Override
        public void onSettled() {
            Leader leader = leading();
            Identity current = replica == null ? null : replica.instance().leader();
            Members members =
                    replica == null ? knownMembers : replica.instance().members();
            boolean leads = leader != null && leader.isReady();
            int node = current == null ? 0 : current.node();
            if (leads == wasLeader && node == knownLeader && members == knownMembers) {
                return;
            }
            if (leads && !wasLeader) {
                LOG.info("Node {} leads the root", node);
            }
            if (node != 0) {
                consent.end();
                claims.clear();
                endedSeats.askToVacate(replica);
            }
            if (replica != null && node != 0 && node != knownLeader) {
                holders.onNewLeader(replica.instance().isVoter());
                holders.askLeader(context, replica);
            }
            wasLeader = leads;
            knownLeader = node;
            knownMembers = members;
            if (members != null) {
                // A spare counts as a voter only once its overlap is over, so their number stays odd.
                Members counted = members.overlaps() ? members.withoutOverlap(members.leaving()) : members;
                voters = counted.seats().stream()
                        .map(seat -> new Voter(seat.node(), context.links().address(seat)))
                        .toList();
            }
            List.copyOf(listeners).forEach(Runnable::run);
        }

        @Override
        public void onUnwanted(Replica unwanted) {
            await(new Holdings(stop(unwanted), false, false, null));
        }

        /** The voter keeps its identity, term and vote, since it has forgotten nothing. */
        @Override
        public void onImage(Replica behind, Image image) {
            RaftInstance instance = behind.instance();
            if (behind == replica && image.summary().isBetterThan(instance.summary())) {
                stop(behind);
                Identity votedFor = image.term() > instance.term() ? null : instance.votedFor();
                run(image.withTermAtLeast(instance.term()), instance.self(), votedFor);
            }
        }

        private Image stop(Replica stopping) {
            replica = null;
            stopping.stop();
            onSettled();
            return stopping.instance().image();
        }
    }
}
