package io.weft.core.consensus;

import static io.weft.core.consensus.RaftContext.TIMEOUT_TICKS;

import io.weft.core.consensus.Image.Summary;
import io.weft.core.consensus.Messages.JoinVoters;
import io.weft.core.consensus.Messages.Standing;
import io.weft.core.consensus.Messages.Survey;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node with the root role that does not run Raft yet. Its disk may be old without its knowing, so it promises nothing
 * and leaves its folder alone. It surveys the others in rounds until one of two things happens.
 *
 * <ul>
 *   <li>A leader answers. The node joins as a learner under a new identity, which has forgotten nothing.
 *   <li>Every node that has a seat in the best log answers two rounds in a row, with no restart between them. The node
 *       takes its seat with that log and a term above all of theirs. A leader that holds an acknowledgement which this
 *       node forgot has then either shown the entry, or had stopped before the second round began, so that any commit of
 *       it was already on a majority's disks.
 * </ul>
 *
 * <p>The model is {@code spec/restart.pml}.
 */
final class Restart {
    private static final int PAUSE_TICKS = 2;
    private static final int ANSWER_TICKS = 2 * TIMEOUT_TICKS;
    private static final int SPARE_TICKS = 40 * TIMEOUT_TICKS;

    /**
     * A recovery may give up committed entries, so its terms start a new era: a higher multiple of this. They then differ
     * from any term of a voter that was missing, which drops its log when it is back.
     */
    static final int ERA_TERMS = 1 << 20;

    /** For how many rounds a majority that is running gets to elect a leader undisturbed. */
    private static final int ELECTION_ROUNDS = 20;

    private final RaftContext context;
    private final Loop loop;
    private final Consensus.Voter self;
    private final List<String> seeds;
    private final Consent consent;
    private final OriginCheck origins;
    private final long boot;
    private final BiConsumer<Image, Identity> onDone;
    private final Sessions sessions;
    private final SortedMap<Integer, String> contacts = new TreeMap<>();
    private SortedMap<Integer, Standing> previous = new TreeMap<>();
    private @Nullable Image image;
    private Loop.@Nullable Timer asleep;
    private String waitingFor = "the other root voters to answer";

    private int leaderlessRounds;
    private boolean lost;

    Restart(
            RaftContext context,
            Consensus.Voter self,
            List<String> seeds,
            Consent consent,
            OriginCheck origins,
            @Nullable Image image,
            boolean lost,
            BiConsumer<Image, Identity> onDone) {
        this.context = context;
        this.loop = context.loop();
        this.self = self;
        this.seeds = seeds;
        this.onDone = onDone;
        this.image = image;
        this.lost = lost;
        this.boot = (loop.random().nextLong() ^ loop.wallMs()) | 2;
        this.sessions = new Sessions(loop, new Routes());
        this.consent = consent;
        this.origins = origins;
        if (image != null) {
            learnContacts(image.summary());
        }

        loop.execute(() -> new Round().start());
    }

    Standing standing() {
        return new Standing(
                self.node(), boot, image == null ? null : image.summary(), lost, null, false, consent.leftNs());
    }

    @Nullable
    Image image() {
        return image;
    }

    String waitingFor() {
        return waitingFor;
    }

    /** Another node has called, so this one may have a seat after all. */
    void wake(int node, String address) {
        contacts.put(node, address);
        if (asleep != null) {
            asleep.cancel();
            asleep = null;
            pause();
        }
    }

    /** Takes a new cluster's log if every first voter has just shown that it has none. Returns why not, or null. */
    @Nullable
    Failure declareNew() {
        if (Stream.concat(previous.values().stream(), Stream.of(standing()))
                .anyMatch(standing -> standing.log() != null && standing.log().isFormed())) {
            return NewLog.EXISTS;
        }
        List<Integer> missing = IntStream.rangeClosed(1, seeds.size())
                .filter(node -> !previous.containsKey(node))
                .boxed()
                .toList();
        if (!missing.isEmpty()) {
            return new Failure(Failure.Code.UNAVAILABLE, "root voters " + missing + " have not answered. Start them");
        }
        if (image == null) {
            image = Image.first(seeds);
            lost = false;
        }
        return null;
    }

    /** An unused log beside one that has formed stands for a lost disk, on which `weft init` was run again. */
    private static boolean replacesLostLog(@Nullable Summary log, Summary other) {
        return log != null && log.isUnused() && other.isFormed();
    }

    private void learnContacts(Summary log) {
        log.members().all().forEach(member -> contacts.putIfAbsent(member.node(), member.address()));
    }

    private void pause() {
        loop.schedule(PAUSE_TICKS * context.tickNs(), () -> new Round().start());
    }

    private void waitFor(String what) {
        waitingFor = what;
        pause();
    }

    private void sleep() {
        waitingFor = "";
        sessions.close();
        asleep = loop.schedule(SPARE_TICKS * context.tickNs(), () -> {
            asleep = null;
            new Round().start();
        });
    }

    private Session session(String address) {
        return sessions.to(new Endpoint(address, Service.RAFT));
    }

    private void join(int leader, Summary leaderLog) {
        Session session = session(Objects.requireNonNull(contacts.get(leader)));
        session.call(
                new JoinVoters(self.node(), boot, self.address()),
                ANSWER_TICKS * context.tickNs(),
                admitted -> {
                    Identity identity = admitted.identity();
                    if (identity == null) {
                        sleep();
                    } else if (image == null || era(image.summary()) < era(leaderLog)) {
                        copy(leader);
                    } else {
                        finish(image, identity);
                    }
                },
                failure -> {
                    session.close();
                    waitFor("the leader to admit it: " + failure.message());
                });
    }

    /** Taking a better log is always safe. The rounds then go on, since it may name other voters. */
    private void copy(int node) {
        waitingFor = "a copy of the root's log from node " + node;
        ImageCopy.fetch(loop, Objects.requireNonNull(contacts.get(node)), copied -> {
            if (copied != null && (image == null || copied.summary().isBetterThan(image.summary()))) {
                image = image == null ? copied : copied.withTermAtLeast(image.term());
                new Round().start();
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
        Summary best = image == null ? null : image.summary();
        int holder = self.node();
        int highestTerm = 0;
        for (Standing standing : heard.values()) {
            Summary log = standing.log();
            highestTerm = Math.max(highestTerm, log == null ? 0 : log.term());
            if (log != null && (best == null || log.isBetterThan(best))) {
                best = log;
                holder = standing.node();
            }
        }
        if (best == null) {
            waitFor("a root voter that has the cluster's log, but nodes " + heard.keySet()
                    + " have none. Check their data folders. Only `weft init` creates a new cluster");
            return;
        }
        Members members = best.members();
        Identity seat = members.seatOf(self.node());
        List<Integer> nodes = members.seats().stream().map(Identity::node).toList();
        List<Standing> seated = heard.values().stream()
                .filter(standing -> nodes.contains(standing.node()))
                .toList();
        long running = seated.stream()
                .filter(s -> s.running() != null && members.seats().contains(s.running()))
                .count();
        leaderlessRounds = running >= members.majority() ? leaderlessRounds + 1 : 0;
        String obstacle = obstacle(nodes, seated, best);
        if (seat == null) {
            sleep();
        } else if (seat.isVacant() || (leaderlessRounds > 0 && leaderlessRounds < ELECTION_ROUNDS)) {
            waitFor("the other root voters to elect a leader");
        } else if (!obstacle.isEmpty() && (consent.leftNs() == 0 || seated.size() < members.majority())) {
            waitFor(obstacle);
        } else if (holder != self.node()) {
            copy(holder);
        } else if (seated.stream().allMatch(now -> isSameBoot(before.get(now.node()), now))) {
            int term = Math.max(
                    highestTerm + 1,
                    obstacle.isEmpty()
                            ? 0
                            : Math.multiplyExact(Math.max(era(best) + 1, Consensus.FIRST_OWN_ERA), ERA_TERMS));
            finish(Objects.requireNonNull(image).withTermAtLeast(term), seat);
        } else {
            loop.execute(() -> new Round().start());
        }
    }

    private static int era(Summary log) {
        return log.lastTerm() / ERA_TERMS;
    }

    private static boolean isSameBoot(@Nullable Standing before, Standing now) {
        return before != null && before.boot() == now.boot();
    }

    /** Says why these answers do not allow a cold start, or is empty. */
    private static String obstacle(List<Integer> nodes, List<Standing> seated, Summary best) {
        int majority = best.members().majority();
        List<Integer> answered = seated.stream().map(Standing::node).toList();
        List<Integer> missing =
                nodes.stream().filter(node -> !answered.contains(node)).toList();
        List<Integer> empty = seated.stream()
                .filter(standing -> standing.lost() || replacesLostLog(standing.log(), best))
                .map(Standing::node)
                .toList();
        if (answered.size() < majority) {
            return "root voters " + missing + ". Start them, if need be with empty folders";
        }

        if (!missing.isEmpty()) {
            return "root voters " + missing
                    + ". Start them, if need be with empty folders, or run `weft admin recover`,"
                    + " which may lose what only they had";
        }
        if (empty.size() >= majority) {
            return "an operator: root voters " + empty + " have lost their logs, and acknowledged messages may have"
                    + " gone with them. Restore their folders, or run `weft admin recover` to go on with what is left";
        }
        return "";
    }

    /** Asks every seed and contact once. It ends when all have answered or failed, or when a leader answers. */
    private final class Round {
        private final SortedMap<Integer, Standing> heard = new TreeMap<>();
        private int open = 1;
        private boolean ended;

        void start() {
            SortedSet<String> addresses = new TreeSet<>(seeds);
            addresses.addAll(contacts.values());
            addresses.remove(self.address());
            addresses.forEach(this::ask);
            settle();
        }

        private void ask(String address) {
            open++;
            Session session = session(address);
            session.call(
                    new Survey(self.node(), self.address(), consent.leftNs()),
                    ANSWER_TICKS * context.tickNs(),
                    standing -> origins.check(session, standing, () -> onAnswer(address, standing), this::settle),
                    failure -> {
                        session.close();
                        settle();
                    });
        }

        private void onAnswer(String address, Standing standing) {
            int node = standing.node();
            if (!ended && node != self.node()) {
                contacts.put(node, address);
                heard.put(node, standing);
                consent.adopt(standing.consentNs());
                context.links().seen(node, address);
                if (standing.log() != null) {
                    learnContacts(standing.log());
                    lost |= replacesLostLog(standing().log(), standing.log());
                }
                if (standing.leads()) {
                    ended = true;
                    previous = new TreeMap<>();
                    join(node, Objects.requireNonNull(standing.log()));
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
                considerColdStart(before, heard);
            }
        }
    }
}
