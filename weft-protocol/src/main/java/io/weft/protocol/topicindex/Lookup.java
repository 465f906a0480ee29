package io.weft.protocol.topicindex;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.wire.Sized;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a {@link Place} among some of a topic's messages. What is not found gives the end.
 *
 * @param partition whose messages count, or {@link #WHOLE_TOPIC}, for which offsets mean nothing
 * @param slots if given, only the messages of these slots count
 * @param from nothing below this position is found
 */
@Sized
public record Lookup(Kind kind, int partition, @Nullable Slots slots, long value, long from) {
    public static final int WHOLE_TOPIC = -1;

    /** Only the number of the topic's messages, without those of deleted topics of its name. Other lookups count them too. */
    public static final Lookup TOTAL = end(Integer.MIN_VALUE);

    /** What {@code value} is. The ordinal is on the wire, so new kinds go last. */
    public enum Kind {
        START,
        POSITION,
        OFFSET,
        TIME,
        KEPT_BYTES,
        BATCH
    }

    /** The partitions, if they have floors of their own, and otherwise the whole topic as one. */
    public static int[] partsByFloor(Topic topic) {
        return topic.floors().length == 0
                ? new int[] {WHOLE_TOPIC}
                : IntStream.range(0, topic.partitions()).toArray();
    }

    /** Where the kept messages begin: at the log's start, or at the partition's floor. */
    public static Lookup start(int partition) {
        return new Lookup(Kind.START, partition, null, 0, 0);
    }

    /** The same, but rather than wait for the archive it gives {@link Place#BOUND} for a position. */
    public static Lookup startIfKnown(int partition) {
        return new Lookup(Kind.START, partition, null, 1, 0);
    }

    /** Whether what it seeks is among messages with these counts, given that one of them lies at or after its position. */
    public boolean isPassedBy(long offsetAfterLast, long latestMs, long bytesLeft) {
        return switch (kind) {
            case START, POSITION, BATCH -> true;
            case OFFSET -> offsetAfterLast > value;
            case TIME -> latestMs >= value;
            case KEPT_BYTES -> bytesLeft < value;
        };
    }

    public boolean isForPosition() {
        return kind == Kind.POSITION || kind == Kind.START;
    }

    /** Whether it seeks the first message from a position on. Its place is then exact only if that message is known to be there. */
    public boolean isForFirst() {
        return kind == Kind.TIME && value == Long.MIN_VALUE;
    }

    /** Its messages below this position are hidden. */
    public long floorIn(Topic topic) {
        return partition < 0 ? topic.floor() : topic.floor(partition);
    }

    /** As far as the index has counted. */
    public static Lookup end(int partition) {
        return atPosition(partition, Long.MAX_VALUE);
    }

    /** A position below the answer's {@code keptFrom} gives that. Floors do not apply. */
    public static Lookup atPosition(int partition, long position) {
        return new Lookup(Kind.POSITION, partition, null, position, 0);
    }

    /** As {@link #atPosition}, but it also finds the offset, and nothing else, of a trimmed batch that its Kafka producer may send again. */
    public static Lookup ofBatch(int partition, long position) {
        return new Lookup(Kind.BATCH, partition, null, position, 0);
    }

    /**
     * As {@link #atPosition}, for some slots of the whole topic. It counts no bytes and no times. In the archive it has a lower bound, at {@link Place#BOUND},
     * whose {@code lastEnd} is exact only where the kept messages begin.
     */
    public static Lookup inSlots(Slots slots, long position) {
        return new Lookup(Kind.POSITION, WHOLE_TOPIC, slots.equals(Slots.ALL) ? null : slots, position, 0);
    }

    /** Asks for {@link Place#slotEnds} at a position. */
    public static Lookup bySlot(long position) {
        return new Lookup(Kind.POSITION, WHOLE_TOPIC, Slots.ALL, position, 0);
    }

    /**
     * Counts only the kept messages between two positions that are both in a partition and in some slots. That takes a replay. If
     * the stretch is too long for one, the place has an upper bound, and {@link Place#BOUND} for a position.
     */
    public static Lookup between(int partition, Slots slots, long from, long to) {
        return new Lookup(Kind.POSITION, partition, slots, to, from);
    }

    /** The first kept record whose offset is this or higher. */
    public static Lookup atOffset(int partition, long offset) {
        return new Lookup(Kind.OFFSET, partition, null, offset, 0);
    }

    /**
     * The first kept record from a position on whose timestamp is this or later. If a record below that position is as late,
     * the place may be an earlier one, from which the caller reads on.
     */
    public static Lookup atTime(int partition, long timestampMs, long from) {
        return new Lookup(Kind.TIME, partition, null, timestampMs, from);
    }

    /** The first kept message of some slots from a position on. In the archive, the place may be an earlier one. It needs format 6. */
    public static Lookup firstInSlots(Slots slots, long from) {
        return new Lookup(Kind.TIME, WHOLE_TOPIC, slots.equals(Slots.ALL) ? null : slots, Long.MIN_VALUE, from);
    }

    /** The last record from which on there are at least so many bytes, or else the first that is kept. */
    public static Lookup keeping(int partition, long bytes) {
        return new Lookup(Kind.KEPT_BYTES, partition, null, bytes, 0);
    }
}
