package io.weft.core.topicindex;

import io.weft.protocol.topicindex.Numbering;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What some messages add up to: those of a partition, a topic or some slots, in a stretch of the log.
 *
 * @param lastEnd one past the last one's position, or 0
 * @param sinceBase how many of them lie at or above the last one's {@link Numbering#baseAt base}
 * @param slotEnds each slot's {@code lastEnd}, if that was asked for
 */
record Count(long messages, long bytes, long lastEnd, long sinceBase, long latestMs, List<Long> slotEnds) {
    static final Count NONE = new Count(0, 0, 0, 0, Long.MIN_VALUE);

    Count(long messages, long bytes, long lastEnd, long sinceBase, long latestMs) {
        this(messages, bytes, lastEnd, sinceBase, latestMs, List.of());
    }

    static Count ofMessage(long position, int bytes, long timestampMs) {
        return new Count(1, bytes, position + 1, 1, timestampMs);
    }

    /** With the messages of a later stretch. */
    Count then(Count later, Numbering numbering) {
        if (later.messages == 0) {
            return this;
        }
        boolean sameBase = lastEnd > numbering.baseAt(later.lastEnd - 1);
        return new Count(
                messages + later.messages,
                bytes + later.bytes,
                later.lastEnd,
                later.sinceBase + (sameBase ? sinceBase : 0),
                Math.max(latestMs, later.latestMs),
                slotEnds.isEmpty()
                        ? later.slotEnds
                        : IntStream.range(0, slotEnds.size())
                                .mapToObj(slot -> Math.max(slotEnds.get(slot), later.slotEnds.get(slot)))
                                .toList());
    }

    /** With those of another partition or slot in the same stretch. */
    Count beside(Count other) {
        return new Count(
                messages + other.messages,
                bytes + other.bytes,
                Math.max(lastEnd, other.lastEnd),
                0,
                Math.max(latestMs, other.latestMs));
    }

    long offsetAfterLast(Numbering numbering) {
        return messages == 0 || numbering.isByPosition(lastEnd - 1)
                ? lastEnd
                : numbering.baseAt(lastEnd - 1) + sinceBase;
    }
}
