package io.weft.core.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.host.Steps;
import io.weft.core.root.Leadership;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.standby.PairCommands.FreeSegments;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Makes room on a standby for a cut that has yet to load, so that its old log and the new one need not fit side by side. It drops only
 * segments that the primary has dropped, so no later cut needs them.
 */
record RoomMaker(Pair pair, Leadership leadership) {
    /** So that a command stays small and quick. The next round goes on. */
    private static final int MOST_AT_ONCE = 8192;

    /** Drops those that came for cuts which never loaded. */
    CompletableFuture<Done> dropStrays(long[] gone) {
        long[] strays = Arrays.stream(gone)
                .filter(id -> pair.isStray(id) && pair.segments.find(id) != null)
                .limit(MOST_AT_ONCE)
                .toArray();
        return strays.length == 0 ? completedFuture(new Done()) : leadership.commit(new FreeSegments(strays, 0));
    }

    /**
     * For a standby whose disks are full: drops the oldest batches that it still serves, as far as it is short of bytes. It fails if
     * none can go.
     *
     * @param start where the primary's log begins
     */
    CompletableFuture<Done> free(long[] gone, long start, long bytes) {
        long harmlessEnd = pair.trims.harmlessEnd();
        List<Closed> trimmed = Arrays.stream(gone)
                .boxed()
                .flatMap(id -> Stream.ofNullable(pair.segments.find(id)))
                .filter(segment -> segment.kind() == Kind.BATCHES && segment.mark() < start)
                .sorted(Comparator.comparingLong(Closed::mark))
                .limit(MOST_AT_ONCE)
                .toList();
        LongArrayList freed = new LongArrayList();
        long end = 0;
        long left = bytes;
        for (Closed segment : trimmed) {
            if (left > 0 && endOf(segment) <= harmlessEnd) {
                freed.add(segment.id());
                end = Math.max(end, endOf(segment));
                left -= segment.length();
            }
        }
        if (freed.isEmpty() || !pair.root.view().hasFormat(7)) {
            String kept = freed.isEmpty() && !trimmed.isEmpty()
                    ? ", and its oldest messages include those of topics that outlive the log"
                    : "";
            return CompletableFuture.failedFuture(new Steps.Stopped(new Failure(
                    Failure.Code.FULL, "the standby's disks are full" + kept + ": give it more room or brokers")));
        }
        return leadership.commit(new FreeSegments(freed.toLongArray(), end));
    }

    /** One past the last position that it has in this cluster's log. */
    private long endOf(Closed segment) {
        return Math.min(segment.mark() + 1, pair.root.end());
    }
}
