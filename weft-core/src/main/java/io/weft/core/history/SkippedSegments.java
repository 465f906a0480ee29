package io.weft.core.history;

import io.weft.core.view.ClusterView;
import io.weft.protocol.wire.Tag;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * A fact of the view: the segment ids that this history has passed over. Each leader term begins by skipping a random number
 * of them. So a root that was rolled back does not give out the ids that it has forgotten, and a copy of such a segment
 * proves the rollback however late its broker starts.
 *
 * @param bounds the first id and the end of each of the latest runs, rising
 */
@Tag(0x29D47E63)
public record SkippedSegments(long[] bounds) {
    public static final SkippedSegments NONE = new SkippedSegments(new long[0]);

    /** The oldest run is dropped for a new one. A copy in it then counts as that of a segment that is gone. */
    private static final int MAX_RUNS = 256;

    public static SkippedSegments in(ClusterView view) {
        return Objects.requireNonNullElse(view.fact(SkippedSegments.class), NONE);
    }

    /** Those of the segments that the root of a view has never registered. */
    public static long[] unregistered(ClusterView view, long[] segments) {
        SkippedSegments skipped = in(view);
        return Arrays.stream(segments)
                .filter(segment -> segment >= view.nextSegment() || skipped.has(segment))
                .toArray();
    }

    public SkippedSegments plus(long first, long end) {
        if (bounds.length > 0 && bounds[bounds.length - 1] == first) {
            long[] longer = bounds.clone();
            longer[longer.length - 1] = end;
            return new SkippedSegments(longer);
        }
        return new SkippedSegments(LongStream.concat(LongStream.of(bounds), LongStream.of(first, end))
                .skip(bounds.length == 2 * MAX_RUNS ? 2 : 0)
                .toArray());
    }

    private boolean has(long segment) {
        int found = Arrays.binarySearch(bounds, segment);
        int boundsUpToIt = found >= 0 ? found + 1 : -found - 1;
        return boundsUpToIt % 2 == 1;
    }
}
