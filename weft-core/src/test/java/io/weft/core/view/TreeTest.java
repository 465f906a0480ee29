package io.weft.core.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TreeTest {
    /** Ids are sparse, and every 25th node is down. */
    @Test
    void noNodeFeedsManyMoreThanTheFanoutAndEveryParentIsUpAndEarlier() {
        ClusterView view = ClusterView.EMPTY.with(new ViewChange.TermBegan(1, 3 * 2));
        for (int i = 1; i <= 1000; i++) {
            view = view.with(new ViewChange.MemberSet(
                    new Member(3 * i, i, "", "", "", "", List.of(), i % 25 != 1, false, false)));
        }

        Map<Integer, Integer> children = new HashMap<>();
        for (int node : view.members().keySet()) {
            Member parent = Tree.parent(view, node);
            assertThat(parent == null || (parent.up() && parent.id() < node)).isTrue();
            children.merge(parent == null ? view.leader() : parent.id(), 1, Integer::sum);
        }

        assertThat(children.get(view.leader())).isEqualTo(Tree.FANOUT);
        assertThat(children.values()).allMatch(count -> count <= Tree.FANOUT + 4);
    }
}
