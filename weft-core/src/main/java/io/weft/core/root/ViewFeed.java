package io.weft.core.root;

import io.weft.core.membership.NodeAgent;
import io.weft.core.view.ViewChange;
import io.weft.protocol.net.Loop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands the view's changes from the voter to its node's agent, which spreads them. A lone change goes at once. In a large
 * cluster, where changes come faster, they go in larger lots, so that the number of messages in the tree stays level.
 *
 * <p>Each lot wakes every loop of every node. Most changes of a busy log only end segments, for which no message waits, so
 * those wait for company. Nearly all others open spare segments, and wait less.
 */
final class ViewFeed {
    private static final long GAP_FOR_EACH_MEMBER_NS = 25_000;
    private static final int OPENING_GAPS = 16;
    private static final long UNHURRIED_GAP_NS = 50_000_000;

    private final Loop loop;
    private final RootState state;
    private final NodeAgent agent;
    private final List<ViewChange> waiting = new ArrayList<>();
    private long lastSentNs;
    private Loop.@Nullable Timer timer;
    private long gapNs = Long.MAX_VALUE;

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
        long leastNs = changes.stream().mapToLong(this::gapNs).min().orElse(0);
        if (leastNs >= gapNs) {
            return;
        } else if (timer != null) {
            timer.cancel();
        }
        gapNs = leastNs;
        long waitNs = lastSentNs + gapNs - loop.nowNs();
        if (waitNs > 0) {
            timer = loop.schedule(waitNs, this::send);
        } else {
            gapNs = 0;
            loop.afterTurn(this::send);
        }
    }

    /** How long after the last lot a change may go. */
    private long gapNs(ViewChange change) {
        long leastNs = state.view().members().size() * GAP_FOR_EACH_MEMBER_NS;
        if (change instanceof ViewChange.SegmentSet set && !set.segment().closing()) {
            return Math.max(leastNs, Math.min(OPENING_GAPS * leastNs, UNHURRIED_GAP_NS / 2));
        }
        boolean endsSegment = change instanceof ViewChange.SegmentSet || change instanceof ViewChange.SegmentClosed;
        return leastNs + (endsSegment ? UNHURRIED_GAP_NS : 0);
    }

    private void send() {
        timer = null;
        gapNs = Long.MAX_VALUE;
        lastSentNs = loop.nowNs();
        agent.onApplied(List.copyOf(waiting), state.view());
        waiting.clear();
    }
}
