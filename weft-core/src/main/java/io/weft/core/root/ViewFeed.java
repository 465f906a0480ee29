package io.weft.core.root;

import io.weft.core.membership.NodeAgent;
import io.weft.core.view.ViewChange;
import io.weft.protocol.net.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands the view's changes from the voter to its node's agent, which spreads them. A lone change goes at once. In a large
 * cluster, where changes come faster, they go in larger lots, so that the number of messages in the tree stays level.
 */
final class ViewFeed {
    private static final long GAP_FOR_EACH_MEMBER_NS = 25_000;

    private final Loop loop;
    private final RootState state;
    private final NodeAgent agent;
    private final List<ViewChange> waiting = new ArrayList<>();
    private long lastSentNs;
    private boolean due;

    ViewFeed(Loop loop, RootState state, NodeAgent agent) {
        this.loop = loop;
        this.state = state;
        this.agent = agent;
        this.lastSentNs = loop.nowNs();
    }

    /** No changes stand for a whole new view, from a snapshot. */
    void add(List<ViewChange> changes) {
        if (changes.isEmpty()) {
            waiting.clear();
        }
        waiting.addAll(changes);
        if (due) {
            return;
        }
        due = true;
        long waitNs = lastSentNs + state.view().members().size() * GAP_FOR_EACH_MEMBER_NS - loop.nowNs();
        if (waitNs > 0) {
            loop.schedule(waitNs, this::send);
        } else {
            loop.afterTurn(this::send);
        }
    }

    private void send() {
        due = false;
        lastSentNs = loop.nowNs();
        agent.onApplied(List.copyOf(waiting), state.view());
        waiting.clear();
    }
}
