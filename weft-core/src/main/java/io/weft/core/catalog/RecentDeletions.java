package io.weft.core.catalog;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The last segments that were deleted by id, or found to have dead bytes. No floor tells brokers of those, so they ask what has gone since they last asked. This is
 * no part of the replicated state: after a change of leader, or if it is too far behind, a broker asks about each segment that it holds.
 */
final class RecentDeletions {
    private final long[] ring = new long[4096];
    private long count;

    void add(long segment) {
        ring[(int) (count++ % ring.length)] = segment;
    }

    CatalogMessages.Deletions since(CatalogMessages.@Nullable DeletionMark known, long leaderTerm) {
        CatalogMessages.DeletionMark now = new CatalogMessages.DeletionMark(leaderTerm, count);
        if (known == null || known.leaderTerm() != leaderTerm || count - known.count() > ring.length) {
            return new CatalogMessages.Deletions(now, false, new long[0]);
        }
        return new CatalogMessages.Deletions(
                now,
                true,
                LongStream.range(known.count(), count)
                        .map(number -> ring[(int) (number % ring.length)])
                        .toArray());
    }
}
