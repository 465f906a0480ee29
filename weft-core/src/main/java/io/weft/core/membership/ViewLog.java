package io.weft.core.membership;

import io.weft.core.membership.PeerMessages.Leader;
import io.weft.core.membership.PeerMessages.News;
import io.weft.core.view.ClusterView;
import io.weft.core.view.ViewChange;
import io.weft.core.view.WholeView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's latest view, and the changes that led to it. Only committed changes get here, so any source is as good as
 * any other, and the version never goes back.
 */
final class ViewLog {
    /** A follower that is further behind than the changes kept gets the whole view. So at least as many are kept as that has segments. */
    private static final int KEPT_CHANGES = 2048;

    private final List<ViewChange> recent = new ArrayList<>();
    private final Runnable onChange;
    private ClusterView view = ClusterView.EMPTY;

    ViewLog(Runnable onChange) {
        this.onChange = onChange;
    }

    ClusterView view() {
        return view;
    }

    /** Applies those of the changes that are new. Returns false, and does nothing, if some before them are missing. */
    boolean append(long afterVersion, List<ViewChange> changes) {
        long known = view.version() - afterVersion;
        if (known >= 0 && known < changes.size()) {
            for (ViewChange change : changes.subList((int) known, changes.size())) {
                view = view.with(change);
                recent.add(change);
            }
            int kept = Math.max(KEPT_CHANGES, view.unclosedSegments().size());
            if (recent.size() > kept + KEPT_CHANGES) {
                recent.subList(0, recent.size() - kept).clear();
            }
            onChange.run();
        }
        return known >= 0;
    }

    void replace(ClusterView whole) {
        if (whole.version() > view.version()) {
            view = whole;
            recent.clear();
            onChange.run();
        }
    }

    /** What brings a follower from its version up to this one. */
    News since(long version, @Nullable Leader leader) {
        long behind = Math.max(0, view.version() - version);
        if (behind > recent.size()) {
            return new News(leader, version, List.copyOf(view.facts().values()), WholeView.of(view));
        }
        return new News(leader, version, recent.subList(recent.size() - (int) behind, recent.size()), null);
    }
}
