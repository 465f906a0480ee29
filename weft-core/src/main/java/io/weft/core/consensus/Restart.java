package io.weft.core.consensus;

import static io.weft.core.consensus.RaftContext.TIMEOUT_TICKS;

import io.weft.core.consensus.Image.Summary;
import io.weft.core.consensus.Messages.JoinVoters;
import io.weft.core.consensus.Messages.Standing;
import io.weft.core.consensus.Messages.Survey;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.membership.VoterSearch;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node with the root role that does not run Raft yet. Its disk may be old without its knowing, so it promises nothing
 * and leaves its log alone. It surveys the others in rounds until one of two things happens.
 *
 * <ul>
 *   <li>A leader answers. The node joins as a learner under a new identity, which has forgotten nothing. If there is no seat
 *       for it, it stores a roster, so that it leads to the present voters whatever its disk has forgotten.
 *   <li>Every witness of the best log answers two rounds in a row, with no restart between them: see {@link ColdStart}. The
 *       node takes its seat with that log and a term above all of theirs. A leader that holds an acknowledgement which this
 *       node forgot has then either shown the entry, or had stopped before the second round began, so that any commit of
 *       it was already on a majority's disks.
 * </ul>
 *
 * <p>A node that has lost its log stores none until it has one with every committed entry, so a restart cannot hide the loss.
 *
 * <p>The models are {@code spec/restart.pml} and {@code spec/succession.pml}.
 */
final class Restart {
    private static final Logger LOG = LoggerFactory.getLogger(Restart.class);
    private static final int PAUSE_TICKS = 2;
    private static final int ANSWER_TICKS = 2 * TIMEOUT_TICKS;
    private static final int SPARE_TICKS = 40 * TIMEOUT_TICKS;

    private final RaftContext context;
    private final Loop loop;
    private final Consensus.Voter self;
    private final List<String> seeds;
    private final int faults;
    private final FaultsCheck faultsCheck;

    /** Otherwise another process may answer at this node's address. */
    private final boolean listensWhereAdvertised;

    private final Consent consent;
    private final OriginCheck origins;
    private final long boot;
    private final boolean isLogUnknown;
    private final BiConsumer<Image, Identity> onDone;
    private final Sessions sessions;
    private final Contacts contacts;
    private final SeatTaking taking;
    private final Backoff naps;
    private final EndedVoters endedVoters = new EndedVoters();
    private List<Identity> endedSeats = List.of();
    private int missingVoters;
    private SortedMap<Integer, Standing> previous = new TreeMap<>();
    private @Nullable Image image;
    private @Nullable Roster roster;

    /** The first log of a leader that has admitted this node. It had every entry that this node can have forgotten. */
    private @Nullable Summary confirmed;

    /** The best log or roster in the last round that had one. */
    private @Nullable Summary latest;

    private Loop.@Nullable Timer asleep;
    private @Nullable Runnable successor;
    private String waitingFor = "the other root voters to answer";
    private String suggested = "";
    private boolean lost;
    private boolean isRosterFresh;
    private boolean wasCalled;

    Restart(
            RaftContext context,
            Settings settings,
            Consent consent,
            OriginCheck origins,
            Holdings own,
            BiConsumer<Image, Identity> onDone) {
        this.context = context;
        this.loop = context.loop();
        this.self = new Consensus.Voter(settings.get(NodeSettings.NODE_ID), NodeSettings.address(settings));
        this.seeds = settings.get(NodeSettings.SEEDS);
        this.contacts = new Contacts(context, seeds);
        this.faults = settings.get(NodeSettings.FAULTS);
        this.faultsCheck = new FaultsCheck(self.node(), faults, ANSWER_TICKS * context.tickNs());
        this.listensWhereAdvertised = self.address().equals(settings.get(NodeSettings.LISTEN));
        this.onDone = onDone;
        this.image = own.image();
        this.roster = own.roster();
        this.isLogUnknown = own.isUnknown();
        this.lost = own.lost() || isRetired();
        this.naps = new Backoff(TIMEOUT_TICKS * context.tickNs(), SPARE_TICKS * context.tickNs());
        this.boot = (loop.random().nextLong() ^ loop.wallMs()) | 2;
        this.sessions = new Sessions(loop, new Routes());
        this.taking = new SeatTaking(context, ANSWER_TICKS * context.tickNs());
        this.consent = consent;
        this.origins = origins;
        this.latest = shown();
        if (latest != null) {
            contacts.learn(latest);
        }
        LoneVoter.afterListening(loop, image, this::nextRound);
    }

    Standing standing() {
        return new Standing(self.node(), boot, shown(), lost, null, false, consent.leftNs());
    }

    /** Whether it counts as missing in a cold start, and so answers no survey. */
    boolean awaitsItsDisk() {
        return isLogUnknown && consent.leftNs() == 0;
    }

    private @Nullable Summary shown() {
        Roster retired = retiredTo();
        return retired != null ? retired.log() : image == null ? null : image.summary();
    }

    @Nullable
    Roster retiredTo() {
        return isRetired() ? roster : null;
    }

    /** Whether a leader has had no seat for this node since its log was written. */
    boolean isRetired() {
        return roster != null && (image == null || roster.log().isBetterThan(image.summary()));
    }

    VoterSearch.Known knownVoters() {
        return Messages.known(self, origins.origin(), latest, contacts::of);
    }

    @Nullable
    Image image() {
        return image;
    }

    String waitingFor() {
        return waitingFor;
    }

    /** How many voters its last round waited for in vain, for lack of a leader. */
    int missingVoters() {
        return missingVoters;
    }

    /** Once it is done: the seats of the voters that it has gone on without. */
    List<Identity> endedSeats() {
        return endedSeats;
    }

    @Nullable
    Failure startWithout(List<Integer> nodes) {
        return endedVoters.add(nodes, previous);
    }

    /** Another node has called, so this one may have a seat after all. */
    void wake(int node, String address) {
        if (node == self.node() && address.equals(self.address())) {
            return;
        }
        endedVoters.onHeard(node);
        wasCalled |= node != self.node();
        contacts.put(node, address);
        wake();
    }

    /** The rest of this node has heard of a leader. A spare that has its roster lets it be, since there may be hundreds. */
    void suggest(String address) {
        if (!isRosterFresh && !address.equals(suggested)) {
            wake();
        }
        suggested = address;
    }

    private void wake() {
        naps.reset();
        if (asleep != null) {
            asleep.cancel();
            asleep = null;
            pause();
        }
    }

    /** Takes a new cluster's log if every first voter has just shown that it has none. Returns why not, or null. */
    @Nullable
    Failure declareNew() {
        Failure refusal = NewLog.refusal(seeds.size(), faults, standing(), previous);
        if (refusal == null && image == null) {
            image = Image.first(seeds);
            lost = false;
        }
        return refusal;
    }

    /** Ends before its next round, and runs a task in its place. */
    void giveWayTo(Runnable next) {
        successor = next;
    }

    private void nextRound() {
        asleep = null;
        if (successor == null) {
            new Round().start();
        } else {
            sessions.close();
            successor.run();
        }
    }

    private void pause() {
        loop.schedule(PAUSE_TICKS * context.tickNs(), this::nextRound);
    }

    private void waitFor(String what) {
        waitingFor = what;
        pause();
    }

    /** A spare whose roster may be old or missing looks for a leader sooner. */
    private void sleep() {
        waitingFor = "";
        sessions.close();
        asleep = loop.schedule(isRosterFresh ? SPARE_TICKS * context.tickNs() : naps.nextNs(), this::nextRound);
    }

    private Session session(String address) {
        return sessions.to(new Endpoint(address, Service.RAFT));
    }

    private void join(int leader, Summary leaderLog, @Nullable LogLineage descent) {
        Session session = session(contacts.of(leader));
        session.call(
                new JoinVoters(self.node(), boot, self.address()),
                ANSWER_TICKS * context.tickNs(),
                admitted -> {
                    Identity identity = admitted.identity();
                    if (identity == null) {
                        retire(Roster.of(leaderLog, descent));
                    } else {
                        follow(leader, leaderLog, identity);
                    }
                },
                failure -> {
                    session.close();
                    waitFor("the leader to admit it: " + failure.message());
                });
    }

    private void follow(int leader, Summary leaderLog, Identity identity) {
        confirmed = confirmed == null ? leaderLog : confirmed;
        lost &= image == null || confirmed.isBetterThan(image.summary());
        if (image == null || lost || image.summary().era() < leaderLog.era()) {
            copy(leader);
        } else {
            finish(image, identity);
        }
    }

    private void retire(Roster next) {
        if (next.log().members().names(self.node())) {
            // It was removed between the two answers.
            pause();
        } else if (isRosterFresh && roster != null && roster.isAsGoodAs(next)) {
            sleep();
        } else {
            roster = next;
            lost |= isRetired();
            context.store().writeRoster(roster, written -> {
                isRosterFresh = written;
                sleep();
            });
        }
    }

    /** Taking a better log is always safe. The rounds then go on, since it may name other voters. */
    private void copy(int node) {
        waitingFor = "a copy of the root's log from node " + node;
        ImageCopy.fetch(loop, contacts.of(node), copied -> {
            if (copied != null && (image == null || copied.summary().isBetterThan(image.summary()))) {
                image = image == null ? copied : copied.withTermAtLeast(image.term());
                nextRound();
            } else {
                pause();
            }
        });
    }

    private void finish(Image chosen, Identity identity) {
        sessions.close();
        onDone.accept(chosen, identity);
    }

    /** No leader has answered. {@code heard} includes this node, and so does {@code before}, the round before it. */
    private void considerColdStart(Map<Integer, Standing> before, SortedMap<Integer, Standing> heard) {
        ColdStart start = ColdStart.of(heard, endedVoters.inThisRound());
        if (start == null && roster != null) {
            sleep();
            return;
        }
        if (start == null) {
            waitFor("a root voter that has the cluster's log, but nodes " + heard.keySet()
                    + " have none. Check their data folders. Only `weft init` creates a new cluster");
            return;
        }
        Summary best = start.best();
        Identity seat = best.members().seatOf(self.node());
        String shortage =
                best.isFormed() ? "" : NewLog.shortage(best.members().voters().size(), faults);
        String rivals = origins.obstacleAmong(best.members().witnesses());
        String disagreement =
                best.isFormed() || seat == null ? rivals : faultsCheck.obstacle(best.members(), heard.keySet());
        if (seat == null) {
            sleep();
        } else if (!shortage.isEmpty()) {
            waitFor("an operator to create the cluster again, in empty folders: " + shortage);
        } else if (seat.isVacant() || start.canOthersElect()) {
            waitFor("the other root voters to elect a leader");
        } else if (!start.obstacle().isEmpty() && (consent.leftNs() == 0 || !start.isRecoverable())) {
            missingVoters = start.missing().size();
            contacts.search(start.missing(), () -> sessions.closeAllBut(contacts.confirmed(best, heard.keySet())));
            waitFor(start.obstacle());
        } else if (!disagreement.isEmpty()) {
            waitFor(disagreement);
        } else if (!listensWhereAdvertised
                && !wasCalled
                && best.members().voters().size() > 1) {
            waitFor("another voter to reach it at " + self.address() + ". Check node.id and advertise");
        } else if (image == null || best.isBetterThan(image.summary())) {
            copy(start.holder());
        } else {
            Image chosen = image.withTermAtLeast(start.term());
            List<Identity> ended = start.endedSeats();
            taking.tell(start.witnessesBeside(self.node(), node -> session(contacts.of(node))), seat, isHeld -> {
                if (isHeld && start.confirms(before) && successor == null) {
                    endedSeats = ended;
                    context.links().holders().onColdStart(seat, best.members(), heard);
                    finish(chosen, seat);
                } else {
                    nextRound();
                }
            });
        }
    }

    /**
     * Asks every seed and contact once, after this node's own address if another process may answer there. It ends when all have
     * answered or failed, or when a leader answers.
     */
    private final class Round {
        private final SortedMap<Integer, Standing> heard = new TreeMap<>(Map.of(self.node(), standing()));
        private int open = 1;
        private boolean ended;

        /** The nodes that two processes claim to be. */
        private final SortedSet<Integer> doubled = new TreeSet<>();

        void start() {
            endedVoters.onRoundStart();
            if (listensWhereAdvertised) {
                askOthers();
                return;
            }
            new OwnAddress(sessions, self, boot).check(ANSWER_TICKS * context.tickNs(), isTaken -> {
                if (isTaken) {
                    waitFor(self.address() + " to lead to this process. Check node.id and advertise");
                } else {
                    askOthers();
                }
            });
        }

        private void askOthers() {
            SortedSet<String> addresses = contacts.all();
            if (latest != null) {
                latest.members().all().forEach(member -> addresses.add(member.address()));
            }
            addresses.add(suggested);
            addresses.remove(self.address());
            addresses.remove("");
            addresses.forEach(this::ask);
            settle();
        }

        private void ask(String address) {
            open++;
            Session session = session(address);
            session.call(
                    new Survey(self.node(), self.address(), consent.leftNs()),
                    ANSWER_TICKS * context.tickNs(),
                    standing -> {
                        endedVoters.onHeard(standing.node());
                        faultsCheck.onAnswer(session, standing);
                        origins.check(
                                session,
                                address,
                                standing,
                                (verdict, descent) -> onChecked(address, standing, verdict, descent));
                    },
                    failure -> {
                        if (failure.code() == Failure.Code.FENCED) {
                            doubled.add(self.node());
                        }
                        session.close();
                        settle();
                    });
        }

        private void onChecked(
                String address, Standing standing, OriginCheck.Verdict verdict, @Nullable LogLineage descent) {
            ended |= origins.isHalting();
            if (verdict == OriginCheck.Verdict.COMPARABLE) {
                onAnswer(address, standing, descent);
            } else if (verdict == OriginCheck.Verdict.SUPERSEDED && !ended) {
                LOG.warn(
                        "Node {} drops its root's log, which a later recovery or the voters' latest disks have replaced",
                        self.node());
                context.store().onSuperseded();
                ended = true;
                image = null;
                roster = null;
                lost = true;
                pause();
            } else {
                settle();
            }
        }

        private void onAnswer(String address, Standing standing, @Nullable LogLineage descent) {
            int node = standing.node();
            Standing first = heard.get(node);
            if (first != null && first.boot() != standing.boot()) {
                doubled.add(node);
            }
            if (!ended && node != self.node()) {
                contacts.put(node, address);
                heard.put(node, standing);
                consent.adopt(standing.consentNs());
                context.links().seen(node, address);
                if (standing.log() != null) {
                    contacts.learn(standing.log());
                    lost |= ColdStart.replacesLostLog(shown(), standing.log());
                }
                if (standing.leads()) {
                    ended = true;
                    previous = new TreeMap<>();
                    missingVoters = 0;
                    latest = standing.log();
                    join(node, Objects.requireNonNull(standing.log()), descent);
                }
            }
            settle();
        }

        private void settle() {
            if (--open == 0 && !ended) {
                ended = true;
                heard.put(self.node(), standing());
                Map<Integer, Standing> before = previous;
                previous = heard;
                missingVoters = 0;
                latest = ColdStart.bestShown(heard).orElse(latest);
                List<Integer> witnesses =
                        latest == null ? List.of() : latest.members().witnesses();
                doubled.removeIf(node -> node != self.node() && !witnesses.contains(node));
                if (awaitsItsDisk()) {
                    waitFor("the disk of root voter " + self.node() + " to give its log. Mend or replace that disk");
                } else if (doubled.isEmpty()) {
                    considerColdStart(before, heard);
                } else {
                    waitFor("one of the two processes that run as node " + doubled.first() + " to stop. Check node.id");
                }
            }
        }
    }
}
