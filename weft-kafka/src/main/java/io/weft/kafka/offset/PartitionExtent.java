package io.weft.kafka.offset;

import io.weft.client.Bounds;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import java.util.stream.LongStream;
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
 * @param former the offsets that would be in range if a recovery or a forced trim had not renumbered its records
 * @param renumberedFrom no consumer has been given a lower offset that is the position of a lost record, or follows one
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
        Former former,
        long renumberedFrom,
        boolean isEndCounted) {
    /** Stands for an offset that the index cannot tell, as during an upgrade. */
    public static final long UNKNOWN = -1;

    static final Numbering BY_POSITION = new Numbering(new long[] {0, Long.MAX_VALUE});

    /**
     * A consumer whose offset is from before a renumbering has lost a record if that is below {@code least}, and none if it is {@code most}
     * or above. The counts that would tell of those between are gone. No such offset is above {@code latest}.
     */
    public record Former(long least, long most, long latest) {
        static final Former NONE = new Former(0, 0, -1);
    }

    /** Two extents with equal schemes put every record into the same partition, at the same offset. */
    public record Scheme(long created, int partitions, Numbering numbering) {}

    PartitionExtent(@Nullable Topic topic, Numbering numbering, long logStart, Place start, Place end, Place found) {
        this(topic, numbering, logStart, start, end, found, Numbering.DENSE, Former.NONE, 0, true);
    }

    static PartitionExtent counted(Topic topic, int partition, Answer answer, Place start, Place end, Place found) {
        Former former = former(topic, answer, start, end.messages() - start.messages());
        return new PartitionExtent(
                topic,
                answer.numbering(),
                answer.start(),
                start,
                end,
                found,
                answer.numberingOfFiles(),
                former,
                renumberedFrom(topic, partition, answer, start),
                end.lastEnd() != answer.countedFrom());
    }

    private static long renumberedFrom(Topic topic, int partition, Answer answer, Place start) {
        long from = answer.numbering().startOfRange(start.lastEnd() - 1);
        return from < 0
                ? start.offsetAfterLast()
                : LongStream.of(topic.firstCreated(), answer.firstMessage(), topic.floorWhenRenumbered(partition, from))
                        .reduce(from, Math::max);
    }

    private static Former former(Topic topic, Answer answer, Place start, long kept) {
        long lastLost = start.lastEnd() - 1;
        long range = answer.numbering().startOfRange(lastLost);
        // Where nothing was counted, the worst is assumed of the last lost record.
        boolean isAssumed = start.lastEnd() == answer.countedFrom() && start.offsetAfterLast() == start.lastEnd();
        // Before release 0.4, offsets were positions from the first.
        boolean wasByPosition =
                range == 0 && topic.firstCreated() == 0 && topic.base() > 0 && topic.renumbered() == null;
        if (start.formerOffset() == 0 && (wasByPosition || (range < 0 && !isAssumed))) {
            return Former.NONE;
        }
        long base = Math.max(topic.base(), answer.numbering().baseAt(lastLost));
        long afterBase = lastLost >= answer.countedFrom() ? Math.min(lastLost, base) + 1 : 0;
        long least = Math.max(start.messages(), Math.max(afterBase, topic.forgottenEnd()));
        if (start.formerOffset() == 0 && (base > 0 || topic.firstCreated() < answer.countedFrom())) {
            return new Former(least, start.offsetAfterLast(), start.offsetAfterLast());
        }
        // Before a topic's first range, its offsets counted its records, and any that have been given up since.
        long most = start.formerOffset() == 0 ? start.messages() + answer.givenUp() : Math.max(0, start.formerOffset());
        return new Former(Math.min(most, Math.max(least, most - answer.givenUp())), most, most + kept);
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
                : Math.max(start.mostOffset(), Math.min(renumberedFrom, latest()));
    }

    /**
     * Whether it has lost a record at or after an offset. One that a kept record had before it was renumbered is excused, unless a
     * consumer may have been given the same number since. So is one that is {@link #isInDoubt in doubt}.
     */
    public boolean hasLostFrom(long offset) {
        boolean isExcused = wasKeptRecords(offset) && offset < renumberedFrom;
        return offset < start.offsetAfterLast() && !isExcused && !isInDoubt(offset);
    }

    /** Whether an offset from before the renumbering has lost nothing, but would be taken for a lost record's new one. */
    public boolean isTakenByLostRecord(long earlierOffset) {
        return wasKeptRecords(earlierOffset) && hasLostFrom(earlierOffset);
    }

    private boolean wasKeptRecords(long offset) {
        return offset >= former.most && offset <= former.latest;
    }

    /**
     * Whether the counts are gone that would tell if an offset has lost a record. It then goes on at the first kept one, since "out of
     * range" sends a consumer to the end by default.
     */
    public boolean isInDoubt(long offset) {
        long least = Math.max(former.least, isFoundBeforeLoss() ? found.formerOffset() : 0);
        return offset >= least && offset < Math.min(former.most, start.offsetAfterLast());
    }

    /** Whether the offset that was looked up leads to a record from before a forced trim's loss, and passes none that is known to be lost. */
    public boolean keepsBeforeLoss(long offset) {
        return isFoundBeforeLoss()
                && (found.offsetAfterLast() <= offset || isInDoubt(offset))
                && offset <= found.offset();
    }

    private boolean isFoundBeforeLoss() {
        return found.position() != Place.BOUND && found.position() < start.position();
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
