package io.weft.core.history;

import io.weft.core.view.ClusterView;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;

/**
 * How far this node has seen the log reach in each leader term. A later term begins at or beyond all of that, unless the root's
 * voters were rolled back. So this shows a rollback that is too short to have changed the view. Any thread may call it.
 */
public final class GrantedEnds {
    /** A term is dropped once a later one has been compared with it, so there are seldom more than two. */
    private final Long2LongMap byLeaderTerm = new Long2LongArrayMap();

    public synchronized void add(long leaderTerm, long end) {
        byLeaderTerm.put(leaderTerm, Math.max(end, byLeaderTerm.get(leaderTerm)));
    }

    /** Whether the view's root has forgotten positions that were granted before its latest term. */
    public synchronized boolean areForgottenIn(ClusterView view) {
        TermStart start = byLeaderTerm.isEmpty() ? null : view.fact(TermStart.class);
        if (start == null) {
            return false;
        }
        for (long leaderTerm : byLeaderTerm.keySet().toLongArray()) {
            if (leaderTerm < start.leaderTerm() && byLeaderTerm.remove(leaderTerm) > start.end()) {
                return true;
            }
        }
        return false;
    }
}
