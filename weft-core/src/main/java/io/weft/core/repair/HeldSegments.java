package io.weft.core.repair;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.segment.SegmentInfo.Kind;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The closed segments that a broker holds, by id and by mark, so that trimming looks only at those that go. */
final class HeldSegments {
    private final Long2ObjectSortedMap<Closed> byId = new Long2ObjectAVLTreeMap<>();
    private final NavigableSet<Closed> byMark = new TreeSet<>(
            Comparator.comparing(Closed::kind).thenComparingLong(Closed::mark).thenComparingLong(Closed::id));
    /** Of the copies that have been thinned. The sums leave them out. */
    private final Long2IntOpenHashMap fillerBytes = new Long2IntOpenHashMap();

    private long batchBytes;
    private long bytes;

    long bytes() {
        return bytes;
    }

    long batchBytes() {
        return batchBytes;
    }

    /** What a copy takes on the disk, or 0 if it is not held. */
    int storedBytes(long segment) {
        Closed held = byId.get(segment);
        return held == null ? 0 : Math.max(0, held.length() - fillerBytes.get(segment));
    }

    void add(Closed segment, int thinnedBytes) {
        remove(segment.id());
        byId.put(segment.id(), segment);
        byMark.add(segment);
        if (thinnedBytes > 0) {
            fillerBytes.put(segment.id(), thinnedBytes);
        }
        count(segment, 1);
    }

    void remove(long segment) {
        Closed removed = byId.get(segment);
        if (removed != null) {
            count(removed, -1);
            byId.remove(segment);
            byMark.remove(removed);
            fillerBytes.remove(segment);
        }
    }

    private void count(Closed segment, long sign) {
        long change = sign * storedBytes(segment.id());
        bytes += change;
        batchBytes += segment.kind() == Kind.BATCHES ? change : 0;
    }

    void clear() {
        byId.clear();
        fillerBytes.clear();
        batchBytes = 0;
        bytes = 0;
        byMark.clear();
    }

    @Nullable
    Closed get(long segment) {
        return byId.get(segment);
    }

    /** The segment with the next higher id. */
    @Nullable
    Closed after(long segment) {
        Long2ObjectSortedMap<Closed> later = byId.tailMap(segment + 1);
        return later.isEmpty() ? null : byId.get(later.firstLongKey());
    }

    /** The id of any one segment, or 0 if there is none. */
    long pick(RandomGenerator random) {
        return byId.keySet()
                .longStream()
                .skip(random.nextInt(Math.max(1, byId.size())))
                .findFirst()
                .orElse(0);
    }

    long[] of(Kind kind) {
        return byMark.tailSet(new Closed(0, kind, 0, Long.MIN_VALUE)).stream()
                .takeWhile(segment -> segment.kind() == kind)
                .mapToLong(Closed::id)
                .toArray();
    }

    long[] pinned() {
        return byMark.tailSet(new Closed(0, Kind.BATCHES, 0, Closed.PINNED)).stream()
                .takeWhile(segment -> segment.kind() == Kind.BATCHES)
                .mapToLong(Closed::id)
                .toArray();
    }

    boolean hasSystemSegments() {
        return !byMark.isEmpty() && byMark.last().kind() != Kind.BATCHES;
    }

    /** Removes and returns the segments of a kind whose mark is below a floor. */
    long[] takeBelow(Kind kind, long floor) {
        LongArrayList taken = new LongArrayList();
        for (Closed segment : byMark.subSet(new Closed(0, kind, 0, Long.MIN_VALUE), new Closed(0, kind, 0, floor))) {
            taken.add(segment.id());
        }
        taken.forEach((long segment) -> remove(segment));
        return taken.toLongArray();
    }
}
