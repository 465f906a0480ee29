package io.weft.protocol.topicindex;

import io.weft.protocol.wire.Sized;
import java.util.List;

/**
 * A position, and what lies below it of the messages that a {@link Lookup} is about, trimmed ones included.
 *
 * @param offset that of a record at this position
 * @param lastEnd one past the position of the last message, or 0
 * @param offsetAfterLast one past its offset. It differs from {@code offset} only if the {@link Numbering} jumps between them
 * @param latestMs the highest timestamp, or {@link Long#MIN_VALUE}
 * @param slotEnds for {@link Lookup#bySlot}, each slot's {@code lastEnd}. It may be empty if all are 0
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
        List<Long> slotEnds) {
    /** The position of a place whose count is not exact. See {@link Lookup#between}, {@link Lookup#inSlots} and {@link Lookup#startIfKnown}. */
    public static final long BOUND = -1;

    public Place(
            long position, long offset, long messages, long bytes, long lastEnd, long offsetAfterLast, long latestMs) {
        this(position, offset, messages, bytes, lastEnd, offsetAfterLast, latestMs, List.of());
    }

    /** The same count at another position. */
    public Place at(long other, Numbering numbering) {
        return new Place(
                other,
                numbering.offsetAt(other, offsetAfterLast),
                messages,
                bytes,
                lastEnd,
                offsetAfterLast,
                latestMs,
                slotEnds);
    }

    public static Place ofOffset(long position, long offset) {
        return new Place(position, offset, 0, 0, 0, 0, Long.MIN_VALUE);
    }

    public static Place ofCount(long position, long messages) {
        return new Place(position, 0, messages, 0, 0, 0, Long.MIN_VALUE);
    }
}
