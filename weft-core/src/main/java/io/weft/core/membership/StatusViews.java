package io.weft.core.membership;

import io.weft.core.context.RackRule;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.protocol.front.Status;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Turns a view into the parts of a {@link Status.Report}. */
public final class StatusViews {
    private StatusViews() {}

    public static List<Status.Node> nodes(
            Stream<Member> members, Predicate<Member> isVoter, ToLongFunction<Member> segments) {
        return members.map(member -> new Status.Node(
                        member.id(),
                        member.up(),
                        member.address(),
                        member.roles().stream()
                                .map(role -> role.name().toLowerCase(Locale.ROOT))
                                .toList(),
                        member.machine(),
                        member.rack(),
                        member.incarnation(),
                        isVoter.test(member),
                        member.draining(),
                        segments.applyAsLong(member)))
                .toList();
    }

    public static List<Status.Shard> shards(ClusterView view) {
        return view.shards().stream()
                .map(shard -> new Status.Shard(
                        shard.id(),
                        shard.node(),
                        shard.standby(),
                        shard.firstBucket(),
                        shard.endBucket(),
                        shard.generation()))
                .toList();
    }

    /** What keeps a cluster that has a leader from taking publishes, or nothing. */
    public static String waitingFor(ClusterView view, int faults) {
        String shortfall = new ReplicaPlacement(
                        view.members().values(), faults + 1, RackRule.isInsisted(view, faults + 1))
                .shortfall();
        if (!shortfall.isEmpty()) {
            return shortfall;
        }
        if (view.shards().isEmpty()
                || view.shards().stream().anyMatch(shard -> !view.isUp(shard.node(), shard.incarnation()))) {
            return "a node with the sequencer role to take the shards";
        }
        return "";
    }
}
