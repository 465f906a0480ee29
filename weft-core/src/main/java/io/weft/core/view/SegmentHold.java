package io.weft.core.view;

import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.Objects;

/**
 * The view's fact about the segments that backups have yet to copy. Brokers keep their copies of those, even if they are gone.
 *
 * @param firstBatches segments of batches with lower ids have been copied
 * @param end no segment from this id on is needed
 */
@Sized
@Tag(0xBAC4B010)
public record SegmentHold(long firstBatches, long end) {
    public static final SegmentHold NONE = new SegmentHold(Long.MAX_VALUE, 0);
    public static final SegmentHold ALL = new SegmentHold(0, Long.MAX_VALUE);

    public static SegmentHold in(ClusterView view) {
        return Objects.requireNonNullElse(view.fact(SegmentHold.class), NONE);
    }

    public SegmentHold union(SegmentHold other) {
        return new SegmentHold(Math.min(firstBatches, other.firstBatches), Math.max(end, other.end));
    }

    public SegmentHold intersection(SegmentHold other) {
        return new SegmentHold(Math.max(firstBatches, other.firstBatches), Math.min(end, other.end));
    }
}
