package io.weft.protocol.topicindex;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import java.util.List;

/**
 * A position, and what lies below it of the messages that a {@link Lookup} is about, trimmed ones included.
 *
 * @param offset that of a record at this position
 * @param bytes in files that compaction has been through, an upper bound
 * @param lastEnd one past the position of the last message, or 0
 * @param offsetAfterLast one past its offset. It differs from {@code offset} only if the {@link Numbering} jumps between them
 * @param latestMs the highest timestamp, or {@link Long#MIN_VALUE}
 * @param slotEnds for {@link Lookup#bySlot}, each slot's {@code lastEnd}. It may be empty if all are 0
 * @param offsetBound if it is above {@code offsetAfterLast}, the place lies among messages that compaction has dropped. Its counts and
 *     ends are then lower bounds, and {@code offsetAfterLast} may really be this high
 * @param formerOffset if not 0, the {@code offsetAfterLast} from before its records were numbered by position, or {@link #FORMERLY_0}
 */
@Sized
public record Place(
        long position,
        long offset,
        long messages,
        long bytes,
        long lastEnd,
        long offsetAfterLast,
        long latestMs,
        List<Long> slotEnds,
        @Added long offsetBound,
        @Added long formerOffset) {
    /** The position of a place whose count is not exact. See {@link Lookup#between}, {@link Lookup#inSlots} and {@link Lookup#startIfKnown}. */
    public static final long BOUND = -1;

    public static final long FORMERLY_0 = -1;

    public Place(
            long position, long offset, long messages, long bytes, long lastEnd, long offsetAfterLast, long latestMs) {
        this(position, offset, messages, bytes, lastEnd, offsetAfterLast, latestMs, List.of(), 0);
    }

    public Place(
            long position,
            long offset,
            long messages,
            long bytes,
            long lastEnd,
            long offsetAfterLast,
            long latestMs,
            List<Long> slotEnds,
            long offsetBound) {
        this(position, offset, messages, bytes, lastEnd, offsetAfterLast, latestMs, slotEnds, offsetBound, 0);
    }

    /** Whether no further message can lie below it. */
    public boolean isExact() {
        return position != BOUND && offsetBound <= offsetAfterLast;
    }

    /** No message below it has this offset or a higher one. None that is kept has one from {@code offsetAfterLast} up to this. */
    public long mostOffset() {
        return Math.max(offsetAfterLast, offsetBound);
    }

    /** The same, given an exact count that lies at or beyond it. */
    public Place notBeyond(Place later) {
        return withBounds(latestMs, Math.min(offsetBound, later.offsetAfterLast));
    }

    /** The same count at another position. */
    public Place at(long other, Numbering numbering) {
        return withOffsets(other, numbering.offsetAt(other, offsetAfterLast), offsetAfterLast, formerOffset);
    }

    /** A stored count under a numbering that may have gained ranges since. Those reach to the end of all that was stored. */
    public Place renumbered(Numbering now) {
        boolean hasMoved = lastEnd > offsetAfterLast && now.isByPosition(lastEnd - 1);
        return withOffsets(
                position,
                now.offsetOfStored(position, offset),
                hasMoved ? lastEnd : offsetAfterLast,
                hasMoved ? offsetAfterLast : formerOffset);
    }

    /** For a count that lacks some of the messages below it. */
    public Place ofAnyTime() {
        return withBounds(Long.MAX_VALUE, offsetBound);
    }

    /** For a place that may lie before the message that was sought. */
    public Place asBound() {
        return withBounds(latestMs, Long.MAX_VALUE);
    }

    public Place formerly(long offsetBefore) {
        return withOffsets(position, offset, offsetAfterLast, offsetBefore == 0 ? FORMERLY_0 : offsetBefore);
    }

    /** One that only files could tell. Its counts are 0, and its {@code lastEnd} and {@link #mostOffset} are upper bounds. */
    public static Place unknown(long mostEnd, long mostOffset) {
        return new Place(BOUND, 0, 0, 0, mostEnd, 0, Long.MAX_VALUE, List.of(), mostOffset);
    }

    public static Place ofOffset(long position, long offset) {
        return new Place(position, offset, 0, 0, 0, 0, Long.MIN_VALUE);
    }

    public static Place ofCount(long position, long messages) {
        return new Place(position, 0, messages, 0, 0, 0, Long.MIN_VALUE);
    }

    private Place withOffsets(long at, long offsetThere, long afterLast, long former) {
        return new Place(at, offsetThere, messages, bytes, lastEnd, afterLast, latestMs, slotEnds, offsetBound, former);
    }

    private Place withBounds(long timeMs, long bound) {
        return new Place(
                position, offset, messages, bytes, lastEnd, offsetAfterLast, timeMs, slotEnds, bound, formerOffset);
    }
}
