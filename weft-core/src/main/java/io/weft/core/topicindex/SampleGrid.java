package io.weft.core.topicindex;

import io.weft.protocol.time.Times;

/**
 * Where an indexer takes its samples: at the multiples of a power of two, which it adjusts to get a few a second. Indexers follow
 * one log, so they come to the same positions, and a trim to one of those needs no replay.
 */
final class SampleGrid {
    private static final long SHORTEST_NS = 2 * Times.TICK_NS;
    private static final long LONGEST_NS = 5 * Times.TICK_NS;

    /** Large samples are taken less often, so that they come to about this much. */
    private static final int BYTES_A_POSITION = 2;

    /** A log that is trimmed has at least so many samples, however short it is kept. */
    private static final int SAMPLES_IN_LOG = 4;

    /** Fewer positions than this are replayed in about one round trip. */
    private static final long SHORT_REPLAY = 512;

    private final long leastStride;
    private long mostStride = Long.MAX_VALUE;
    private long stride;
    private long passed;
    private long trimPoint;
    private long takenNs;
    private long takenBytes;
    private boolean isBusy;

    SampleGrid(long leastPositions, long position, long nowNs) {
        this.leastStride = Long.highestOneBit(leastPositions);
        this.stride = leastStride;
        this.passed = position;
        this.takenNs = nowNs;
    }

    /** For trims. It is 1 if the log is too slow for them to wait for a sample. */
    long stride() {
        return isBusy ? stride : 1;
    }

    /** Whether a trim waits for a sample up to this position that can still be taken. */
    boolean isTrimDueAt(long position) {
        return passed < trimPoint && trimPoint <= position;
    }

    /** The trim point or else the last of its positions up to this one, or -1 if that has been passed. */
    long dueAt(long position) {
        long last = isTrimDueAt(position) ? trimPoint : position & -stride;
        return last > passed ? last : -1;
    }

    /** Adds a trim's position, and keeps the samples close enough that a log of this length can be trimmed at them. */
    void fitTo(long trimPoint, long keptPositions) {
        this.trimPoint = trimPoint;
        mostStride = Math.max(SHORT_REPLAY, Long.highestOneBit(keptPositions / SAMPLES_IN_LOG));
        stride = Math.min(stride, mostStride);
    }

    /** No sample can be taken at this position or below any more. */
    void pass(long position) {
        passed = Math.max(passed, position);
    }

    void onTaken(long nowNs) {
        long intervalNs = nowNs - takenNs;
        long fitting = intervalNs < SHORTEST_NS ? stride * 2 : intervalNs > LONGEST_NS ? stride / 2 : stride;
        stride = Math.max(fitting, Math.max(leastStride, Long.highestOneBit(takenBytes / BYTES_A_POSITION)));
        stride = Math.min(stride, mostStride);
        takenNs = nowNs;
        isBusy = intervalNs < 2 * LONGEST_NS;
    }

    void onStored(long bytes) {
        takenBytes = bytes;
    }
}
