package io.weft.core.writer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides a writer's chunks among open segments on different copy sets, by smooth weighted round robin. A choice for each segment would not do:
 * a quick broker's whole stream is more than a slow one's link can take, even for the second that a segment lasts.
 */
final class SegmentBalancer {
    private List<OpenSegment> segments = List.of();
    private double[] weights = {};

    void setSegments(List<OpenSegment> inUse) {
        segments = inUse;
        weights = new double[inUse.size()];
    }

    boolean has(OpenSegment segment) {
        return segments.contains(segment);
    }

    /** The segment whose turn it is, of those that are writable and have no late replica. Null if there is none. */
    @Nullable
    OpenSegment next(int bytes, long nowNs) {
        double total = 0;
        for (int i = 0; i < weights.length; i++) {
            OpenSegment segment = segments.get(i);
            weights[i] = segment.writable && !segment.hasLateReplica() ? segment.weight(nowNs) : 0;
            total += weights[i];
        }
        OpenSegment next = null;
        for (int i = 0; i < weights.length; i++) {
            OpenSegment segment = segments.get(i);
            if (weights[i] > 0) {
                segment.dueBytes += bytes * weights[i] / total;
                next = next == null || segment.dueBytes > next.dueBytes ? segment : next;
            }
        }
        if (next != null) {
            next.dueBytes -= bytes;
        }
        return next;
    }
}
