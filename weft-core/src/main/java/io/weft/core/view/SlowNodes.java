package io.weft.core.view;

import io.weft.core.host.NodeSettings.Role;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * A fact of the view: the nodes that most voters find far slower than their peers, or that cannot reach some. They stay up, but neither lead
 * the root nor own shards.
 *
 * @param findings how often one was added since the list was last empty for long. Each doubles the time until the next check
 */
@Tag(0xA4927110)
public record SlowNodes(List<Integer> nodes, int findings) {
    public static final SlowNodes NONE = new SlowNodes(List.of(), 0);

    /** The root's leader sets the fact. */
    @Tag(0xEAAA866B)
    public record DeclareSlow(SlowNodes slow) implements Request<Done>, Upgrade.Required {}

    public static SlowNodes in(ClusterView view) {
        SlowNodes fact = view.fact(SlowNodes.class);
        return fact == null ? NONE : fact;
    }

    public boolean includes(Member member) {
        return nodes.contains(member.id());
    }

    /** The members that can be given a shard, or stand by for one. */
    public static List<Member> shardTakers(ClusterView view) {
        SlowNodes slow = in(view);
        return view.members().values().stream()
                .filter(member -> member.takes(Role.SEQUENCER) && !slow.includes(member))
                .toList();
    }
}
