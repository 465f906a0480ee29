package io.weft.core.root;

import io.micrometer.core.instrument.Counter;
import io.weft.core.consensus.Consensus;
import io.weft.core.consensus.Consensus.Voter;
import io.weft.core.context.Cluster;
import io.weft.core.context.ClusterSettings;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.membership.Pinger;
import io.weft.core.membership.RoundTrips;
import io.weft.core.membership.RoundTrips.Delay;
import io.weft.core.membership.RoundTrips.MeasureDelays;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.SlowNodes;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work on {@link SlowNodes}. It measures its delay to the voters and the shards' owners.
 * When one rises, it cannot tell whose fault that is, so it has all voters measure, and goes by their {@link DelayReports}.
 *
 * <p>A node that the {@link DialCheck} finds is listed likewise, and so is one at which work {@link Stalls stalls}.
 *
 * <p>Nothing flaps: the lead never goes back by itself, only a few nodes are listed at once, and a node leaves the list only
 * by being found quick, after a wait that doubles with each finding. It yields its place sooner to one that has proved able to bear its work, or
 * that cannot dial. While the lead churns, only the latter counts. Disks are not measured, since no commit needs a given one.
 */
final class SlowNodeDetector {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);
    private static final long FIRST_WAIT_NS = 10_000_000_000L;
    private static final long LONGEST_WAIT_NS = 640_000_000_000L;
    private static final int WINDOW_TICKS = 3;

    /** A listed node that wins an election first ends the stall. */
    private static final int SETTLE_TICKS = Pinger.TICKS;

    private static final int PINGS_IN_TICK = 25;
    private static final int AVERAGED_TICKS = 64;

    /** Of the members that do not vote, in one round. Suspects come first. */
    private static final int MOST_OTHERS = 4;

    private final Leadership leadership;
    private final Loop loop;
    private final Cluster cluster;
    private final RootState state;
    private final Consensus consensus;
    private final FailureDetector failureDetector;
    private final Stalls stalls;
    private final Remedies remedies;
    private final Counter findings;
    private final SettingsInForce.Follower settings;
    private final RoundTrips trips;
    private final DialCheck dials;
    private final ListenerCheck listeners;
    private final Backoff disputes = new Backoff(Times.HOUSEKEEPING_NS, FIRST_WAIT_NS);
    private Map<Long, Trend> trends = Map.of();
    private List<Integer> culprits = List.of();

    /** By incarnation: since when every round of measuring has found it slow. That must last as long as its remedy would. */
    private final Map<Long, Long> slowSinceNs = new TreeMap<>();

    /** For how long this leader has been hearing most voters and all owners in time, and its longest such spell since the list changed. */
    private long calmNs;

    private long longestCalmNs;

    /** Whether the last round found a node that got no place. A delay that has become usual is then no calm. */
    private boolean isListShort;

    private long tickNs;
    private long noiseNs;
    private long epoch;
    private boolean measuring;
    private long measuredNs;
    private long listedNs;
    private boolean hasTriedHandOver;

    /** The leader's own delay to a member: its moving average, and for how many ticks it has been far above that. */
    private record Trend(long usualNs, int lateTicks) {}

    SlowNodeDetector(
            LeaderTerm leadership,
            Cluster cluster,
            RootMachine state,
            Consensus consensus,
            FailureDetector failureDetector,
            Stalls stalls,
            Host host) {
        this.stalls = stalls;
        this.remedies = leadership.remedies();
        this.leadership = leadership;
        this.loop = leadership.loop();
        this.cluster = cluster;
        this.state = state;
        this.consensus = consensus;
        this.failureDetector = failureDetector;
        this.findings = host.metrics().counter("weft.root.slow.nodes");
        this.settings = new SettingsInForce.Follower(host.settings(), inForce -> {
            long timeoutNs = inForce.get(ClusterSettings.FAILURE_TIMEOUT);
            tickNs = timeoutNs / Pinger.TICKS;
            noiseNs = timeoutNs / 50;
        });
        this.trips = new RoundTrips(loop);
        this.listeners = new ListenerCheck(cluster, state);
        this.dials = new DialCheck(loop, trips, listeners::onChecked);
        this.measuredNs = loop.nowNs();
        this.listedNs = loop.nowNs();
    }

    void start() {
        tick();
        leadership.onEnd(() -> trips.ping(List.of(), 0));
    }

    private void tick() {
        if (!leadership.isActive()) {
            return;
        }
        ClusterView view = state.view();
        settings.onView(view);
        loop.schedule(tickNs, this::tick);
        SlowNodes slow = SlowNodes.in(view);
        if (state.faults() == 0) {
            if (dials.isDue()) {
                checkDials(listeners.next());
            }
            return;
        }
        updateTrends();
        updateCalm(view);
        ping(view, slow);
        if (dials.isDue()) {
            checkDials(Stream.of(view.shards().stream().map(ShardInfo::node), slow.nodes().stream(), listeners.next())
                    .flatMap(nodes -> nodes));
        }
        if (loop.nowNs() - listedNs > SETTLE_TICKS * tickNs) {
            handOverIfListed(slow, member -> true);
        }
        boolean isRoutineDue = loop.nowNs() - measuredNs > FIRST_WAIT_NS;
        Stream<Long> late = trends.entrySet().stream()
                .filter(trend ->
                        trend.getValue().lateTicks >= 2 || (isRoutineDue && trend.getValue().usualNs > noiseNs))
                .map(Map.Entry::getKey);
        List<Long> suspects =
                Stream.concat(late, slowSinceNs.keySet().stream()).distinct().toList();
        boolean isReviewDue = isRoutineDue && slow.findings() > 0 && hasWaited(slow);
        if (!measuring
                && (!suspects.isEmpty()
                        || areMostVotersLate(1)
                        || isReviewDue
                        || isDisputeDue()
                        || isStallDue(slow)
                        || hasNewDialFailure(slow))) {
            measure(slow, suspects);
        }
    }

    private void checkDials(Stream<Integer> others) {
        dials.start(up(voterIds()).toList(), up(others).toList(), state.faults(), Pinger.TICKS * tickNs);
    }

    private boolean hasNewDialFailure(SlowNodes slow) {
        Set<Long> news = dials.takeNews();
        return !news.isEmpty()
                && upMembers().anyMatch(member -> news.contains(member.incarnation()) && !slow.includes(member));
    }

    /** A culprit that a round has left unlisted is looked at again after a pause. */
    private boolean isStallDue(SlowNodes slow) {
        List<Integer> before = culprits;
        culprits = stalls.culprits(slow.nodes());
        return !before.containsAll(culprits)
                || (!culprits.isEmpty() && loop.nowNs() - measuredNs > Times.HOUSEKEEPING_NS);
    }

    private boolean canDial(Member member) {
        return !dials.failing().contains(member.incarnation());
    }

    /** Then the fault is likely this node's, and the request to measure must get out before its link's queue has grown. */
    private boolean areMostVotersLate(int ticks) {
        return up(voterIds())
                        .map(voter -> trends.get(voter.incarnation()))
                        .filter(trend -> trend != null && trend.lateTicks >= ticks)
                        .count()
                > state.faults();
    }

    /** One that a round does not settle is measured less and less often. */
    private boolean isDisputeDue() {
        if (!failureDetector.hasDispute()) {
            disputes.reset();
            return false;
        }
        boolean due = loop.nowNs() - measuredNs >= disputes.peekNs() - Times.HOUSEKEEPING_NS;
        if (due) {
            disputes.nextNs();
        }
        return due;
    }

    private void updateTrends() {
        Map<Long, Trend> before = trends;
        trends = new HashMap<>();
        for (Delay delay : trips.endWindow().delays()) {
            Trend last = before.getOrDefault(delay.incarnation(), new Trend(0, 0));
            boolean late = delay.delayNs() > noiseNs + DelayReports.SLOWER_TIMES * last.usualNs;
            long usualNs = last.usualNs + (delay.delayNs() - last.usualNs) / AVERAGED_TICKS;
            trends.put(delay.incarnation(), new Trend(usualNs, late ? last.lateTicks + 1 : 0));
        }
    }

    private void updateCalm(ClusterView view) {
        boolean isOwnerLate = view.shards().stream()
                .map(shard -> trends.get(shard.incarnation()))
                .anyMatch(trend -> trend != null && trend.lateTicks >= 2);
        calmNs = isListShort || isOwnerLate || areMostVotersLate(2) ? 0 : calmNs + tickNs;
        longestCalmNs = Math.max(longestCalmNs, calmNs);
    }

    /**
     * If the work makes whoever has it slow, each node is quick once it is relieved, and the next is slow from the start. Then no place is
     * yielded. The calm that shows otherwise must be twice as long after each turn of all voters.
     */
    private boolean hasBorneWork(SlowNodes slow, Member found) {
        int turns = slow.findings() / consensus.voters().size();
        long borneNs = stalls.isReported(found.id()) ? loop.nowNs() - listedNs : longestCalmNs;
        return borneNs >= Backoff.pauseNs(Times.HOUSEKEEPING_NS, LONGEST_WAIT_NS, Math.max(0, turns - 1));
    }

    private void ping(ClusterView view, SlowNodes slow) {
        boolean idle = epoch == state.nextEpoch();
        epoch = state.nextEpoch();
        List<Member> watched = up(Stream.concat(
                        voterIds(), view.shards().stream().map(ShardInfo::node)))
                .filter(member -> member.id() != consensus.leader() && !slow.includes(member))
                .toList();
        trips.ping(watched, Math.max(idle ? tickNs : 0, watched.size() * tickNs / PINGS_IN_TICK));
    }

    private boolean hasWaited(SlowNodes slow) {
        return loop.nowNs() - listedNs
                >= Backoff.pauseNs(FIRST_WAIT_NS, LONGEST_WAIT_NS, Math.max(0, slow.findings() - 1));
    }

    private void measure(SlowNodes slow, List<Long> suspects) {
        List<Member> witnesses = up(voterIds()).toList();
        List<Long> voters = witnesses.stream().map(Member::incarnation).toList();
        Stream<Long> others = Stream.concat(suspects.stream(), upMembers().map(Member::incarnation))
                .filter(member -> !voters.contains(member))
                .distinct()
                .limit(MOST_OTHERS);
        List<Long> measured = Stream.concat(
                        Stream.concat(voters.stream(), others),
                        up(slow.nodes().stream()).map(Member::incarnation))
                .distinct()
                .toList();
        MeasureDelays request = new MeasureDelays(measured, WINDOW_TICKS * tickNs);
        long lengthNs = RoundTrips.WINDOWS * request.windowNs();
        Round round = new Round(
                suspects, new DelayReports(voters, state.faults(), noiseNs, request.windowNs()), witnesses.size());
        measuring = !witnesses.isEmpty();
        for (Member witness : witnesses) {
            trips.ask(
                    witness,
                    request,
                    3 * lengthNs,
                    report -> {
                        round.reports.add(witness.incarnation(), report);
                        round.onAnswer();
                    },
                    failure -> round.onAnswer());
        }
        loop.schedule(lengthNs + tickNs / 2, round::onDue);
    }

    private final class Round {
        private final List<Long> suspects;
        private final DelayReports reports;
        private int unanswered;
        private boolean due;
        private boolean ended;

        Round(List<Long> suspects, DelayReports reports, int witnesses) {
            this.suspects = suspects;
            this.reports = reports;
            this.unanswered = witnesses;
        }

        void onAnswer() {
            unanswered--;
            judge();
        }

        /** The witnesses that have a good link to this node have answered. */
        void onDue() {
            due = true;
            judge();
        }

        /**
         * A finding does not wait for the last answers. Slowness counts only where it does harm, since any node that has just
         * started is slow. It needs a suspicion first, or one pause could make it.
         */
        private void judge() {
            if (ended || !leadership.isActive()) {
                return;
            }
            SlowNodes before = SlowNodes.in(state.view());
            long self = cluster.self().incarnation();
            Map<Long, Member> unlisted = new TreeMap<>();
            upMembers()
                    .filter(member -> !before.includes(member))
                    .forEach(member -> unlisted.put(member.incarnation(), member));
            List<Long> cutOff = due || unanswered == 0
                    ? reports.badlyConnected(unlisted.keySet(), self, areMostVotersLate(1))
                    : List.of();
            Stream<Long> inCharge = Stream.concat(
                    Stream.of(self),
                    state.view().shards().stream().map(ShardInfo::incarnation).filter(suspects::contains));
            List<Long> slow = inCharge.filter(
                            node -> remedies.heedsSlowness() && reports.isSlow(node) && unlisted.containsKey(node))
                    .toList();
            List<Member> found = Stream.of(
                            slow.stream()
                                    .filter(node -> remedies.hasLasted(
                                            loop.nowNs() - slowSinceNs.getOrDefault(node, loop.nowNs()))),
                            cutOff.stream(),
                            up(stalls.culprits(before.nodes()).stream()).map(Member::incarnation),
                            dials.failing().stream().sorted())
                    .flatMap(nodes -> nodes)
                    .filter(node -> remedies.mayMoveRoles() || dials.failing().contains(node))
                    .distinct()
                    .map(unlisted::get)
                    .filter(member -> member != null && (member.has(Role.ROOT) || member.has(Role.SEQUENCER)))
                    .toList();
            ended = unanswered == 0
                    || (!found.isEmpty() && (due || reports.brokenLinks().isEmpty()));
            if (ended) {
                measuredNs = loop.nowNs();
                slowSinceNs.keySet().retainAll(slow);
                slow.forEach(node -> slowSinceNs.putIfAbsent(node, measuredNs));
                slowSinceNs.values().removeIf(sinceNs -> remedies.hasLasted(measuredNs - sinceNs));
                conclude(before, found);
            }
        }

        private void conclude(SlowNodes before, List<Member> found) {
            boolean waited = hasWaited(before);
            Predicate<Member> isReachable = member -> canDial(member) && !stalls.isReported(member.id());
            Predicate<Member> isHealed = isReachable.and(member -> reports.isQuick(member.incarnation()));
            SlowList list = new SlowList(state.view(), state.faults());
            if (waited) {
                list.release(isHealed);
            }
            for (Member member : found) {
                if (!canDial(member) || hasBorneWork(before, member)) {
                    list.makeRoom(isHealed);
                    // A node that is only slow does less harm than one that cannot be reached.
                    list.makeRoom(other -> isReachable.test(other) && !isReachable.test(member));
                }
                // A machine without new connections is one fault, however many nodes it has.
                list.add(member, other -> !canDial(member) && other.machine().equals(member.machine()));
            }
            List<Member> added = list.added();
            isListShort = added.size() < found.size();
            boolean forgets = waited && before.nodes().isEmpty() && added.isEmpty();
            SlowNodes after = new SlowNodes(list.nodes(), forgets ? 0 : before.findings() + added.size());
            if (after.equals(before)) {
                measuring = false;
                return;
            }
            declare(after, added, reports);
        }
    }

    /**
     * A commit through a slow leader can take long, so that one hands over first, and its successor commits the list. One that cannot dial
     * its successor commits first.
     */
    private void declare(SlowNodes slow, List<Member> added, DelayReports reports) {
        listedNs = loop.nowNs();
        calmNs = 0;
        longestCalmNs = 0;
        findings.increment(added.size());
        added.forEach(member -> LOG.warn(
                "Node {} at {} is far slower than its peers or cannot reach some, and gets no shards and no lead until that ends. Check its links and processor",
                member.id(),
                member.address()));
        if (canDial(cluster.self())) {
            handOverIfListed(slow, member -> !reports.isSlow(member.incarnation()));
        }
        cluster.askRoot(new SlowNodes.DeclareSlow(slow), done -> measuring = false, failure -> measuring = false);
    }

    private void handOverIfListed(SlowNodes slow, Predicate<Member> isFit) {
        boolean mayHelp = remedies.mayMoveRoles() || !canDial(cluster.self());
        IntPredicate isHeir =
                node -> up(Stream.of(node)).anyMatch(isFit.and(member -> !slow.includes(member) && canDial(member)));
        if (mayHelp
                && slow.includes(cluster.self())
                && (!hasTriedHandOver || remedies.isCalm())
                && voterIds().anyMatch(isHeir::test)) {
            hasTriedHandOver = true;
            remedies.onRound();
            long begunNs = loop.nowNs();
            consensus.handOver(isHeir, done -> {
                if (!done) {
                    remedies.onInVain(begunNs);
                }
            });
        }
    }

    private Stream<Member> upMembers() {
        return state.view().members().values().stream().filter(Member::up);
    }

    private Stream<Integer> voterIds() {
        return consensus.voters().stream().map(Voter::node);
    }

    private Stream<Member> up(Stream<Integer> nodes) {
        return nodes.distinct().map(state.view().members()::get).filter(member -> member != null && member.up());
    }
}
