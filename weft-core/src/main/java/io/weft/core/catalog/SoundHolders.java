package io.weft.core.catalog;

import io.weft.core.context.ReplicaPlacement;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.view.Member;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A quick test for holders that no rule of {@link ReplicaPlacement} can fault. Nearly all pass it, and a large cluster has tens of
 * thousands, which the leader goes through several times a second while epochs wait. Holders that fail it may still be enough.
 */
final class SoundHolders {
    private final Int2ObjectMap<Member> counting = new Int2ObjectOpenHashMap<>();
    private final int copies;
    private final boolean hasRacks;

    SoundHolders(Collection<Member> members, IntPredicate counts, int copies) {
        members.stream()
                .filter(member -> counts.test(member.id()))
                .forEach(member -> counting.put(member.id(), member));
        this.copies = copies;
        this.hasRacks = ReplicaPlacement.racks(members.stream()
                        .filter(member -> member.has(Role.BROKER))
                        .toList())
                > 1;
    }

    boolean include(IntList nodes) {
        return include(nodes.size(), i -> counting.get(nodes.getInt(i)));
    }

    boolean includeReplicas(List<Replica> replicas) {
        return include(replicas.size(), i -> {
            Member member = counting.get(replicas.get(i).node());
            return member != null && member.incarnation() == replicas.get(i).incarnation() ? member : null;
        });
    }

    private boolean include(int size, IntFunction<@Nullable Member> holders) {
        Member[] earlier = new Member[size];
        boolean lacksRack = hasRacks;
        for (int i = 0; i < size; i++) {
            Member holder = holders.apply(i);
            if (holder == null) {
                return false;
            }
            for (int j = 0; j < i; j++) {
                if (earlier[j].machine().equals(holder.machine())) {
                    return false;
                }
                lacksRack &= earlier[j].rack().equals(holder.rack());
            }
            earlier[i] = holder;
        }
        return size >= copies && !lacksRack;
    }
}
