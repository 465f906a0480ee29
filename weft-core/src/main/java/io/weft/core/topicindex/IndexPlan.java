package io.weft.core.topicindex;

import io.weft.core.view.ClusterView;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.Objects;

/**
 * The view's fact that tells indexers what to count. It exists from format 4 on.
 *
 * @param generation rises when what has been counted is void, and the log is counted again from its start
 * @param countedFrom messages below this position may have been trimmed without being counted
 * @param skippedTo 0 unless some of those may have been given consecutive offsets. Then it is the same, or from format 5 on the position
 *     of a forced trim that a recovery has passed. The counts that outlived that recovery still lack messages below it
 * @param numbering that of every topic, besides its base. Its last range is open until an upgrade's older messages are counted
 * @param trimPoint the position whose counts a trim waits for, if it is above the log's start
 * @param trimNumber rises with each new trim point
 * @param askedAt the log's end when the trim point was named, or 0 before format 5
 * @param isAhead whether it was named before it was due, at an empty epoch where the indexers take a sample
 */
@Sized
@Tag(0x4A7C19E2)
public record IndexPlan(
        long generation,
        long countedFrom,
        long skippedTo,
        Numbering numbering,
        long trimPoint,
        long trimNumber,
        @Added long askedAt,
        @Added boolean isAhead) {
    static final IndexPlan NONE = new IndexPlan(0, 0, 0, Numbering.DENSE, 0, 0, 0, false);

    public static IndexPlan in(ClusterView view) {
        return Objects.requireNonNullElse(view.fact(IndexPlan.class), NONE);
    }

    /** Whether records get consecutive offsets by now. It never turns false again. */
    public boolean hasOffsets() {
        return generation > 0 && !numbering.isByPosition(Long.MAX_VALUE - 1);
    }

    IndexPlan withTrimPoint(long position, long end, boolean ahead) {
        return new IndexPlan(generation, countedFrom, skippedTo, numbering, position, trimNumber + 1, end, ahead);
    }

    IndexPlan withNumbering(Numbering next) {
        return new IndexPlan(generation, countedFrom, skippedTo, next, trimPoint, trimNumber, askedAt, isAhead);
    }

    IndexPlan skippingTo(long position) {
        return new IndexPlan(generation, position, position, numbering, trimPoint, trimNumber, askedAt, isAhead);
    }

    /** The same in a recovery. It keeps a forced trim's position, which shows by the numbering of what it skipped. */
    IndexPlan recoveredAt(long position) {
        long forced = numbering.isByPosition(skippedTo - 1) ? skippedTo : position;
        return new IndexPlan(generation, position, forced, numbering, trimPoint, trimNumber, askedAt, isAhead);
    }

    /** Where the last forced trim or recovery that lost counts has left the log's start, or 0. */
    long endOfSkipped() {
        return skippedTo > 0 ? countedFrom : 0;
    }

    /** Whether a count that ends at a position may have been cut short by a forced trim, before a recovery. */
    boolean isShortSinceForcedTrim(long lastEnd) {
        return lastEnd < skippedTo && skippedTo < countedFrom;
    }

    boolean hasRenumbered() {
        return generation > 1;
    }

    boolean hasRenumberedTwice() {
        return generation > 2;
    }

    IndexPlan inNextGeneration() {
        return new IndexPlan(
                generation + 1, countedFrom, skippedTo, numbering, trimPoint, trimNumber, askedAt, isAhead);
    }

    Numbering numberingOf(Topic topic) {
        return numbering.after(topic.firstCreated()).plus(0, topic.base());
    }
}
