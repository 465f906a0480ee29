package io.weft.core.context;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.OneRackStores;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Says when a segment's copies must lie in two racks. It goes by the view alone, so writers, repair and the catalog agree, and nobody
 * gives up a rack on a suspicion. {@link ReplicaPlacement} applies it.
 */
public final class RackRule {
    /** Brokers outside the largest rack take a copy of everything, which may be up to this many times their share. */
    private static final int MOST_SHARES = 2;

    private RackRule() {}

    /** Whether two racks count: they are live, they can store, and the smaller ones could bear the load. */
    public static boolean twoCount(ClusterView view, int copies) {
        return !OneRackStores.isIn(view) && twoAreLive(view, copies);
    }

    /** As {@link #twoCount}, whatever the disks say. */
    public static boolean twoAreLive(ClusterView view, int copies) {
        Map<String, Long> live = view.members().values().stream()
                .filter(member -> member.takes(Role.BROKER))
                .collect(Collectors.groupingBy(Member::rack, Collectors.counting()));
        if (!applies(view, copies) || live.size() < 2) {
            return false;
        }
        long all = live.values().stream().mapToLong(Long::longValue).sum();
        long outside = all - Collections.max(live.values());
        return outside * copies * MOST_SHARES >= all || isInsisted(view, copies);
    }

    /** Whether batches need two racks even if only one counts. Other records never do, since a trim needs them. */
    public static boolean isInsisted(ClusterView view, int copies) {
        return applies(view, copies) && SettingsInForce.of(view).get(StoreSettings.MIN_RACKS) > 1;
    }

    /** Whether the cluster is meant to survive a rack's loss. Brokers that are down count here. */
    public static boolean isWanted(Collection<Member> members, int copies) {
        return copies > 1
                && ReplicaPlacement.racks(members.stream()
                                .filter(member -> member.staysAs(Role.BROKER))
                                .toList())
                        > 1;
    }

    /** Why {@code racks.min=2} would have no effect, or nothing. */
    public static String whyNotInsisted(ClusterView view, int copies) {
        if (applies(view, copies)) {
            return "";
        }
        return copies > 1
                ? "racks.min=2 has no effect until every node runs release 0.6 or later. Upgrade or remove the others: see `weft status`"
                : "with f = 0 no message is in two racks, so racks.min must be 1";
    }

    private static boolean applies(ClusterView view, int copies) {
        return copies > 1 && view.hasFormat(6);
    }
}
