package io.weft.core.root;

import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses nodes for shards and standbys. It depends only on its inputs, so every voter chooses alike. */
final class ShardPlacement {
    private final List<Member> candidates;
    private final int leader;
    private final Map<Integer, Integer> owned = new HashMap<>();
    private final Map<Integer, Integer> standing = new HashMap<>();

    /** Chooses among the candidates, with the given shards in place, and avoids the root's leader. */
    ShardPlacement(List<Member> candidates, Collection<ShardInfo> shards, int leader) {
        this.candidates = candidates;
        this.leader = leader;
        for (ShardInfo shard : shards) {
            owned.merge(shard.node(), 1, Integer::sum);
            standing.merge(shard.standby(), 1, Integer::sum);
        }
    }

    int shardsOn(int node) {
        return owned.getOrDefault(node, 0);
    }

    /** The node with the fewest shards, which is counted as having one more from now on. */
    @Nullable
    Member takeOwner(int preferred) {
        return take(
                candidates.stream(),
                Comparator.<Member>comparingInt(member -> shardsOn(member.id()))
                        .thenComparing(member -> member.id() != preferred)
                        .thenComparing(member -> member.id() == leader),
                owned);
    }

    /** A node that is least likely to fail with the owner, and then has the least to do. It is 0 if there is none. */
    int takeStandby(Member owner) {
        Member standby = take(
                candidates.stream().filter(member -> member.id() != owner.id()),
                Comparator.<Member>comparingInt(member -> closeness(owner, member))
                        .thenComparingInt(member -> shardsOn(member.id()) + standing.getOrDefault(member.id(), 0))
                        .thenComparing(member -> member.id() == leader),
                standing);
        return standby == null ? 0 : standby.id();
    }

    /** How likely two nodes are to fail together: 2 on one machine, 1 in one rack, and otherwise 0. */
    static int closeness(Member one, Member other) {
        if (one.machine().equals(other.machine())) {
            return 2;
        }
        return one.rack().equals(other.rack()) ? 1 : 0;
    }

    private static @Nullable Member take(Stream<Member> among, Comparator<Member> best, Map<Integer, Integer> counts) {
        Member chosen = among.min(best.thenComparingInt(Member::id)).orElse(null);
        if (chosen != null) {
            counts.merge(chosen.id(), 1, Integer::sum);
        }
        return chosen;
    }
}
