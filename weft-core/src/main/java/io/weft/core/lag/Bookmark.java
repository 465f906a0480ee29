package io.weft.core.lag;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a reader stands among some of one topic's messages.
 *
 * @param topic empty for the whole log, whose positions need no index to be counted
 * @param partition or {@link Lookup#WHOLE_TOPIC}
 * @param floor the messages below this position are deleted for this reader, whatever the log's start
 */
record Bookmark(String topic, int partition, Slots slots, long at, Kind kind, long floor) {
    static final int LOOKUPS = 3;

    /** What {@code at} is. */
    enum Kind {
        POSITION,

        /** Of a Kafka partition. */
        OFFSET,

        /** From here up to the floor, a partition hides messages that a bookmark of the whole topic counts as unread. */
        HIDDEN,

        /** From here up to the floor, a partition has messages that other bookmarks count as lost, but that were hidden before their reader began. */
        PASSED
    }

    /**
     * The index's answers to a bookmark's {@link #lookups}.
     *
     * @param uncountedEnd some of its messages below this may have been trimmed without being counted
     */
    record Found(Answer answer, long uncountedEnd, Place reader, Place firstKept, Place end) {}

    static Bookmark inWholeLog(long position) {
        return new Bookmark("", Lookup.WHOLE_TOPIC, Slots.ALL, position, Kind.POSITION, 0);
    }

    Bookmark from(long position) {
        return new Bookmark(topic, partition, slots, position, Kind.POSITION, floor);
    }

    /** Finds its first message from its position on. */
    Lookup first() {
        return partition == Lookup.WHOLE_TOPIC
                ? Lookup.firstInSlots(slots, at)
                : Lookup.atTime(partition, Long.MIN_VALUE, at);
    }

    List<Lookup> lookups(long below) {
        if (partition != Lookup.WHOLE_TOPIC && !slots.equals(Slots.ALL)) {
            return Stream.of(at, floor, Math.min(floor, below))
                    .map(to -> Lookup.between(partition, slots, at, to))
                    .toList();
        }
        return kind == Kind.OFFSET
                ? List.of(Lookup.atOffset(partition, at), Lookup.start(partition), countBelow(below))
                : List.of(countBelow(at), countBelow(floor), countBelow(below));
    }

    /** Names it in the root's notes. */
    long key() {
        long key = Topics.id(topic);
        for (long word : slots.words()) {
            key = HashCommon.murmurHash3(key ^ word);
        }
        return HashCommon.murmurHash3(HashCommon.murmurHash3(key ^ partition) ^ at);
    }

    /** How many of its messages lie before it, or -1 if the index has forgotten that. */
    long countBefore(Found found) {
        if (kind == Kind.HIDDEN || kind == Kind.PASSED) {
            return found.reader.messages();
        } else if (kind == Kind.POSITION) {
            if (isBound(found.reader) || (isBound(found.firstKept) && at < found.answer.keptFrom())) {
                return -1;
            }
            return at >= found.answer.keptFrom()
                    ? found.reader.messages()
                    : mayHaveLost(found) ? belowCounted(found) : trimmed(found);
        } else if (!mayHaveLost(found)) {
            return isBound(found.reader) ? -1 : found.reader.messages();
        }
        Numbering numbering = found.answer.numbering();
        long last = found.firstKept.lastEnd() - 1;
        boolean consecutive = at >= found.uncountedEnd && !numbering.isByPosition(last) && at >= numbering.baseAt(last);
        if (consecutive) {
            return trimmed(found) - (found.firstKept.offsetAfterLast() - at);
        }
        return numbering.isByPosition(at) ? belowCounted(found) : -1;
    }

    /** No trim notes a commit that an earlier release had passed. But then all that was counted lies after it. */
    private long belowCounted(Found found) {
        return at < found.answer.countedFrom() ? 0 : -1;
    }

    /** {@code before} is {@link #countBefore}, as it was while the index knew it, or -1. */
    Backlog backlog(Found found, long before, long below) {
        if (kind == Kind.HIDDEN || kind == Kind.PASSED) {
            return hidden(found);
        }
        long read = isBound(found.reader) && before >= 0 ? before : found.reader.messages();
        long unread = Math.max(
                0,
                isUnknown(found.end)
                        ? mostBelow(found.end, below) - at
                        : found.end.messages() - Math.max(read, trimmed(found)));
        boolean isExact = !isBound(found.end)
                && (mayHaveLost(found) ? !isBound(found.firstKept) : before >= 0 || !isBound(found.reader));
        if (!mayHaveLost(found)) {
            return new Backlog(unread, isExact, 0, true);
        }
        if (isExact && at >= found.uncountedEnd && before >= 0 && before < trimmed(found)) {
            return new Backlog(unread, true, trimmed(found) - before, true);
        }
        long most = endOfLoss(found) - at;
        return new Backlog(
                unread,
                isExact,
                isExact && at >= found.uncountedEnd ? Math.min(most, trimmed(found)) : most,
                false,
                kind != Kind.OFFSET
                        && at >= Math.max(found.uncountedEnd, found.answer.countedFrom())
                        && !isBound(found.firstKept));
    }

    /** Whether the archive may have unread messages from below where a recovery or a forced trim has had the index count afresh. */
    boolean mayHaveUncountedKept(Found found) {
        long from = kind == Kind.OFFSET ? found.reader.position() : at;
        return (kind == Kind.POSITION || kind == Kind.OFFSET)
                && Math.max(from, Math.max(floor, found.answer.keptFrom())) < found.answer.countedFrom();
    }

    /** Every uncounted position may hold one, and every counted message may be unread. */
    long mostUnread(Found found, long below) {
        long most = mostBelow(found.end, below) - at;
        long uncounted = Math.max(0, found.answer.countedFrom() - at);
        return Math.max(0, isBound(found.end) ? most : Math.min(most, uncounted + found.end.messages()));
    }

    /** What to add to the backlog in the whole topic. */
    private Backlog hidden(Found found) {
        long hidden = slots.equals(Slots.ALL) && isUnknown(found.firstKept)
                ? floor - at
                : trimmed(found) - found.reader.messages();
        long notUnread = Math.max(0, Math.min(hidden, found.end.messages() - found.reader.messages()));
        boolean isExact = !isBound(found.firstKept) && !isBound(found.reader);
        if (kind == Kind.PASSED) {
            return new Backlog(0, true, isExact ? -hidden : 0, isExact && at >= found.answer.keptFrom());
        }
        return new Backlog(isExact ? -notUnread : 0, isExact || notUnread == 0, hidden, isExact);
    }

    private boolean mayHaveLost(Found found) {
        return at < endOfLoss(found);
    }

    private long endOfLoss(Found found) {
        Place first = found.firstKept;
        long offset = isUnknown(first) ? first.mostOffset() : first.offsetAfterLast();
        long counted = kind == Kind.OFFSET ? offset : first.lastEnd();
        return Math.max(found.uncountedEnd, first.messages() == 0 && !isBound(first) ? 0 : counted);
    }

    private long mostBelow(Place end, long position) {
        return kind == Kind.OFFSET ? end.mostOffset() : Math.min(position, end.lastEnd());
    }

    private static boolean isUnknown(Place place) {
        return place.position() == Place.BOUND;
    }

    private static boolean isBound(Place place) {
        return !place.isExact();
    }

    private static long trimmed(Found found) {
        return found.firstKept.messages();
    }

    private Lookup countBelow(long position) {
        return partition == Lookup.WHOLE_TOPIC
                ? Lookup.inSlots(slots, position)
                : Lookup.atPosition(partition, position);
    }
}
