package io.weft.core.history;

import io.weft.core.view.ClusterView;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.List;

/**
 * A fact of the view: the latest leader terms. A root that was rolled back repeats versions, indexes and Raft's terms, but
 * not leader terms, which follow the time of day or else rise by random steps. So these tell whether a view is an earlier one of this root.
 *
 * @param starts the latest first
 */
@Tag(0x43B9E17A)
public record LeaderTerms(List<Start> starts) {
    private static final int LATEST = 64;
    private static final int MOST = 4 * LATEST;

    /**
     * @param version that at which the leader term began, or 0 for the last one that began before format 3
     * @param gapFollows whether terms between this and the next one on the list are left out
     */
    public record Start(long leaderTerm, long version, boolean gapFollows) {}

    /**
     * Tells a leader of the leader term in which a node's view is. A view holds only committed changes, so a leader of that history
     * or a later one that can still commit, and has a lower term, has forgotten it.
     */
    @Tag(0x2B7E41D6)
    public record Show(Origin origin, Lineage lineage, long leaderTerm) implements Request<Done> {}

    public static LeaderTerms in(ClusterView view) {
        LeaderTerms fact = view.fact(LeaderTerms.class);
        return fact != null ? fact : new LeaderTerms(List.of(new Start(view.leaderTerm(), 0, false)));
    }

    /**
     * The list after one more leader term has begun.
     *
     * @param keepsOldest whether the root may have been rolled back, in which case the oldest terms tell where it parted from its
     *     latest disks. Otherwise a long list gets shorter by one.
     */
    public LeaderTerms plus(long leaderTerm, long version, boolean keepsOldest) {
        List<Start> next = new ArrayList<>(starts);
        next.add(0, new Start(leaderTerm, version, false));
        if (!keepsOldest) {
            next = next.subList(0, Math.min(next.size(), Math.max(LATEST, starts.size() - 1)));
        } else if (next.size() > MOST) {
            next.remove(LATEST);
            next.set(LATEST, new Start(next.get(LATEST).leaderTerm, next.get(LATEST).version, true));
        }
        return new LeaderTerms(List.copyOf(next));
    }

    public long latest() {
        return starts.get(0).leaderTerm;
    }

    /** Whether this root never had that view. It cannot tell for its latest leader term, or for one that it no longer lists. */
    public boolean excludes(long leaderTerm, long version, boolean hasFormat3) {
        for (int i = 1; i < starts.size() && leaderTerm < latest(); i++) {
            if (starts.get(i).leaderTerm == leaderTerm) {
                return version >= starts.get(i - 1).version;
            } else if (starts.get(i).leaderTerm < leaderTerm) {
                return !starts.get(i).gapFollows;
            }
        }
        Start oldest = starts.get(starts.size() - 1);
        return hasFormat3 && oldest.version == 0 && leaderTerm < oldest.leaderTerm;
    }
}
