package io.weft.core.catalog;

import io.weft.core.view.ClusterView;
import io.weft.protocol.index.OrderedBatch;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The view's fact that says which bytes recoveries have given up: all of each listed segment but its first bytes.
 *
 * @param segments in rising order
 * @param endPosition no position from here on refers to such bytes
 * @param endEpoch nor does any epoch from here on
 */
@Tag(0x65B5AED8)
public record GivenUp(long[] segments, int[] keptBytes, long endPosition, long endEpoch) {
    public static final GivenUp NOTHING = new GivenUp(new long[0], new int[0], 0, 0);

    public static GivenUp of(ClusterView view) {
        return Objects.requireNonNullElse(view.fact(GivenUp.class), NOTHING);
    }

    /** Whether any of a segment's bytes below an offset were given up. */
    public boolean lacks(long segment, int end) {
        int index = Arrays.binarySearch(segments, segment);
        return index >= 0 && end > keptBytes[index];
    }

    public boolean lacks(RecordRef record) {
        return lacks(record.segment(), record.end());
    }

    public boolean lacks(OrderedBatch batch) {
        return lacks(batch.segment, batch.offset + batch.length);
    }

    public GivenUp plus(List<Cut> cuts, long newEndPosition, long newEndEpoch) {
        SortedMap<Long, Integer> kept = new TreeMap<>();
        for (int i = 0; i < segments.length; i++) {
            kept.put(segments[i], keptBytes[i]);
        }
        cuts.forEach(cut -> kept.put(cut.segment(), cut.keptBytes()));
        return new GivenUp(
                kept.keySet().stream().mapToLong(id -> id).toArray(),
                kept.values().stream().mapToInt(bytes -> bytes).toArray(),
                newEndPosition,
                newEndEpoch);
    }

    /** What is left of a segment, and the nodes that have all of that. */
    public record Cut(long segment, int keptBytes, int[] nodes) {}
}
