package io.weft.core.segment;

import java.util.List;

/** A segment that is not closed yet: who writes it, and on which incarnations it was registered. */
public record SegmentInfo(long id, Kind kind, Replica writer, List<Replica> replicas, boolean closing) {
    /** What a segment holds. All but batches may use the reserved disk space. */
    public enum Kind {
        BATCHES,
        SLICES,
        CHECKPOINTS,
        EPOCHS,
        /** Samples of the topic index, from format 4 on. Their marks are positions. */
        TOPIC_INDEX,
        /** Files of the archive, from format 4 on. Each has segments of its own, which are deleted by id and have no floor. */
        ARCHIVE
    }

    /** A node under one incarnation. */
    public record Replica(int node, long incarnation) {}
}
