package io.weft.kafka.fetch;

import io.weft.kafka.common.Budget;
import io.weft.kafka.offset.PartitionExtent;
import io.weft.protocol.topicindex.Place;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Where one connection's last fetch left each of its partitions, so that the next one reads on from there. Without a bookmark
 * the index must look the offset up, which is slower, and as right.
 */
final class Bookmarks {
    private static final int BOOKMARK_BYTES = 160;

    /** So many are kept whatever the memory. */
    private static final int FEW = 16;

    private final Budget memory;
    private Map<TopicPartition, Bookmark> marks = Map.of();
    private boolean areOutdated;

    /** The first record at or above {@code offset} lies at or after {@code position}, where {@code counted} is the count. */
    record Bookmark(
            long offset,
            long position,
            long counted,
            int leaderEpoch,
            PartitionExtent.Scheme scheme,
            boolean isInFiles,
            long gapFrom) {}

    Bookmarks(Budget memory) {
        this.memory = memory;
    }

    @Nullable
    Bookmark at(TopicPartition partition, long offset, int leaderEpoch) {
        return areOutdated ? null : left(partition, offset, leaderEpoch);
    }

    /** Whether its consumer is known to have read all below a place. Positions outlast a renumbering, so an outdated one tells too. */
    boolean hasReached(TopicPartition partition, long offset, int leaderEpoch, Place place) {
        Bookmark mark = left(partition, offset, leaderEpoch);
        return mark != null && mark.position >= place.lastEnd();
    }

    /** No fetch reads on from them any more. */
    void outdate() {
        areOutdated = true;
    }

    /** For a partition that has not moved. */
    void copy(TopicPartition partition, Map<TopicPartition, Bookmark> next) {
        next.compute(partition, (name, none) -> marks.get(name));
    }

    private @Nullable Bookmark left(TopicPartition partition, long offset, int leaderEpoch) {
        Bookmark mark = marks.get(partition);
        return mark != null && mark.offset == offset && mark.leaderEpoch == leaderEpoch ? mark : null;
    }

    void replace(Map<TopicPartition, Bookmark> next) {
        areOutdated = false;
        memory.giveBack((long) marks.size() * BOOKMARK_BYTES);
        marks = next.size() <= FEW || memory.freeBytes() > 0 ? next : Map.of();
        memory.take((long) marks.size() * BOOKMARK_BYTES);
    }
}
