package io.weft.core.repair;

import io.weft.core.context.Cluster;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.SegmentStore;
import io.weft.core.view.ClusterView;
import io.weft.core.view.SegmentHold;
import io.weft.core.view.UncheckedArchive;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * A broker's copies of segments that are gone, but that a {@link SegmentHold} keeps for a backup. The catalog has forgotten them, so
 * they count towards no limit, and are neither checked nor repaired.
 *
 * <p>Publishers come first: while the disks are short of room nothing is spared, and the backup may fail. Only an {@link UncheckedArchive}
 * keeps them even then, since they may be the last copies of its files.
 */
final class SparedCopies {
    private final Cluster cluster;
    private final SegmentStore store;
    private final DiskLoops disk;
    private final LongSortedSet batches = new LongAVLTreeSet();
    private final LongSortedSet others = new LongAVLTreeSet();
    private boolean measuring;
    private boolean shortOfRoom;

    SparedCopies(Cluster cluster, SegmentStore store, DiskLoops disk) {
        this.cluster = cluster;
        this.store = store;
        this.disk = disk;
    }

    /** Takes segments of batches that have been trimmed, and gives all such that may be deleted now. */
    long[] onTrimmed(long[] segments) {
        batches.addAll(LongArrayList.wrap(segments));
        return batches.isEmpty() ? segments : takeOutside(batches, hold().firstBatches(), hold().end());
    }

    /** Takes a segment of any kind that is gone, as the root said when asked in a view, and says whether its copy must stay. */
    boolean spares(long segment, ClusterView asked) {
        boolean isHeld = segment < hold().end() || UncheckedArchive.isIn(asked);
        if (isHeld) {
            others.add(segment);
        }
        return isHeld;
    }

    /** Those that {@link #spares} has kept, and that are held no longer. */
    long[] takeReleased() {
        return others.isEmpty() || UncheckedArchive.isIn(cluster.view())
                ? new long[0]
                : takeOutside(others, 0, hold().end());
    }

    void checkRoom(long wantedBytes) {
        if (!measuring && (shortOfRoom || !batches.isEmpty() || !others.isEmpty())) {
            measuring = true;
            disk.submit(
                    () -> store.hasSpare(wantedBytes),
                    hasRoom -> {
                        measuring = false;
                        shortOfRoom = !hasRoom;
                    },
                    failure -> measuring = false);
        }
    }

    private SegmentHold hold() {
        return shortOfRoom ? SegmentHold.NONE : SegmentHold.in(cluster.view());
    }

    private static long[] takeOutside(LongSortedSet segments, long first, long end) {
        long[] outside = LongStream.concat(
                        segments.headSet(Math.min(first, end)).longStream(),
                        segments.tailSet(end).longStream())
                .toArray();
        Arrays.stream(outside).forEach(segments::remove);
        return outside;
    }
}
