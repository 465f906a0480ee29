package io.weft.core.archive;

import io.weft.core.catalog.FirstRelief;
import io.weft.core.catalog.Retention;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.PromotionHoles;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.net.Loop;
import java.util.List;
import java.util.Optional;

/**
 * Cuts the log into ranges for one track of copies. The root does not know how many bytes a range holds, so it goes by the last one.
 *
 * <p>The whole log, and topics that are compacted or have their keys indexed, are copied within seconds. Other topics are copied only once the log's start comes near, so one
 * that keeps less than the log does is never copied. Without an object store, the log's oldest part is also copied before the disks fill.
 */
final class RangeCutter {
    /** What a range's files should take in segments. A few such fit in the disks' reserved space. */
    private static final long SEGMENT_RANGE_BYTES = 16L << 20;

    private static final long OBJECT_RANGE_BYTES = 128L << 20;
    private static final long FIRST_POSITIONS = 1 << 16;
    private static final int MOST_GROWTH = 4;
    private static final int MOST_LEASES = 256;
    private static final long LONGEST_WAIT_NS = 5 * Archiver.TICK_NS;

    /** While the log is being trimmed, copies stay between one and two such parts of it ahead. */
    private static final int LEAD_PARTS = 8;

    private final Loop loop;
    private final ArchiveRegistry archive;
    private final Task.Track track;
    private long positions = FIRST_POSITIONS;

    /** Up to here, even a short range is cut. */
    private long wanted;

    private long copiedNs;

    /** The same while the disks have room, for a trim that nobody has asked for yet. */
    private long ahead;

    /** When it may next look whether the disks are filling. */
    private long roomCheckNs;

    RangeCutter(Loop loop, ArchiveRegistry archive, Task.Track track) {
        this.loop = loop;
        this.archive = archive;
        this.track = track;
        this.copiedNs = loop.nowNs();
        this.roomCheckNs = copiedNs;
    }

    static long rangeBytes(boolean usesObjectStore) {
        return usesObjectStore ? OBJECT_RANGE_BYTES : SEGMENT_RANGE_BYTES;
    }

    void onCopied(long copiedPositions, long bytes) {
        double fitting = (double) copiedPositions * rangeBytes(archive.hasWholeLog()) / Math.max(1, bytes);
        double next = Math.min(fitting, (double) Math.max(positions, MOST_GROWTH * copiedPositions));
        positions = copiedPositions == 0 ? positions : (long) Math.max(1, next);
        copiedNs = loop.nowNs();
    }

    void onFull(Task task) {
        positions = Math.max(1, (task.to() - task.from()) / MOST_GROWTH);
    }

    /** The first range that is due and not leased. */
    Optional<Task> next() {
        long from = archive.copiedEnd(track);
        long end = archive.root.end();
        if (from >= end) {
            copiedNs = loop.nowNs();
            return Optional.empty();
        }
        List<Leases.Lease> leases = archive.leases.of(track);
        for (Leases.Lease lease : leases) {
            if (lease.task().from() > from) {
                return range(from, lease.task().from());
            }
            from = Math.max(from, lease.task().to());
        }
        stayAheadOfTrims(from, end);
        boolean isEager = track.kind() != Task.Kind.COPY_LAZILY;
        if (!isEager && !archive.hasWholeLog() && loop.nowNs() - roomCheckNs >= 0) {
            stayAheadOfFullDisks();
        }
        if (isEager && leases.isEmpty() && loop.nowNs() - copiedNs > LONGEST_WAIT_NS) {
            wanted = end;
        }
        long due =
                ahead > Math.max(from, wanted) && archive.catalog.firstRelief().hasRoom() ? ahead : wanted;
        return leases.size() >= MOST_LEASES
                ? Optional.empty()
                : range(from, isEager && end - from >= positions ? end : due);
    }

    private void stayAheadOfTrims(long from, long end) {
        Retention retention = archive.catalog.retention();
        boolean guardsDisks = track.kind() == Task.Kind.COPY_LOG || !archive.hasWholeLog();
        long start = guardsDisks ? archive.root.view().start() : ArchiveBounds.logStart(archive.root.view());
        long due = guardsDisks ? retention.due() : retention.dueWithoutSize();
        long lead = (end - due) / LEAD_PARTS;
        if (due > start && from < due + lead && wanted < due + lead) {
            wanted = due + 2 * lead;
        }
    }

    /** On full disks a copy has only half of the reserve, which others may have taken, and a trim needs the copy first. */
    private void stayAheadOfFullDisks() {
        FirstRelief relief = archive.catalog.firstRelief();
        boolean isNear = relief.isNear();
        ahead = isNear ? relief.position() : 0;
        roomCheckNs = loop.nowNs() + (isNear ? LONGEST_WAIT_NS : Archiver.TICK_NS);
    }

    /** A hole has nothing to copy, so a range that reaches one takes it whole. */
    private long endOfRange(long from) {
        return PromotionHoles.in(archive.root.view()).after(from + Math.min(positions, Long.MAX_VALUE - from));
    }

    /** A job counts the messages that it reads, so it must begin afresh after a hole in the whole log's files. It reads no gap. */
    private Optional<Task> range(long from, long wantedEnd) {
        long beforeGaps = archive.gaps.ranges().stream()
                .filter(gap -> gap.end() > from)
                .mapToLong(PositionRange::first)
                .reduce(wantedEnd, Math::min);
        long limit = archive.mending.holes().stream()
                .mapToLong(PositionRange::end)
                .filter(end -> end > from)
                .reduce(beforeGaps, Math::min);
        return limit > from
                ? Optional.of(new Task(track.kind(), track.series(), from, Math.min(limit, endOfRange(from))))
                : Optional.empty();
    }
}
