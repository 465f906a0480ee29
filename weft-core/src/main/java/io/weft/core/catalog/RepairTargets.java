package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.view.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the broker for a new copy. A group's copies go to a few brokers anywhere on the ring, and each to the one with the shortest queue.
 * A search looks at every broker, so a group's are searched for once, as they are needed.
 */
final class RepairTargets {
    /** More would spread the load further, and make more groups. */
    static final int FOR_A_GROUP = 8;

    private final ClosedSegments closed;
    private final Copies copies;
    private final Retention retention;
    private final CopyOrders orders;
    private final RepairQueues queues;
    private final Runnable onSearch;

    /** A group that lacks a copy, for as long as the members stay as they are. */
    static final class Need {
        final Holders group;

        /** Those of its holders that will do. */
        final List<Member> staying;

        /** Whether its last order failed, though the broker had room. */
        boolean isFailing;

        private final List<Member> targets = new ArrayList<>();
        private int searches;

        Need(Holders group, List<Member> staying) {
            this.group = group;
            this.staying = staying;
        }

        private int start(int number) {
            return ReplicaPlacement.anywhere(group.nodes.hashCode() * FOR_A_GROUP + number % FOR_A_GROUP);
        }
    }

    RepairTargets(
            ClosedSegments closed,
            Copies copies,
            Retention retention,
            CopyOrders orders,
            RepairQueues queues,
            Runnable onSearch) {
        this.closed = closed;
        this.copies = copies;
        this.retention = retention;
        this.orders = orders;
        this.queues = queues;
        this.onSearch = onSearch;
    }

    /**
     * Null if the segment must wait. A broker is taken beyond its {@code retention.bytes} only if no other will do, and beyond twice that as a
     * last resort.
     */
    @Nullable
    Member choose(Need need, Closed segment) {
        Predicate<Member> hasRoom = member -> queues.hasRoom(member, segment.length());
        while (need.searches < Math.min(FOR_A_GROUP, 2 * need.group.size())
                && need.targets.stream().noneMatch(target -> queues.bytesOf(target) == 0 && isAwake(target))) {
            addTarget(need);
        }
        List<Member> awake = need.targets.stream().filter(this::isAwake).toList();
        if (!awake.isEmpty() && awake.stream().noneMatch(hasRoom)) {
            return null;
        }
        ToIntFunction<Member> excess = member -> excess(member, segment);
        int least = awake.stream().mapToInt(excess).min().orElse(Integer.MAX_VALUE);
        Member outsider = least == 0 ? null : roomiest(need, segment);
        if (outsider != null && excess.applyAsInt(outsider) < least) {
            return hasRoom.test(outsider) ? outsider : null;
        }
        return awake.stream()
                .filter(hasRoom.and(member -> excess.applyAsInt(member) == least))
                .min(Comparator.comparingLong(queues::bytesOf)
                        .thenComparingLong(member -> closed.batchBytesOn(member.id())))
                .orElse(null);
    }

    private void addTarget(Need need) {
        int from = need.start(need.searches++);
        Predicate<Member> usable = member -> copies.counts(member.id());
        Member found = search(need, from, usable);
        if (found != null && need.targets.contains(found)) {
            found = search(need, from, usable.and(asGood(need, found)).and(member -> !need.targets.contains(member)));
        }
        if (found != null) {
            need.targets.add(found);
        }
    }

    /** Among all brokers. */
    private @Nullable Member roomiest(Need need, Closed segment) {
        int from = need.start(Long.hashCode(segment.id() * 0x9E3779B97F4A7C15L) >>> 1);
        Predicate<Member> usable = member -> copies.counts(member.id()) && isAwake(member);
        Member any = search(need, from, usable);
        for (int most = 0; any != null && most < excess(any, segment); most++) {
            int allowed = most;
            Member within = copies.placement()
                    .next(
                            need.staying,
                            from,
                            usable.and(asGood(need, any)).and(member -> excess(member, segment) <= allowed));
            if (within != null) {
                return within;
            }
        }
        return any;
    }

    private @Nullable Member search(Need need, int from, Predicate<Member> usable) {
        onSearch.run();
        return copies.placement().next(need.staying, from, usable);
    }

    private boolean isAwake(Member member) {
        return !orders.isResting(member);
    }

    /** Whether a broker adds a machine and a rack to a group, if its rival does. */
    private static Predicate<Member> asGood(Need need, Member rival) {
        return adds(need, rival, Member::machine).and(adds(need, rival, Member::rack));
    }

    private static Predicate<Member> adds(Need need, Member rival, Function<Member, String> place) {
        List<String> taken = need.staying.stream().map(place).toList();
        return member -> !taken.contains(place.apply(member)) || taken.contains(place.apply(rival));
    }

    /** 0 if the copy leaves a broker within its {@code retention.bytes}, 1 if within twice that, and otherwise 2. */
    private int excess(Member member, Closed segment) {
        long bytes = closed.batchBytesOn(member.id())
                + closed.uncountedBytesOn(member.id())
                + queues.bytesOf(member)
                + closed.keptBytes(segment.id());
        long limit = retention.limitOf(member.id());
        return segment.kind() != Kind.BATCHES || bytes <= limit ? 0 : bytes / 2 <= limit ? 1 : 2;
    }
}
