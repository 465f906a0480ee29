package io.weft.kafka.offset;

import io.weft.client.Bounds;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import org.jspecify.annotations.Nullable;

/**
 * What one partition holds, as of one moment. Whoever reads the log from one of its places, up to its end, can count the
 * offset of every record on the way.
 *
 * @param topic null for the whole log
 * @param start where its kept records begin
 * @param end how far it is known
 * @param found the answer to the query's lookup, or else the start
 * @param ofFiles what to apply to the offsets in the archive's files
 * @param beforeStart the last record that it has lost
 * @param beforeFound the same below {@code found}, if that lies in the files from before a forced trim's loss
 * @param isEndCounted otherwise the index has lost the count, and the last record may have a lower offset than the end says
 */
public record PartitionExtent(
        @Nullable Topic topic,
        Numbering numbering,
        long logStart,
        Place start,
        Place end,
        Place found,
        Numbering ofFiles,
        LastLoss beforeStart,
        @Nullable LastLoss beforeFound,
        boolean isEndCounted) {
    /** Stands for an offset that the index cannot tell, as during an upgrade. */
    public static final long UNKNOWN = -1;

    static final Numbering BY_POSITION = new Numbering(new long[] {0, Long.MAX_VALUE});

    /** Two extents with equal schemes put every record into the same partition, at the same offset. */
    public record Scheme(long created, int partitions, Numbering numbering) {}

    PartitionExtent(@Nullable Topic topic, Numbering numbering, long logStart, Place start, Place end, Place found) {
        this(topic, numbering, logStart, start, end, found, Numbering.DENSE, LastLoss.ofOneOffset(start), null, true);
    }

    static PartitionExtent counted(Topic topic, int partition, Answer answer, Place start, Place end, Place found) {
        boolean isBeforeLoss = found.position() != Place.BOUND && found.position() < start.position();
        return new PartitionExtent(
                topic,
                answer.numbering(),
                answer.start(),
                start,
                end,
                found,
                answer.numberingOfFiles(),
                LastLoss.before(start, end, topic, partition, answer),
                isBeforeLoss ? LastLoss.before(found, end, topic, partition, answer) : null,
                end.lastEnd() != answer.countedFrom());
    }

    /** One whose offsets are positions, and of which nothing else is known. */
    static PartitionExtent byPosition(@Nullable Topic topic, Bounds log, long floor, long earliest, long latest) {
        long start = Math.max(floor, log.start());
        Place first = place(start, earliest, Long.MAX_VALUE);
        return new PartitionExtent(
                topic,
                BY_POSITION,
                log.start(),
                first,
                place(Math.max(start, log.end()), latest, Long.MAX_VALUE),
                first);
    }

    static Place place(long position, long afterLast, long latestMs) {
        return new Place(position, position, 0, 0, afterLast == UNKNOWN ? position : afterLast, afterLast, latestMs);
    }

    /**
     * One past the last record that it has lost, or {@link #UNKNOWN} if the query did not need that. Records that compaction has dropped
     * count as lost if they may lie below its start, so that it never falls. If that record was hidden before it was renumbered, this
     * also passes the gap up to the floor of that time, where an offset would be taken for an earlier one.
     */
    public long earliest() {
        return start.position() == Place.BOUND
                ? UNKNOWN
                : Math.max(start.mostOffset(), Math.min(beforeStart.lowestPosition(), latest()));
    }

    /** Whether a consumer at an offset has lost a record below the start. */
    public Standing standingOf(long offset) {
        return beforeStart.standingOf(offset);
    }

    /** The same for the offset that was looked up, which may lead to files from before that loss. Then only earlier losses count. */
    public Standing standingOfFound(long offset) {
        return beforeFound != null && leadsBelowStart(offset) ? beforeFound.standingOf(offset) : standingOf(offset);
    }

    /** From where to read for the offset that was looked up. Where offsets are positions, it is its own place, and elsewhere never beyond that. */
    public Place placeOfFound(long offset) {
        return leadsBelowStart(offset) ? found : from(offset);
    }

    /** Whether an offset from before a renumbering has lost nothing, though a fetch could not tell. It counts from {@code base}. */
    public boolean isSureOnlyAsEarlier(long offset, long base) {
        return standingOf(offset) == Standing.UNSURE && beforeStart.isPassedByFirst(offset, base);
    }

    private boolean leadsBelowStart(long offset) {
        return beforeFound != null && offset <= found.offset() && standingOf(offset) != Standing.KEPT;
    }

    /** One past its last record, or {@link #UNKNOWN}. */
    public long latest() {
        return end.offsetAfterLast();
    }

    /**
     * The offsets from the earliest up to this one are in range. It is above the latest only where offsets are about to jump,
     * and an earlier release or history may have left a group there.
     */
    public long highest() {
        return end.offset();
    }

    public Scheme scheme() {
        return topic == null ? new Scheme(0, 1, numbering) : new Scheme(topic.created(), topic.partitions(), numbering);
    }

    /** From where to read for a record that lies at or after a position. */
    public Place from(long position) {
        Place known = found.position() < start.position() ? start : found;
        return known.position() < position && numbering.isByPosition(position)
                ? place(position, UNKNOWN, Long.MAX_VALUE)
                : known;
    }

    /** The offset at which it parts from a history that ended at a position. The query must have looked that position up.
     * Among records that compaction has dropped it is the highest that it can be. No consumer misses a record by that. */
    long offsetAtFork(long position) {
        if (position > end.position() || numbering.isByPosition(position - 1)) {
            return Math.min(position, highest());
        }
        // If records beyond the fork have been trimmed, its offset is gone too. Whoever stands there has lost them, and
        // is told so.
        return Math.min(position, found.mostOffset() - (found.lastEnd() > position ? 1 : 0));
    }
}
