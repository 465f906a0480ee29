package io.weft.core.root;

import io.weft.core.consensus.Consensus;
import io.weft.core.consensus.Consensus.Voter;
import io.weft.core.context.Absences;
import io.weft.core.history.Rollback;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.Member;
import io.weft.protocol.front.Status;
import io.weft.protocol.time.Times;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The leader's work on voters: a spare takes the place of one that has stayed dead or stored nothing, that the operator has drained, or that shares
 * a machine or a rack which the spare does not. Only a drain ever leaves more voters on one machine than before, since a machine
 * that has a majority acknowledges entries that nobody else has.
 */
final class VoterReplacer {
    /** A spare that has no seat this long after it was called may have no disk to store the log on. */
    static final long ATTEMPT_NS = 15_000_000_000L;

    private static final long PASSED_OVER_NS = 120_000_000_000L;

    /** A voter, the best spare for it, and how crowded each is among the other voters. */
    private record Move(int node, Member spare, Crowding before, Crowding after) {
        boolean sharesNoMore() {
            return after.machine() <= before.machine();
        }
    }

    private final Leadership leadership;
    private final RootMachine state;
    private final Members members;
    private final Consensus consensus;
    private final FaultsChanger changer;
    private final StalledRoles stalled;
    private final Absences absences = new Absences();
    private final Map<Integer, Long> passedOverSinceNs = new HashMap<>();
    private int calledSpare;
    private long calledSinceNs;
    private long replaceAfterNs;

    VoterReplacer(LeaderTerm leadership, RootMachine state, Members members, Consensus consensus, long replaceAfterNs) {
        this.stalled = new StalledRoles(leadership, state, consensus);
        this.changer = new FaultsChanger(leadership, state, members, consensus);
        this.leadership = leadership;
        this.state = state;
        this.members = members;
        this.consensus = consensus;
        this.replaceAfterNs = replaceAfterNs;
    }

    void start() {
        leadership.every(Times.SLOW_TICK_NS, this::tick);
    }

    Status.@Nullable FaultsChange faultsChange() {
        return changer.status();
    }

    List<Integer> stalledVoters() {
        return stalled.voters();
    }

    void setReplaceAfter(long delayNs) {
        replaceAfterNs = delayNs;
    }

    private void tick() {
        long nowNs = leadership.loop().nowNs();
        List<Integer> voters = consensus.voters().stream().map(Voter::node).toList();
        stalled.check();
        passedOverSinceNs.values().removeIf(sinceNs -> nowNs - sinceNs > PASSED_OVER_NS);
        absences.follow(nowNs, voters, this::isUp, replaceAfterNs);
        boolean isWhole = voters.stream().allMatch(this::isUp);
        // A spare would keep the stopped root's log when the voters get their latest disks back.
        boolean isStopped = Rollback.in(state.view()) != null;
        Optional<Move> next = voters.stream()
                .filter(node -> !isStopped)
                .flatMap(node -> bestMove(node, voters).stream())
                .filter(move -> isDue(move) || (isWhole && move.after.compareTo(move.before) < 0))
                .min(Comparator.comparing((Move move) -> isUp(move.node))
                        .thenComparing(move -> !members.isDrained(move.node))
                        .thenComparing(move -> move.node == consensus.leader()));
        voters.stream()
                .filter(node -> next.isEmpty() || next.get().node != node)
                .forEach(consensus::keepVoter);
        changer.tick(next.isPresent() || isStopped);
        next.ifPresentOrElse(move -> make(move, voters.size(), nowNs), () -> calledSpare = 0);
    }

    /** The voters that are away, and whose seats a spare will take unless they return. */
    List<Integer> awaitingSpares() {
        List<Integer> voters = consensus.voters().stream().map(Voter::node).toList();
        return voters.stream()
                .filter(node -> !isUp(node))
                .flatMap(node -> bestMove(node, voters).stream())
                .filter(move -> members.isDrained(move.node) || move.sharesNoMore())
                .filter(move -> !passedOverSinceNs.containsKey(move.spare.id()))
                .map(Move::node)
                .toList();
    }

    private boolean isDue(Move move) {
        boolean isDead = !isUp(move.node) && absences.reach(move.node, replaceAfterNs);
        return members.isDrained(move.node) || (isDead && move.sharesNoMore());
    }

    /** A node that has come back without the root role is as good as dead, and so is one that stores nothing. */
    private boolean isUp(int node) {
        Member member = state.view().members().get(node);
        return member != null
                && member.up()
                && member.has(Role.ROOT)
                && !stalledVoters().contains(node);
    }

    private Optional<Move> bestMove(int node, List<Integer> voters) {
        Map<Integer, Member> all = state.view().members();
        List<Member> staying = voters.stream()
                .filter(voter -> voter != node)
                .map(all::get)
                .filter(Objects::nonNull)
                .toList();
        Member old = all.get(node);
        // A first voter that has never joined may be anywhere.
        Crowding before = old == null ? new Crowding(staying.size(), staying.size()) : Crowding.of(old, staying);
        return all.values().stream()
                .filter(member -> member.takes(Role.ROOT) && !voters.contains(member.id()))
                .map(spare -> new Move(node, spare, before, Crowding.of(spare, staying)))
                .min(Comparator.comparing((Move move) -> passedOverSinceNs.containsKey(move.spare.id()))
                        .thenComparing(Move::after));
    }

    private void make(Move move, int voters, long nowNs) {
        if (move.node == consensus.leader() && voters > 1) {
            consensus.handOver(done -> {});
        } else {
            consensus.replaceVoter(move.node, new Voter(move.spare.id(), move.spare.address()));
            if (calledSpare != move.spare.id()) {
                calledSpare = move.spare.id();
                calledSinceNs = nowNs;
            } else if (nowNs - calledSinceNs > ATTEMPT_NS) {
                passedOverSinceNs.put(calledSpare, nowNs);
            }
        }
    }
}
