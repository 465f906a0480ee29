package io.weft.testing.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;

/** The offsets that Kafka's clients must see, worked out from the whole log in the plainest way. */
final class OffsetModel {
    private final Map<TopicPartition, List<Entry>> partitions = new HashMap<>();
    private final Map<String, Entry> byValue = new HashMap<>();
    private final long jumpFrom;
    private final long jumpTo;

    /** A record. Its timestamp is -1 if that is not known. */
    record Entry(TopicPartition partition, long position, long offset, long timestampMs, String value) {}

    /** Between these two positions offsets are positions, as before an upgrade or around what a recovery gave up. */
    OffsetModel(long jumpFrom, long jumpTo) {
        this.jumpFrom = jumpFrom;
        this.jumpTo = jumpTo;
    }

    /** Records come in the log's order. */
    void add(TopicPartition partition, long position, long timestampMs, String value) {
        List<Entry> records = partitions.computeIfAbsent(partition, absent -> new ArrayList<>());
        long next = records.isEmpty() ? 0 : records.get(records.size() - 1).offset + 1;
        long offset = position < jumpFrom ? next : position < jumpTo ? position : Math.max(next, jumpTo);
        Entry entry = new Entry(partition, position, offset, timestampMs, value);
        records.add(entry);
        byValue.put(value, entry);
    }

    Entry withValue(String value) {
        return Objects.requireNonNull(byValue.get(value), value);
    }

    List<Entry> of(TopicPartition partition) {
        return partitions.getOrDefault(partition, List.of());
    }

    List<Entry> between(TopicPartition partition, long fromPosition, long toPosition) {
        return of(partition).stream()
                .filter(entry -> entry.position >= fromPosition && entry.position < toPosition)
                .toList();
    }

    /** The first records at or above an offset. */
    List<Entry> from(TopicPartition partition, long offset, int most) {
        return of(partition).stream()
                .filter(entry -> entry.offset >= offset)
                .limit(most)
                .toList();
    }

    /** One past the offset of its last record below a position, or 0. */
    long afterLast(TopicPartition partition, long position) {
        return between(partition, 0, position).stream()
                .mapToLong(entry -> entry.offset + 1)
                .max()
                .orElse(0);
    }
}
