package io.weft.core.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps from one odd number of seats to the next. Each adds or removes one real voter, so any two quorums overlap.
 *
 * <p>Between the two numbers one seat is the <em>margin</em>, which is vacant. The smaller root may have committed just before or
 * after those members, so a cold start from them allows only as many lost logs as that root does. The model is {@code
 * spec/resizing.pml}.
 */
final class Resizing {
    private final RaftInstance instance;
    private final Leader leader;
    private final Predicate<Identity> hasCaughtUp;
    private Consensus.@Nullable SeatPlan plan;

    Resizing(RaftInstance instance, Leader leader, Predicate<Identity> hasCaughtUp) {
        this.hasCaughtUp = hasCaughtUp;
        this.instance = instance;
        this.leader = leader;
    }

    Consensus.SeatProgress follow(Consensus.@Nullable SeatPlan next) {
        plan = next;
        return new Consensus.SeatProgress(
                isDone(), ready(instance.members()).stream().map(Identity::node).toList());
    }

    /** The spares that are called to new seats. */
    List<Consensus.Voter> newcomers() {
        return plan == null ? List.of() : plan.newcomers();
    }

    boolean awaits(int node) {
        return newcomers().stream().anyMatch(spare -> spare.node() == node);
    }

    /** Whether the seats are as planned for good. Every voter has stored that, so more than f would have to forget it. */
    private boolean isDone() {
        Members members = instance.members();
        return plan != null
                && !instance.isChangingMembers()
                && !members.overlaps()
                && members.margin() == null
                && members.seats().size() == plan.seats()
                && (plan.mayBeAway() || members.seats().stream().allMatch(this::hasStoredTheSeats));
    }

    private boolean hasStoredTheSeats(Identity seat) {
        return seat.equals(instance.self())
                || (leader.isLive(seat) && instance.matchIndex(seat) >= instance.membersIndex());
    }

    /** Null if there is no step to take now. A margin that is to stay is filled like any vacant seat. */
    @Nullable
    Members step(Members members) {
        if (plan == null || plan.seats() == members.seats().size()) {
            return null;
        }
        return plan.seats() > members.seats().size() ? grow(members) : shrink(members, plan.leaving());
    }

    /** The larger quorum needs the newcomer, so no other voter may be away. */
    private @Nullable Members grow(Members members) {
        List<Identity> ready = ready(members);
        return ready.size() < 2 || !members.seats().stream().allMatch(leader::isLive)
                ? null
                : members.withPair(ready.get(0), ready.get(1));
    }

    private List<Identity> ready(Members members) {
        return members.learners().stream()
                .filter(learner -> members.seatFor(learner) == null && awaits(learner.node()))
                .filter(hasCaughtUp)
                .toList();
    }

    private @Nullable Members shrink(Members members, List<Integer> leaving) {
        Stream<Identity> others =
                members.seats().stream().filter(seat -> !seat.isMargin() && !seat.equals(instance.self()));
        Identity first = others.min(Comparator.comparing(leader::isLive)
                        .thenComparing(seat -> !leaving.contains(seat.node()))
                        .thenComparing(seat -> leaving.indexOf(seat.node())))
                .orElseThrow();
        Members next =
                members.margin() == null ? members.withSeat(first, first.asMargin()) : members.withoutPair(first);
        return next.seats().stream().filter(leader::isLive).count() >= next.majority() ? next : null;
    }
}
