package io.weft.core.root;

import io.weft.core.consensus.Consensus;
import io.weft.core.membership.Pinger;
import io.weft.core.root.Shards.Rearrange;
import io.weft.core.root.Shards.Slot;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.SlowNodes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a shard to its standby on the leader's mere suspicion, well before the {@link FailureDetector} has a verdict. A wrong
 * suspicion costs much less than a wrong verdict: the node keeps its incarnation and its segments, and the {@link
 * ShardPlanner} balances the shards again. Each move in vain makes the {@link Remedies} more patient, so a cluster that is only busy is not
 * made busier by moves.
 */
final class ShardFailover {
    private static final Logger LOG = LoggerFactory.getLogger(ShardFailover.class);

    private final Leadership leadership;
    private final RootState state;
    private final Consensus consensus;
    private final Pinger pinger;
    private final Remedies remedies;
    private final Standbys standbys;

    /** The generations whose move is on its way. */
    private final Set<Long> moving = new HashSet<>();

    /**
     * The owners in the last leader's rack that have not answered this one. They may have been lost with it, so they get no time to connect. Nor
     * need their standbys be known as warm, which they are not while they look for another source of epochs.
     */
    private final Set<Long> besideLastLeader = new HashSet<>();

    /** The others of that rack that were up when this term began. */
    private List<Member> rackMates = List.of();

    /** Whether one of those has died too. An owner there that has yet to answer is then waited for no longer. */
    private boolean isRackLost;

    ShardFailover(LeaderTerm leadership, RootState state, Consensus consensus, Pinger pinger) {
        this.consensus = consensus;
        this.leadership = leadership;
        this.state = state;
        this.pinger = pinger;
        this.remedies = leadership.remedies();
        this.standbys = new Standbys(leadership, state);
        leadership.onViewChange(this::relieveSlowOwners);
        leadership.onViewChange(this::followLastLeadersRack);
    }

    /** The election is evidence enough, unless elections have not been helping. A leader that stops in good order has no shards left by then. */
    void relieveLastLeader() {
        ClusterView view = state.view();
        Member last = view.members().get(view.leader());
        if (last != null && last.id() != consensus.leader() && !last.rack().isEmpty()) {
            rackMates = view.members().values().stream()
                    .filter(member -> member.up()
                            && member.id() != last.id()
                            && member.rack().equals(last.rack()))
                    .toList();
            view.shards().stream()
                    .map(shard -> view.members().get(shard.node()))
                    .filter(member -> member != null && member.rack().equals(last.rack()))
                    .forEach(member -> besideLastLeader.add(member.incarnation()));
        }
        for (ShardInfo shard : view.shards()) {
            Member standby = view.members().get(shard.standby());
            if (shard.node() == view.leader()
                    && shard.node() != consensus.leader()
                    && standby != null
                    && remedies.patienceNs() == 0) {
                move(shard, standby, "has lost the lead", remedies::onRound);
            }
        }
    }

    /** The owners, and the standbys of those that owe an answer. */
    Stream<Integer> nodesToWatch() {
        return state.view().shards().stream()
                .flatMap(shard -> pinger.hasAnswered(shard.incarnation())
                        ? Stream.of(shard.node())
                        : Stream.of(shard.node(), shard.standby()));
    }

    /** Pings have just been sent, and get so long to be answered. */
    void onPinged(long waitNs) {
        besideLastLeader.removeIf(pinger::hasEverAnswered);
        if (state.view().shards().stream().anyMatch(shard -> isSuspect(shard, 0))) {
            leadership.loop().schedule(waitNs, this::relieveSuspects);
        }
    }

    /**
     * The standby must have answered, so a leader that hears nobody moves nothing. It must be warm too, or a wrong
     * suspicion would cost seconds.
     */
    private void relieveSuspects() {
        ClusterView view = state.view();
        for (ShardInfo shard : view.shards()) {
            Member standby = view.members().get(shard.standby());
            if (isSuspect(shard, remedies.patienceNs())
                    && standby != null
                    && (standbys.isWarm(shard) || besideLastLeader.contains(shard.incarnation()))
                    && pinger.hasAnswered(standby.incarnation())) {
                move(shard, standby, "is silent", () -> remedies.onRoundAgainst(shard.node(), remedies.patienceNs()));
            }
        }
    }

    private void followLastLeadersRack() {
        if (!besideLastLeader.isEmpty() && !isRackLost) {
            isRackLost = rackMates.stream().anyMatch(mate -> !state.view().isUp(mate.id(), mate.incarnation()));
            if (isRackLost) {
                besideLastLeader.removeIf(pinger::hasEverAnswered);
                relieveSuspects();
            }
        }
    }

    private boolean isSuspect(ShardInfo shard, long longerNs) {
        if (isRackLost && longerNs == 0 && besideLastLeader.contains(shard.incarnation())) {
            return !pinger.hasEverAnswered(shard.incarnation());
        }
        return pinger.isSuspect(shard.incarnation(), longerNs, besideLastLeader.contains(shard.incarnation()) ? 0 : 2);
    }

    /** Those of a slow leader move with the lead, and those whose standby is cold are left to the planner. */
    private void relieveSlowOwners() {
        ClusterView view = state.view();
        SlowNodes slow = SlowNodes.in(view);
        for (ShardInfo shard : view.shards()) {
            Member standby = view.members().get(shard.standby());
            if (slow.nodes().contains(shard.node())
                    && shard.node() != view.leader()
                    && standby != null
                    && remedies.mayMoveRoles()
                    && standbys.isWarm(shard)) {
                move(shard, standby, "is listed as slow", remedies::onRound);
            }
        }
    }

    private void move(ShardInfo shard, Member standby, String reason, Runnable onMoved) {
        if (moving.add(shard.generation())) {
            Slot slot =
                    new Slot(shard.id(), shard.firstBucket(), shard.endBucket(), standby.id(), standby.incarnation());
            leadership.submit(
                    new Rearrange(List.of(shard.generation()), List.of(slot)),
                    done -> {
                        moving.remove(shard.generation());
                        onMoved.run();
                        LOG.info("Moved shard {} to its standby, because node {} {}", shard.id(), shard.node(), reason);
                    },
                    failure -> moving.remove(shard.generation()));
        }
    }
}
