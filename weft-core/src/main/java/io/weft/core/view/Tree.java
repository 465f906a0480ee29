package io.weft.core.view;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tree along which news from the root's leader spreads, so that no node feeds more than a few others.
 *
 * <p>Members take their places in order of id, whether up or not, so a failure moves only the failed node's children.
 * They are shared out among its siblings, as are those of the leader's node, which feeds the top of the tree already.
 * A parent always has a lower id than its child, so nodes with different views cannot form a cycle.
 */
public final class Tree {
    /** The children of the leader, and of each node, while all are up. */
    public static final int FANOUT = 16;

    private static final int SMALL_CLUSTER = 64;

    private Tree() {}

    /** Whether there are so many nodes that they must not all turn to one. A node without a view cannot rule that out. */
    public static boolean mayBeLarge(ClusterView view) {
        return view.members().isEmpty() || view.members().size() > SMALL_CLUSTER;
    }

    /** The node to follow, or null for the root's leader. It takes time in proportion to the number of members. */
    public static @Nullable Member parent(ClusterView view, int node) {
        List<Member> ancestors = ancestors(view, node);
        return ancestors.isEmpty() ? null : ancestors.get(0);
    }

    /** The ancestors that are up, nearest first: whom to try in turn before the leader, if the parent is silent. */
    public static List<Member> ancestors(ClusterView view, int node) {
        List<Member> earlier = new ArrayList<>(view.members().headMap(node).values());
        List<Member> ancestors = new ArrayList<>();
        for (int place = parentOf(earlier.size()); place >= 0; place = parentOf(place)) {
            for (int tried = 0; tried < FANOUT; tried++) {
                int step = tried == 0 ? 0 : 1 + (earlier.size() + tried) % (FANOUT - 1);
                Member candidate = earlier.get(place / FANOUT * FANOUT + (place + step) % FANOUT);
                if (candidate.up() && candidate.id() != view.leader()) {
                    ancestors.add(candidate);
                    break;
                }
            }
        }
        return ancestors;
    }

    /** A level is dealt out to the one above from its end, since the first places are the voters, which have other work. */
    private static int parentOf(int place) {
        int first = 0;
        int above = 1;
        while (place >= first + above * FANOUT) {
            above *= FANOUT;
            first += above;
        }
        return first - 1 - (place - first) % above;
    }
}
