package io.weft.core.topicindex;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.index.Varints;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One topic's {@link Count} for each partition, and its {@link SlotCounts}, in a stretch of the log. Partitions take memory a few
 * at a time, so a wide and quiet topic is small.
 *
 * <p>It is stored as varints: {@code firstCreated}, {@code changedFrom}, {@code created}, {@code sinceCreated}, from version 2 on {@code firstMessage}, the partitions that have messages, a 0, and the slots after their
 * length. A partition is its number plus one, and for each of its five columns the difference from the partition before.
 */
final class TopicCounts {
    private static final int MESSAGES = 0;
    private static final int LAST_END = 1;
    private static final int BYTES = 2;
    private static final int SINCE_BASE = 3;
    private static final int LATEST_MS = 4;
    private static final int COLUMNS = 5;
    private static final int PAGE_PARTITIONS = 4;
    private static final int PAGE_BYTES = 16 + PAGE_PARTITIONS * COLUMNS * Long.BYTES;
    private static final long[][] NO_PAGES = {};

    /** With its entries in maps. */
    private static final int OWN_BYTES = 384;

    private final SlotCounts slots = new SlotCounts();
    private final long firstCreated;
    private final long changedFrom;

    /** When the name was last taken for a topic, and how many of the messages have come since. */
    private long created;

    private long sinceCreated;
    /** No message lies below this position. Version 1 has 0. */
    private long firstMessage;

    private long[][] pages = NO_PAGES;
    private int pagesInUse;
    private boolean lacksSlots;

    /** {@code changedFrom} is the position of its first message after the sample before it. */
    TopicCounts(Topic topic, long changedFrom) {
        this(topic.firstCreated(), changedFrom, topic.created());
        firstMessage = changedFrom;
    }

    private TopicCounts(long firstCreated, long changedFrom, long created) {
        this.firstCreated = firstCreated;
        this.changedFrom = changedFrom;
        this.created = created;
    }

    /** Also if they are of a deleted topic whose counts go on in this one. */
    boolean isOf(Topic topic) {
        return firstCreated == topic.firstCreated();
    }

    /** Call it before adding messages by a later record of the topic. */
    void follow(Topic topic) {
        sinceCreated = messagesSince(topic.created());
        created = topic.created();
    }

    long firstMessage() {
        return firstMessage;
    }

    long changedFrom() {
        return changedFrom;
    }

    /** Whether some messages were counted by partition alone. Such counts are never stored. */
    boolean lacksSlots() {
        return lacksSlots;
    }

    int memoryBytes() {
        return OWN_BYTES + pages.length * Integer.BYTES + pagesInUse * PAGE_BYTES + slots.memoryBytes();
    }

    /** Counts consecutive messages. {@code base} is the numbering's there, and {@code slot} is -1 if they have several. */
    void add(int partition, int slot, long position, int messages, int bytes, long latestMs, long base) {
        long[] page = pageOf(partition);
        int at = indexOf(partition);
        page[at + LATEST_MS] = page[at + MESSAGES] == 0 ? latestMs : Math.max(page[at + LATEST_MS], latestMs);
        page[at + SINCE_BASE] = messages + (page[at + LAST_END] > base ? page[at + SINCE_BASE] : 0);
        page[at + MESSAGES] += messages;
        page[at + LAST_END] = position + messages;
        page[at + BYTES] += bytes;
        sinceCreated += position >= created ? messages : 0;
        if (slot < 0) {
            lacksSlots = true;
        } else {
            slots.add(slot, messages, position + messages);
        }
    }

    Count of(Lookup lookup, Topic topic) {
        if (lookup.equals(Lookup.TOTAL)) {
            return new Count(messagesSince(topic.created()), 0, 0, 0, Long.MIN_VALUE);
        }
        Slots chosen = lookup.slots();
        return chosen != null ? slots.of(chosen) : ofPartition(lookup.partition());
    }

    /** It may be {@link Lookup#WHOLE_TOPIC}. */
    Count ofPartition(int partition) {
        if (partition == Lookup.WHOLE_TOPIC) {
            return used().mapToObj(this::ofPartition).reduce(Count.NONE, Count::beside);
        } else if (!isUsed(partition)) {
            return Count.NONE;
        }
        long[] page = pageOf(partition);
        int at = indexOf(partition);
        return new Count(
                page[at + MESSAGES],
                page[at + BYTES],
                page[at + LAST_END],
                page[at + SINCE_BASE],
                page[at + LATEST_MS]);
    }

    /** New counts, of the messages of {@code earlier} and then these. */
    TopicCounts after(@Nullable TopicCounts earlier, Numbering numbering) {
        TopicCounts sum =
                new TopicCounts(firstCreated, changedFrom, Math.max(created, earlier == null ? 0 : earlier.created));
        List<TopicCounts> parts = earlier == null ? List.of(this) : List.of(earlier, this);
        sum.firstMessage = parts.get(0).firstMessage;
        for (TopicCounts part : parts) {
            part.used().forEach(each -> sum.set(each, sum.ofPartition(each).then(part.ofPartition(each), numbering)));
            sum.sinceCreated += part.messagesSince(sum.created);
        }
        sum.slots.setToSum(parts.stream().map(part -> part.slots).toList());
        return sum;
    }

    void write(ByteBuf out) {
        Varints.write(out, firstCreated);
        Varints.write(out, changedFrom);
        Varints.write(out, created);
        Varints.write(out, sinceCreated);
        Varints.write(out, firstMessage);
        long[] previous = new long[COLUMNS];
        used().forEach(partition -> {
            Varints.write(out, partition + 1L);
            for (int column = 0; column < COLUMNS; column++) {
                long value = pageOf(partition)[indexOf(partition) + column];
                Varints.writeSigned(out, value - previous[column]);
                previous[column] = value;
            }
        });
        Varints.write(out, 0);
        slots.write(out);
    }

    static TopicCounts read(ByteBuf in, int version) {
        TopicCounts counts = new TopicCounts(Varints.read(in), Varints.read(in), Varints.read(in));
        counts.sinceCreated = Varints.read(in);
        counts.firstMessage = version > 1 ? Varints.read(in) : 0;
        long[] values = new long[COLUMNS];
        for (long number = Varints.read(in); number != 0; number = Varints.read(in)) {
            MalformedException.require(number > 0 && number <= Topic.MAX_PARTITIONS, "a sample has no such partition");
            for (int column = 0; column < COLUMNS; column++) {
                values[column] += Varints.readSigned(in);
            }
            int partition = (int) number - 1;
            System.arraycopy(values, 0, counts.pageOf(partition), indexOf(partition), COLUMNS);
        }
        counts.slots.read(in);
        return counts;
    }

    private long messagesSince(long creation) {
        return creation == created ? sinceCreated : 0;
    }

    private IntStream used() {
        return IntStream.range(0, pages.length * PAGE_PARTITIONS).filter(this::isUsed);
    }

    private boolean isUsed(int partition) {
        int number = partition / PAGE_PARTITIONS;
        return number < pages.length && pages[number] != null && pages[number][indexOf(partition) + MESSAGES] > 0;
    }

    private long[] pageOf(int partition) {
        int number = partition / PAGE_PARTITIONS;
        if (number >= pages.length) {
            pages = Arrays.copyOf(pages, Math.max(number + 1, pages.length * 3 / 2));
        }
        if (pages[number] == null) {
            pages[number] = new long[PAGE_PARTITIONS * COLUMNS];
            pagesInUse++;
        }
        return pages[number];
    }

    private static int indexOf(int partition) {
        return partition % PAGE_PARTITIONS * COLUMNS;
    }

    private void set(int partition, Count count) {
        long[] page = pageOf(partition);
        int at = indexOf(partition);
        page[at + MESSAGES] = count.messages();
        page[at + LAST_END] = count.lastEnd();
        page[at + BYTES] = count.bytes();
        page[at + SINCE_BASE] = count.sinceBase();
        page[at + LATEST_MS] = count.latestMs();
    }
}
