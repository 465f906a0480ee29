package io.weft.core.consensus;

import static io.weft.core.consensus.RaftContext.TIMEOUT_TICKS;

import io.weft.core.consensus.Messages.JoinVoters;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The leader's half of the restart rule. A node takes a seat in three committed steps: it becomes a learner, the seat is
 * vacated once it has caught up, and it is seated.
 *
 * <p>Each step adds or removes one real voter, so any two quorums overlap, and the quorum keeps its size. The vacant seat
 * also keeps the library from seeing an even number of voters, with which it commits on half of them.
 *
 * <p>Vacating the seat of a voter that still runs would use up a fault that has not happened. So its spare is seated beside it
 * first, with a vacant seat to keep the number odd, and the voter and that seat then go. The quorum is one larger in between.
 */
final class Seats {
    private static final int CAUGHT_UP_ENTRIES = 256;
    private static final int ABANDONED_TICKS = 20 * TIMEOUT_TICKS;

    private final RaftInstance instance;
    private final Leader leader;
    private final Resizing resizing;

    /** By node: those admitted but not yet learners. There are at most two for each seat. */
    private final SortedMap<Integer, Identity> admitted = new TreeMap<>();

    /** By the node whose seat they are to take: spares that are called until they ask to join. */
    private final SortedMap<Integer, Identity> invited = new TreeMap<>();

    /** The nodes for whose seats no spare is wanted any more. */
    private final Set<Integer> kept = new HashSet<>();

    /** The seats that a cold start has gone on without. */
    private final Set<Identity> ended = new LinkedHashSet<>();

    Seats(RaftInstance instance, Leader leader) {
        this.instance = instance;
        this.leader = leader;
        this.resizing = new Resizing(instance, leader, this::hasCaughtUp);
    }

    Resizing resizing() {
        return resizing;
    }

    /** Those who get beats. A beat also wakes a spare. */
    List<Identity> audience() {
        List<Identity> audience = new ArrayList<>(instance.members().all());
        audience.removeIf(Identity::isVacant);
        audience.addAll(admitted.values());
        audience.addAll(invited.values());
        for (Consensus.Voter spare : resizing.newcomers()) {
            if (audience.stream().noneMatch(member -> member.node() == spare.node())) {
                audience.add(new Identity(spare.node(), 0, spare.address(), spare.node()));
            }
        }
        return audience;
    }

    void invite(int oldNode, Consensus.Voter spare) {
        kept.remove(oldNode);
        Members members = instance.members();
        if (members.seatOf(oldNode) != null && !members.names(spare.node())) {
            invited.values().removeIf(other -> other.node() == spare.node());
            invited.put(oldNode, new Identity(spare.node(), 0, spare.address(), oldNode));
        }
    }

    void keep(int node) {
        invited.remove(node);
        kept.add(node);
    }

    /** Should such a process run after all, it then has to come back by the restart rule, which compares its log with the leader's. */
    void vacate(List<Identity> seats) {
        ended.addAll(seats);
        ended.remove(instance.self());
    }

    /** Returns the identity that the node is to run as, or null if there is no seat for it. */
    @Nullable
    Identity admit(JoinVoters join) {
        Identity known = instance.members().seatOf(join.node());
        boolean isNewcomer = resizing.awaits(join.node());
        int seat = known != null || isNewcomer
                ? join.node()
                : audience().stream()
                        .filter(member -> member.node() == join.node())
                        .mapToInt(Identity::seat)
                        .findFirst()
                        .orElse(0);
        if (instance.members().seatOf(seat) == null && !isNewcomer) {
            return null;
        }
        invited.values().removeIf(spare -> spare.node() == join.node());
        Identity identity = new Identity(join.node(), join.serial(), join.address(), seat);
        if (!instance.members().all().contains(identity)) {
            admitted.put(join.node(), identity);
        }
        return identity;
    }

    /** Takes the next step, if the last one has committed. */
    void step() {
        if (!leader.isReady() || instance.isChangingMembers()) {
            return;
        }
        Members members = instance.members();
        invited.keySet().removeIf(node -> members.seatOf(node) == null);
        admitted.values().removeAll(members.all());
        if (members.overlaps()) {
            endOverlap(members);
            return;
        }
        ended.retainAll(members.seats());
        for (Identity seat : ended) {
            if (liveBeside(seat, members) >= members.majority()) {
                instance.changeMembers(members.withSeat(seat, seat.vacated()));
                return;
            }
        }
        Members resized = resizing.step(members);
        if (resized != null) {
            instance.changeMembers(resized);
            return;
        }
        if (!admitted.isEmpty()) {
            instance.changeMembers(
                    members.withLearner(admitted.values().iterator().next()));
            return;
        }
        for (Identity learner : members.learners()) {
            Members next = stepFor(learner, members);
            if (next != null) {
                instance.changeMembers(next);
                return;
            }
        }
    }

    /** The voter keeps its seat if the spare has fallen silent. */
    private void endOverlap(Members members) {
        Identity leaving = members.leaving();
        Identity arriving = members.arriving();
        if (leader.silentTicks(arriving) >= TIMEOUT_TICKS && leader.isLive(leaving)) {
            instance.changeMembers(members.withoutOverlap(leaving));
        } else if (leaving.equals(instance.self())) {
            leader.handOver(node -> true);
        } else if (leader.isLive(arriving) || !leader.isLive(leaving)) {
            instance.changeMembers(members.withoutOverlap(arriving));
        }
    }

    /** Whether a later spare has been called for the same seat. */
    private static boolean isPassedOver(Identity learner, Members members) {
        List<Identity> learners = members.learners();
        return learner.node() != learner.seat()
                && learners.subList(learners.indexOf(learner) + 1, learners.size()).stream()
                        .anyMatch(later -> later.seat() == learner.seat() && later.node() != later.seat());
    }

    /** Whether a spare would unseat a voter that runs and is to stay. */
    private boolean isUnwanted(Identity learner, Identity seat) {
        return seat.node() != learner.node() && kept.contains(seat.node()) && !seat.isVacant() && leader.isLive(seat);
    }

    private long liveBeside(Identity seat, Members members) {
        return members.seats().stream()
                .filter(voter -> !voter.equals(seat) && leader.isLive(voter))
                .count();
    }

    private boolean hasCaughtUp(Identity learner) {
        long needed = Math.max(instance.membersIndex(), instance.commitIndex() - CAUGHT_UP_ENTRIES);
        return leader.isLive(learner) && instance.matchIndex(learner) >= needed;
    }

    private @Nullable Members stepFor(Identity learner, Members members) {
        Identity seat = members.seatFor(learner);
        boolean isAbandoned = leader.silentTicks(learner) > ABANDONED_TICKS;
        if (seat == null && resizing.awaits(learner.node()) && !isAbandoned) {
            return null;
        }
        if (seat == null || isAbandoned || isPassedOver(learner, members) || isUnwanted(learner, seat)) {
            return members.withoutLearner(learner.node());
        }
        if (!hasCaughtUp(learner)) {
            return null;
        }
        if (seat.isVacant()) {
            return members.withSeat(seat, learner);
        }
        long others = liveBeside(seat, members);
        if (seat.node() != learner.node() && leader.isLive(seat)) {
            return others < members.faults() || members.margin() != null ? null : members.withOverlap(seat, learner);
        }
        if (seat.equals(instance.self())) {
            leader.handOver(node -> true);
            return null;
        }
        return others < members.majority() ? null : members.withSeat(seat, seat.vacated());
    }
}
