package io.weft.core.shard;

import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.ClusterView;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** The view that a shard acts on, and which batch segments it leaves open. Asking about an open one allocates nothing. */
final class OpenSegments {
    private final LongSet seenOpen = new LongOpenHashSet();
    private ClusterView view;
    /** Descriptors come in runs from one segment. */
    private long lastOpen = -1;

    OpenSegments(ClusterView view) {
        this.view = view;
    }

    long viewVersion() {
        return view.version();
    }

    /** Moves to a newer view, and returns whether the root waits to hear that this shard has. */
    boolean advance(ClusterView newer) {
        boolean changed = newer.unclosedSegments() != view.unclosedSegments();
        view = newer;
        if (changed) {
            seenOpen.clear();
            lastOpen = -1;
        }
        return changed && isAnyClosing();
    }

    private boolean isAnyClosing() {
        for (SegmentInfo segment : view.unclosedSegments().values()) {
            if (segment.closing() && segment.kind() == SegmentInfo.Kind.BATCHES) {
                return true;
            }
        }
        return false;
    }

    boolean isOpen(long segment) {
        if ((segment == lastOpen && segment >= 0) || seenOpen.contains(segment)) {
            lastOpen = segment;
            return true;
        }
        SegmentInfo info = view.unclosedSegments().get(segment);
        return info != null && !info.closing() && info.kind() == SegmentInfo.Kind.BATCHES && seenOpen.add(segment);
    }

    /** False for a segment that was registered after this view. */
    boolean isKnown(long segment) {
        return segment < view.nextSegment();
    }
}
