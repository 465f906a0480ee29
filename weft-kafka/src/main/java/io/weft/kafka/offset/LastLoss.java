package io.weft.kafka.offset;

import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.Place;
import java.util.stream.LongStream;

/**
 * The offsets at which a consumer has passed the last record that a partition has lost before some place. A record has at most two: the
 * consecutive one that it got first, and its position once a recovery or a forced trim has renumbered it.
 *
 * <p>A consumer with a first offset goes back when it is given records, and so gets positions that it has passed before. Therefore a
 * loss is sure only below the first offset.
 *
 * @param least one past the record's first offset is at least this
 * @param most and at most this
 * @param present one past its present offset
 * @param latestFirst no consumer has been given a higher first offset
 * @param lowestPosition no consumer has been given a lower position as an offset, or an offset that follows one
 * @param rangeStart where the renumbered records begin, among which it lies
 */
public record LastLoss(long least, long most, long present, long latestFirst, long lowestPosition, long rangeStart) {
    /** For a record that has had only one offset. */
    static LastLoss ofOneOffset(Place place) {
        long offset = place.offsetAfterLast();
        return new LastLoss(offset, offset, offset, offset, offset, place.position());
    }

    static LastLoss before(Place place, Place end, Topic topic, int partition, Answer answer) {
        long lastLost = place.lastEnd() - 1;
        long present = place.offsetAfterLast();
        long range = answer.numbering().startOfRange(lastLost);
        long firstMessage = answer.mayLackBase() ? 0 : answer.firstMessage();
        long lowestPosition = range < 0
                ? present
                : LongStream.of(topic.firstCreated(), firstMessage, topic.floorWhenRenumbered(partition, range))
                        .reduce(range, Math::max);
        long rangeStart = range < 0 ? place.lastEnd() : range;
        boolean hasFormer = place.formerOffset() != 0;
        // Where nothing was counted, the last lost record is assumed just below the counts or the floor, with its
        // position as its offset.
        boolean isAssumed = place.lastEnd() <= answer.countedFrom() && present == place.lastEnd();
        // Before release 0.4, offsets were positions from the first.
        boolean wasByPosition =
                range == 0 && topic.firstCreated() == 0 && topic.base() > 0 && topic.renumbered() == null;
        if (!hasFormer && (wasByPosition || (range < 0 && !isAssumed))) {
            return new LastLoss(present, present, present, present, lowestPosition, rangeStart);
        }
        long base = Math.max(topic.base(), answer.numbering().baseAt(lastLost));
        long afterBase = lastLost >= answer.countedFrom() ? Math.min(lastLost, base) + 1 : 0;
        long least = Math.max(place.messages(), Math.max(afterBase, topic.forgottenEnd()));
        if (!hasFormer && (base > 0 || topic.firstCreated() < answer.countedFrom())) {
            return new LastLoss(least, present, present, present, lowestPosition, rangeStart);
        }
        // Before a topic's first range, its offsets counted its records, and any that have been given up since.
        long most = hasFormer ? Math.max(0, place.formerOffset()) : place.messages() + answer.givenUp();
        // The count lacks what a forced trim has taken after the place.
        long latestFirst = place.position() < answer.countedFrom()
                ? present
                : most + end.messages() - place.messages() + answer.givenUp();
        // If all records since the base may have been given up, the last one may be from an earlier numbering.
        long counted = most - answer.givenUp() > base ? most - answer.givenUp() : 0;
        return new LastLoss(
                Math.min(most, Math.max(least, counted)), most, present, latestFirst, lowestPosition, rangeStart);
    }

    Standing standingOf(long offset) {
        if (offset >= present || (offset >= most && offset <= latestFirst && offset < lowestPosition)) {
            return Standing.KEPT;
        }
        return offset < least ? Standing.LOST : Standing.UNSURE;
    }

    /**
     * Whether an offset has passed the record, if it is known to be a first one that counts from a base. A base that the range has
     * covered since is forgotten, and {@link #most} does not allow for it.
     */
    boolean isPassedByFirst(long offset, long base) {
        return offset >= most && offset <= latestFirst && (base == 0 || base < rangeStart);
    }
}
