package io.weft.core.root;

import io.micrometer.core.instrument.Counter;
import io.weft.core.consensus.Consensus;
import io.weft.core.consensus.Consensus.Voter;
import io.weft.core.context.RackRule;
import io.weft.core.host.Steps;
import io.weft.core.membership.MemberMessages.Accuse;
import io.weft.core.membership.MemberMessages.DeclareAllDead;
import io.weft.core.membership.MemberMessages.DeclareDead;
import io.weft.core.membership.MemberMessages.Heard;
import io.weft.core.membership.Pinger;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.SlowNodes;
import io.weft.core.view.Tree;
import io.weft.core.view.ViewChange;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's judgement of who is dead. A wrong verdict costs only time, but it does cost that, so it takes two witnesses
 * with fresh evidence, and the leader's own proof that it is in touch with a majority.
 *
 * <p>The leader is a witness too. It pings the accused, the voters and the shards' owners, and its word is enough after a
 * longer silence: an owner that only the leader cannot reach is of no use either. Before it comes to that, the
 * {@link SlowNodeDetector} has the leader hand over if the fault is more likely its own. A leader that passes barriers but
 * cannot connect to a majority of the voters knows that it is, so its word alone is not enough, and it hands over.
 *
 * <p>Verdicts go in rounds, one at a time. The case against a silent node must stand for as long as the {@link Remedies} ask. If no publisher waits for
 * the verdict, that includes the time of a round: clients and writers leave such a node by themselves, and among many nodes some always pause.
 */
final class FailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
    private static final int WITNESSES = 2;

    private final Leadership leadership;
    private final Loop loop;
    private final RootState state;
    private final Consensus consensus;
    private final Counter deaths;
    private final Pinger pinger;
    private final OncePerTurn judge;
    private final Remedies remedies;
    private final ShardFailover shardFailover;

    /** The latest report of each watcher that has something to report. */
    private final Map<Integer, Accuse> reports = new TreeMap<>();

    private final Map<Long, Member> upByIncarnation = new HashMap<>();

    /** By incarnation: when the evidence was first enough. Far watchers' reports are fresh only now and then, so only an answer ends a case. */
    private final Map<Long, Long> provenNs = new HashMap<>();

    private SortedMap<Integer, Member> members = ClusterView.EMPTY.members();
    private long timeoutNs;
    private Loop.@Nullable Timer ticks;
    private boolean judging;

    FailureDetector(LeaderTerm leadership, RootState state, Consensus consensus, long timeoutNs, Counter deaths) {
        this.leadership = leadership;
        this.loop = leadership.loop();
        this.state = state;
        this.consensus = consensus;
        this.timeoutNs = timeoutNs;
        this.deaths = deaths;
        this.remedies = leadership.remedies();
        this.judge = new OncePerTurn(loop, this::judge);
        this.pinger = new Pinger(loop, consensus.leader(), timeoutNs, judge::request, (member, leaderTerm) -> {});
        this.shardFailover = new ShardFailover(leadership, state, consensus, pinger);
    }

    void start() {
        shardFailover.relieveLastLeader();
        // The voters have been patient with the last leader already.
        Member last = state.view().members().get(state.view().leader());
        if (last != null && remedies.patienceNs() > 0) {
            provenNs.put(last.incarnation(), loop.nowNs() - remedies.patienceNs());
        }
        restartTicks();
        leadership.onEnd(() -> {
            stopTicks();
            pinger.watch(List.of());
        });
    }

    void setTimeout(long newTimeoutNs) {
        if (newTimeoutNs != timeoutNs) {
            timeoutNs = newTimeoutNs;
            pinger.setTimeout(timeoutNs);
            restartTicks();
        }
    }

    private void restartTicks() {
        stopTicks();
        ticks = loop.every(timeoutNs / Pinger.TICKS, this::tick);
    }

    private void stopTicks() {
        if (ticks != null) {
            ticks.cancel();
        }
    }

    Heard hear(Accuse report) {
        boolean counted = isFresh(report);
        if (report.silent().isEmpty()) {
            reports.remove(report.watcher());
        } else if (counted) {
            reports.put(report.watcher(), report);
            judge.request();
        }
        return new Heard(loop.nowNs(), counted || report.silent().isEmpty());
    }

    /** Whether a watcher misses a member that answers this node, so that some link between followers may be broken. */
    boolean hasDispute() {
        return reports.values().stream()
                .flatMap(report -> report.silent().stream())
                .anyMatch(pinger::hasAnswered);
    }

    private boolean isFresh(Accuse report) {
        long ageNs = loop.nowNs() - report.ticket();
        return ageNs >= 0 && ageNs < timeoutNs;
    }

    private void tick() {
        closeCases();
        ClusterView view = state.view();
        Stream<Integer> important = Stream.of(
                        shardFailover.nodesToWatch(),
                        consensus.voters().stream().map(Voter::node),
                        remedies.suspects())
                .flatMap(nodes -> nodes);
        Stream<Member> accused = Stream.concat(
                        reports.values().stream().flatMap(report -> report.silent().stream()),
                        provenNs.keySet().stream())
                .map(up()::get);
        pinger.watch(Stream.concat(important.map(view.members()::get), accused)
                .filter(member -> member != null && member.up())
                .toList());
        pinger.setLargeCluster(Tree.mayBeLarge(view));
        pinger.tick();
        shardFailover.onPinged(timeoutNs / Pinger.TICKS / 2);
        judge();
    }

    /** Goes by the answers to the last tick's pings. A node that answers would join again at once, so its verdict helps only if it moves a role. */
    private void closeCases() {
        remedies.onPinged(member -> member.up() && pinger.hasAnswered(member.incarnation()));
        if (!provenNs.isEmpty()) {
            Set<Member> proven = verdicts(true).keySet();
            Predicate<Member> goesOn = awaited(proven).and(proven::contains);
            provenNs.keySet().retainAll(up().keySet());
            provenNs.keySet().removeIf(accused -> pinger.hasAnswered(accused) && !goesOn.test(up().get(accused)));
        }
    }

    private Map<Long, Member> up() {
        if (state.view().members() != members) {
            members = state.view().members();
            upByIncarnation.clear();
            members.values().stream()
                    .filter(Member::up)
                    .forEach(member -> upByIncarnation.put(member.incarnation(), member));
        }
        return upByIncarnation;
    }

    /** A leader that was cut off finds everybody silent. The barrier keeps it from acting on that when it is back. */
    private void judge() {
        if (judging || !leadership.isActive() || due(verdicts(true)).isEmpty()) {
            return;
        }
        judging = true;
        long askedNs = loop.nowNs();
        leadership.barrier(inTouch -> {
            judging = false;
            if (inTouch && loop.nowNs() - askedNs < timeoutNs) {
                boolean isSound = connectsToMostVoters();
                condemn(due(verdicts(isSound)));
                if (!isSound && !pinger.silentLong().isEmpty()) {
                    handOver();
                }
            } else {
                pinger.watch(List.of());
            }
        });
    }

    private boolean connectsToMostVoters() {
        return consensus.voters().stream()
                        .filter(voter -> voter.node() == consensus.leader() || isConnected(voter.node()))
                        .count()
                > state.faults();
    }

    private boolean isConnected(int node) {
        Member member = state.view().members().get(node);
        return member != null && pinger.isConnected(member.incarnation());
    }

    private void handOver() {
        ClusterView view = state.view();
        consensus.handOver(
                node -> {
                    Member member = view.members().get(node);
                    return member != null && member.up() && !SlowNodes.in(view).includes(member);
                },
                done -> {
                    if (done) {
                        LOG.warn("This node gave up the lead, because it cannot connect to most voters");
                    }
                });
    }

    /** Each with its witnesses. The clearest cases come first, and the condemned bear no witness, so two sides of a split do not fell each other. */
    private Map<Member, Set<Integer>> verdicts(boolean isOwnWordEnough) {
        reports.values()
                .removeIf(report -> !isFresh(report) || !state.view().isUp(report.watcher(), report.incarnation()));
        Map<Long, Set<Integer>> witnesses = new TreeMap<>(Comparator.reverseOrder());
        BiConsumer<Integer, List<Long>> testify = (witness, silent) -> silent.forEach(accused ->
                witnesses.computeIfAbsent(accused, key -> new TreeSet<>()).add(witness));
        reports.values().forEach(report -> testify.accept(report.watcher(), report.silent()));
        testify.accept(consensus.leader(), pinger.silent());
        List<Long> longSilent = isOwnWordEnough ? pinger.silentLong() : List.of();
        List<Map.Entry<Long, Set<Integer>>> cases = new ArrayList<>(witnesses.entrySet());
        cases.sort(Comparator.comparingInt(accusation -> -accusation.getValue().size()));
        Map<Member, Set<Integer>> dead = new LinkedHashMap<>();
        Set<Integer> deadNodes = new HashSet<>();
        for (Map.Entry<Long, Set<Integer>> accusation : cases) {
            Member accused = up().get(accusation.getKey());
            accusation.getValue().removeIf(deadNodes::contains);
            if (!accusation.getValue().contains(consensus.leader())) {
                // The links of these are known to be bad, so they only second the leader.
                SlowNodes.in(state.view()).nodes().forEach(accusation.getValue()::remove);
            }
            if (accused != null
                    && (accusation.getValue().size() >= WITNESSES || longSilent.contains(accused.incarnation()))) {
                dead.put(accused, accusation.getValue());
                deadNodes.add(accused.id());
            }
        }
        return dead;
    }

    /** The verdicts of the next round, or none if it is not time for one. */
    private Map<Member, Set<Integer>> due(Map<Member, Set<Integer>> proven) {
        long nowNs = loop.nowNs();
        proven.keySet().forEach(member -> provenNs.putIfAbsent(member.incarnation(), nowNs));
        if (proven.isEmpty()) {
            return proven;
        }
        Predicate<Member> isAwaited = awaited(proven.keySet());
        proven.keySet()
                .removeIf(member -> !pinger.isRefused(member.incarnation())
                        && provenForNs(member)
                                < Math.max(remedies.patienceNs(), isAwaited.test(member) ? 0 : remedies.roundNs()));
        return remedies.mayBeginRound() || proven.keySet().stream().anyMatch(isAwaited) ? proven : Map.of();
    }

    private long provenForNs(Member accused) {
        return loop.nowNs() - provenNs.getOrDefault(accused.incarnation(), loop.nowNs());
    }

    /** Those for whose verdict publishers wait, or may soon: the shards' nodes, and a rack that every segment must use while it counts. */
    private Predicate<Member> awaited(Set<Member> accused) {
        ClusterView view = state.view();
        if (remedies.roundNs() == 0) {
            return member -> true;
        }
        ClusterView after = view;
        for (Member member : accused) {
            after = after.with(new ViewChange.MemberSet(member.with(member.incarnation(), false, false)));
        }
        int copies = state.faults() + 1;
        boolean isRackNeeded = RackRule.twoCount(view, copies) && !RackRule.twoCount(after, copies);
        return member -> isRackNeeded
                || view.shards().stream()
                        .anyMatch(shard -> shard.node() == member.id() || shard.standby() == member.id());
    }

    private void condemn(Map<Member, Set<Integer>> round) {
        List<DeclareDead> verdicts = round.keySet().stream()
                .map(member -> new DeclareDead(member.id(), member.incarnation()))
                .toList();
        if (verdicts.isEmpty()) {
            return;
        }
        Map<Integer, Long> silentForNs = round.keySet().stream()
                .filter(member -> !pinger.isRefused(member.incarnation()))
                .collect(Collectors.toMap(Member::id, this::provenForNs));
        List<? extends Request<Done>> commands =
                state.view().hasFormat(7) ? List.of(new DeclareAllDead(verdicts)) : verdicts;
        judging = true;
        Steps.await(
                loop,
                Steps.all(commands.stream().map(leadership::commit).toList()),
                done -> {
                    judging = false;
                    remedies.onRound();
                    silentForNs.forEach(remedies::onRoundAgainst);
                    round.forEach(this::report);
                    judge.request();
                },
                failure -> judging = false);
    }

    private void report(Member dead, Set<Integer> witnesses) {
        deaths.increment();
        LOG.warn(
                "Declared node {} at {} dead, because it does not answer the nodes {}",
                dead.id(),
                dead.address(),
                witnesses);
    }
}
