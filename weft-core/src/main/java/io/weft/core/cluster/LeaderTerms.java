package io.weft.core.cluster;

import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.stream.Stream;

/**
 * A fact of the view: the latest leader terms. A root that was rolled back repeats versions, indexes and Raft's terms, but
 * not leader terms, which follow the time of day. So these tell whether a view is an earlier one of this root.
 *
 * @param starts the latest first
 */
@Tag(0x43B9E17A)
public record LeaderTerms(List<Start> starts) {
    private static final int MAX_TERMS = 64;

    /** The version at which a leader term began, or 0 for the last one that began before format 3. */
    public record Start(long leaderTerm, long version) {}

    public static LeaderTerms in(ClusterView view) {
        LeaderTerms fact = view.fact(LeaderTerms.class);
        return fact != null ? fact : new LeaderTerms(List.of(new Start(view.leaderTerm(), 0)));
    }

    public LeaderTerms plus(long leaderTerm, long version) {
        return new LeaderTerms(Stream.concat(Stream.of(new Start(leaderTerm, version)), starts.stream())
                .limit(MAX_TERMS)
                .toList());
    }

    public long latest() {
        return starts.get(0).leaderTerm;
    }

    /** Whether this root never had that view. It cannot tell for its latest leader term, or for one that it no longer lists. */
    public boolean excludes(long leaderTerm, long version, boolean hasFormat3) {
        for (int i = 1; i < starts.size() && leaderTerm < latest(); i++) {
            if (starts.get(i).leaderTerm <= leaderTerm) {
                return starts.get(i).leaderTerm != leaderTerm || version >= starts.get(i - 1).version;
            }
        }
        Start oldest = starts.get(starts.size() - 1);
        return hasFormat3 && oldest.version == 0 && leaderTerm < oldest.leaderTerm;
    }
}
