package io.weft.core.topicindex;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.index.Varints;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.wire.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One topic's {@link Count} for each partition and each slot, in a stretch of the log. A slot has only its messages and the
 * end of its last one.
 *
 * <p>It is stored as varints: {@code created}, {@code changedFrom}, the partitions and the slots. Each of those is its number
 * plus one and then its columns, and a 0 ends the list. Only those with messages are listed.
 */
final class TopicCounts {
    private static final int MESSAGES = 0;
    private static final int LAST_END = 1;
    private static final int BYTES = 2;
    private static final int SINCE_BASE = 3;
    private static final int LATEST_MS = 4;
    private static final int OWN_BYTES = 192;

    private final SparseRows partitions = new SparseRows(LATEST_MS + 1, 2);
    private final SparseRows slots = new SparseRows(LAST_END + 1, 4);
    private final long created;
    private final long changedFrom;
    private boolean lacksSlots;

    /**
     * @param created as in {@link Topic}: counts of a deleted topic of the same name have another
     * @param changedFrom the position of its first message after the sample before it
     */
    TopicCounts(long created, long changedFrom) {
        this.created = created;
        this.changedFrom = changedFrom;
    }

    boolean isOf(Topic topic) {
        return created == topic.created();
    }

    long changedFrom() {
        return changedFrom;
    }

    /** Whether some messages were counted by partition alone. Such counts are never stored. */
    boolean lacksSlots() {
        return lacksSlots;
    }

    int memoryBytes() {
        return OWN_BYTES + partitions.memoryBytes() + slots.memoryBytes();
    }

    /** Counts consecutive messages. {@code base} is the numbering's there, and {@code slot} is -1 if they have several. */
    void add(int partition, int slot, long position, int messages, int bytes, long latestMs, long base) {
        long[] page = partitions.pageOf(partition);
        int at = partitions.indexOf(partition);
        page[at + LATEST_MS] = page[at + MESSAGES] == 0 ? latestMs : Math.max(page[at + LATEST_MS], latestMs);
        page[at + SINCE_BASE] = messages + (page[at + LAST_END] > base ? page[at + SINCE_BASE] : 0);
        page[at + MESSAGES] += messages;
        page[at + LAST_END] = position + messages;
        page[at + BYTES] += bytes;
        if (slot < 0) {
            lacksSlots = true;
        } else {
            addToSlot(slot, messages, position + messages);
        }
    }

    Count of(Lookup lookup) {
        Slots chosen = lookup.slots();
        return chosen != null ? ofSlots(chosen) : ofPartition(lookup.partition());
    }

    /** It may be {@link Lookup#WHOLE_TOPIC}. */
    Count ofPartition(int partition) {
        if (partition == Lookup.WHOLE_TOPIC) {
            Count sum = Count.NONE;
            for (int each = 0; each < partitions.end(); each++) {
                sum = sum.beside(ofPartition(each));
            }
            return sum;
        }
        long messages = partitions.get(partition, MESSAGES);
        return messages == 0
                ? Count.NONE
                : new Count(
                        messages,
                        partitions.get(partition, BYTES),
                        partitions.get(partition, LAST_END),
                        partitions.get(partition, SINCE_BASE),
                        partitions.get(partition, LATEST_MS));
    }

    /** New counts, of the messages of {@code earlier} and then these. */
    TopicCounts after(@Nullable TopicCounts earlier, Numbering numbering) {
        TopicCounts sum = new TopicCounts(created, changedFrom);
        for (TopicCounts part : earlier == null ? List.of(this) : List.of(earlier, this)) {
            for (int partition = 0; partition < part.partitions.end(); partition++) {
                if (part.partitions.get(partition, MESSAGES) > 0) {
                    sum.set(partition, sum.ofPartition(partition).then(part.ofPartition(partition), numbering));
                }
            }
            for (int slot = 0; slot < part.slots.end(); slot++) {
                if (part.slots.get(slot, MESSAGES) > 0) {
                    sum.addToSlot(slot, part.slots.get(slot, MESSAGES), part.slots.get(slot, LAST_END));
                }
            }
        }
        return sum;
    }

    void write(ByteBuf out) {
        Varints.write(out, created);
        Varints.write(out, changedFrom);
        write(out, partitions, LATEST_MS + 1);
        write(out, slots, LAST_END + 1);
    }

    static TopicCounts read(ByteBuf in) {
        TopicCounts counts = new TopicCounts(Varints.read(in), Varints.read(in));
        read(in, counts.partitions, LATEST_MS + 1, Topic.MAX_PARTITIONS);
        read(in, counts.slots, LAST_END + 1, Slots.COUNT);
        return counts;
    }

    /** Neighbouring rows are alike, so each column is the difference from the row before. */
    private static void write(ByteBuf out, SparseRows rows, int width) {
        long[] previous = new long[width];
        for (int row = 0; row < rows.end(); row++) {
            if (rows.get(row, MESSAGES) > 0) {
                Varints.write(out, row + 1L);
                for (int column = 0; column < width; column++) {
                    Varints.writeSigned(out, rows.get(row, column) - previous[column]);
                    previous[column] = rows.get(row, column);
                }
            }
        }
        Varints.write(out, 0);
    }

    private static void read(ByteBuf in, SparseRows rows, int width, int mostRows) {
        long[] values = new long[width];
        for (long number = Varints.read(in); number != 0; number = Varints.read(in)) {
            MalformedException.require(number > 0 && number <= mostRows, "a sample has no such partition or slot");
            for (int column = 0; column < width; column++) {
                values[column] += Varints.readSigned(in);
            }
            int row = (int) number - 1;
            System.arraycopy(values, 0, rows.pageOf(row), rows.indexOf(row), width);
        }
    }

    private Count ofSlots(Slots chosen) {
        long messages = 0;
        long lastEnd = 0;
        for (int slot = 0; slot < slots.end(); slot++) {
            if (chosen.has(slot)) {
                messages += slots.get(slot, MESSAGES);
                lastEnd = Math.max(lastEnd, slots.get(slot, LAST_END));
            }
        }
        return new Count(messages, 0, lastEnd, 0, Long.MIN_VALUE);
    }

    private void addToSlot(int slot, long messages, long lastEnd) {
        long[] page = slots.pageOf(slot);
        int at = slots.indexOf(slot);
        page[at + MESSAGES] += messages;
        page[at + LAST_END] = lastEnd;
    }

    private void set(int partition, Count count) {
        long[] page = partitions.pageOf(partition);
        int at = partitions.indexOf(partition);
        page[at + MESSAGES] = count.messages();
        page[at + LAST_END] = count.lastEnd();
        page[at + BYTES] = count.bytes();
        page[at + SINCE_BASE] = count.sinceBase();
        page[at + LATEST_MS] = count.latestMs();
    }
}
