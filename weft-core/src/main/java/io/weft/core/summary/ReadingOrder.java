package io.weft.core.summary;

import io.weft.core.root.RootState;
import java.util.Collection;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Chooses which of the ranges that the summaries lack is read next. It is this node's own, and only the leader's work uses it. */
final class ReadingOrder {
    private final RootState root;
    private final Holes holes;
    private final Collection<TopicTracks> topics;

    /** Whether this node has been asked for a summary or for totals. */
    private boolean asked;

    /** The highest position that a trim has waited for. */
    private long hurriedEnd;

    /**
     * It lies wholly inside or outside a hole, and wholly on one side of each topic's {@code unsortedEnd}. It is read from its
     * {@code near} bound towards its {@code far} one, which may be the lower.
     */
    record Range(long near, long far) {
        /** The bound of a step of at most so many positions. */
        long after(long positions) {
            return near < far ? Math.min(far, near + positions) : Math.max(far, near - positions);
        }
    }

    ReadingOrder(RootState root, Holes holes, Collection<TopicTracks> topics) {
        this.root = root;
        this.holes = holes;
        this.topics = topics;
    }

    void onAsked() {
        asked = true;
    }

    void hurryBelow(long position) {
        hurriedEnd = Math.max(hurriedEnd, position);
    }

    /** Whether a trim waits for a hole to be read. */
    boolean isHurried() {
        return holes.firstFrom(root.view().start()) < hurriedEnd;
    }

    /** The first that a trim waits for, or else the last of all, if anybody uses the summaries. */
    @Nullable
    Range next(boolean hasKafkaTopics) {
        long start = root.view().start();
        if (isHurried()) {
            long first = holes.firstFrom(start);
            return new Range(first, unsortedEnds().filter(end -> end > first).reduce(holes.endOf(first), Math::min));
        } else if (!asked && !hasKafkaTopics) {
            return null;
        }
        long holesEnd = holes.endBelow(Long.MAX_VALUE);
        long to = unsortedEnds().reduce(holesEnd, Math::max);
        long from = unsortedEnds()
                .filter(end -> end < to)
                .reduce(Math.max(start, to == holesEnd ? holes.lastFrom() : holesEnd), Math::max);
        return from < to ? new Range(to, from) : null;
    }

    private LongStream unsortedEnds() {
        return topics.stream().mapToLong(topic -> topic.unsortedEnd);
    }
}
