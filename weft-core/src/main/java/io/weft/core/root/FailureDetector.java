package io.weft.core.root;

import io.micrometer.core.instrument.Counter;
import io.weft.core.consensus.Consensus;
import io.weft.core.consensus.Consensus.Voter;
import io.weft.core.membership.MemberMessages.Accuse;
import io.weft.core.membership.MemberMessages.DeclareDead;
import io.weft.core.membership.MemberMessages.Heard;
import io.weft.core.membership.Pinger;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.SlowNodes;
import io.weft.core.view.Tree;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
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
    private final ShardFailover shardFailover;

    /** The latest report of each watcher that has something to report. */
    private final Map<Integer, Accuse> reports = new TreeMap<>();

    private final Map<Long, Member> upByIncarnation = new HashMap<>();
    /** Incarnations whose verdict has not been applied yet. */
    private final Set<Long> condemned = new HashSet<>();

    private SortedMap<Integer, Member> members = ClusterView.EMPTY.members();
    private long timeoutNs;
    private Loop.@Nullable Timer ticks;
    private boolean judging;

    FailureDetector(Leadership leadership, RootState state, Consensus consensus, long timeoutNs, Counter deaths) {
        this.leadership = leadership;
        this.loop = leadership.loop();
        this.state = state;
        this.consensus = consensus;
        this.timeoutNs = timeoutNs;
        this.deaths = deaths;
        this.judge = new OncePerTurn(loop, this::judge);
        this.pinger = new Pinger(loop, consensus.leader(), timeoutNs, judge::request, (member, leaderTerm) -> {});
        this.shardFailover = new ShardFailover(leadership, state, consensus, pinger);
    }

    void start() {
        shardFailover.relieveLastLeader();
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
        ClusterView view = state.view();
        Stream<Integer> important = Stream.concat(
                shardFailover.nodesToWatch(), consensus.voters().stream().map(Voter::node));
        Stream<Member> accused = reports.values().stream()
                .flatMap(report -> report.silent().stream())
                .map(up()::get);
        pinger.watch(Stream.concat(important.map(view.members()::get), accused)
                .filter(member -> member != null && member.up())
                .toList());
        pinger.setLargeCluster(Tree.mayBeLarge(view));
        pinger.tick();
        shardFailover.onPinged(timeoutNs / Pinger.TICKS / 2);
        judge();
    }

    private Map<Long, Member> up() {
        if (state.view().members() != members) {
            members = state.view().members();
            upByIncarnation.clear();
            members.values().stream()
                    .filter(member -> member.up() && !condemned.contains(member.incarnation()))
                    .forEach(member -> upByIncarnation.put(member.incarnation(), member));
        }
        return upByIncarnation;
    }

    /** A leader that was cut off finds everybody silent. The barrier keeps it from acting on that when it is back. */
    private void judge() {
        if (judging || !leadership.isActive() || verdicts(true).isEmpty()) {
            return;
        }
        judging = true;
        long askedNs = loop.nowNs();
        leadership.barrier(inTouch -> {
            judging = false;
            if (inTouch && loop.nowNs() - askedNs < timeoutNs) {
                boolean isSound = connectsToMostVoters();
                verdicts(isSound).forEach(this::condemn);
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

    private void condemn(Member member, Set<Integer> witnesses) {
        upByIncarnation.remove(member.incarnation());
        condemned.add(member.incarnation());
        leadership.submit(
                new DeclareDead(member.id(), member.incarnation()),
                done -> {
                    condemned.remove(member.incarnation());
                    deaths.increment();
                    LOG.warn(
                            "Declared node {} at {} dead, because it does not answer the nodes {}",
                            member.id(),
                            member.address(),
                            witnesses);
                },
                failure -> {
                    condemned.remove(member.incarnation());
                    members = ClusterView.EMPTY.members();
                });
    }
}
