package io.weft.core.repair;

import io.weft.core.context.Cluster;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.store.SegmentStore;
import io.weft.core.view.Partner;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.util.stream.LongStream;

/**
 * A broker's copies of segments that are not closed, which no inventory lists. On a primary they are those that it writes, and any fault
 * closes the segment. On a standby a segment stays unclosed through restarts and repairs, for as long as the primary is away.
 */
final class UnclosedCopies {
    private final Cluster cluster;
    private final SegmentStore store;

    /** The lengths of a standby's copies that have been made again, which the store takes for sealed. */
    private final Long2IntLinkedOpenHashMap rebuilt = new Long2IntLinkedOpenHashMap();

    UnclosedCopies(Cluster cluster, SegmentStore store) {
        this.cluster = cluster;
        this.store = store;
    }

    void onRebuilt(long segment, int length) {
        rebuilt.keySet().removeIf((long earlier) -> !isUnclosed(earlier));
        rebuilt.put(segment, length);
    }

    void onDamaged(long segment) {
        rebuilt.remove(segment);
    }

    /** How much of a copy is taken to be good, or 0. */
    int goodBytes(long segment) {
        return Math.max(store.openBytes(segment), isUnclosed(segment) ? rebuilt.get(segment) : 0);
    }

    long[] segments() {
        return LongStream.concat(
                        LongStream.of(store.openSegments()), rebuilt.keySet().longStream())
                .toArray();
    }

    /** On a standby: those that the view lists although they are absent or damaged. A confirmation can overtake the report of damage. */
    LongStream listedInVain() {
        if (!Partner.isReadOnly(cluster.view())) {
            return LongStream.empty();
        }
        return cluster.view().unclosedSegments().values().stream()
                .filter(segment -> segment.replicas().stream().anyMatch(replica -> isInVain(segment.id(), replica)))
                .mapToLong(SegmentInfo::id);
    }

    /** A copy from before this process is listed under an earlier incarnation, and is checked before it counts again. */
    private boolean isInVain(long segment, Replica replica) {
        return replica.node() == cluster.self().id()
                && (!store.has(segment)
                        || (replica.incarnation() == cluster.self().incarnation()
                                && store.isDistrusted(segment)
                                && !rebuilt.containsKey(segment)));
    }

    private boolean isUnclosed(long segment) {
        return cluster.view().unclosedSegments().containsKey(segment);
    }
}
