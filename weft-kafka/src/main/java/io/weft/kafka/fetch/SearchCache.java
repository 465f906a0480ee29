package io.weft.kafka.fetch;

import io.weft.kafka.offset.PartitionExtent;
import io.weft.protocol.memory.LruMap;
import io.weft.protocol.memory.MemoryShare;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What searches for offsets have learned, so that a retry or a search for a later time goes on from there. Any thread may use
 * it. It keeps a few marks for each partition, and at its bound drops the one with the earliest time but one.
 */
final class SearchCache {
    private static final int MARKS = 8;
    private static final int ENTRY_BYTES = 224;
    private static final int MARK_BYTES = 80;

    /** For each time, a position below which every record's timestamp is earlier. */
    private final LruMap<Key, TreeMap<Long, Long>> marks;

    /** For each partition, a range of positions after its last record, in which it has none. */
    private final LruMap<Key, Range> vacancies;

    private record Range(long from, long to) {}

    /** For each partition, the last answer. */
    private final LruMap<Key, Found> answers;

    /** Users with other rights see other records in the whole log, and another history has others too. */
    record Key(TopicPartition partition, long created, long readScope, int leaderEpoch) {}

    /** The first record whose timestamp has reached {@code timeMs}. */
    record Found(long timeMs, PartitionExtent.Scheme scheme, long position, long offset, long timestampMs) {}

    /** The marks may take two such parts of the share, and the ranges and answers half of one each. */
    SearchCache(MemoryShare share, int parts) {
        marks = new LruMap<>(share, share.limitBytes() / parts * 2, (key, known) -> true);
        vacancies = new LruMap<>(share, share.limitBytes() / parts / 2, (key, range) -> true);
        answers = new LruMap<>(share, share.limitBytes() / parts / 2, (key, found) -> true);
    }

    synchronized @Nullable Found answer(Key key) {
        return answers.get(key);
    }

    synchronized void found(Key key, Found found) {
        answers.makeRoom(ENTRY_BYTES);
        answers.put(key, found, ENTRY_BYTES);
    }

    /** The start of a range that reaches up to a position, and has no record. */
    synchronized long vacantFrom(Key key, long position) {
        Range range = vacancies.get(key);
        return range != null && position <= range.to ? Math.min(position, range.from) : position;
    }

    synchronized void vacant(Key key, long from, long to) {
        Range known = vacancies.get(key);
        if (known == null || from <= known.to || known.to - known.from <= to - from) {
            vacancies.makeRoom(ENTRY_BYTES);
            vacancies.put(key, new Range(vacantFrom(key, from), to), ENTRY_BYTES);
        }
    }

    synchronized long from(Key key, long timeMs) {
        return marksOf(key).headMap(timeMs, true).values().stream().reduce(0L, Math::max);
    }

    synchronized void reached(Key key, long timeMs, long position) {
        TreeMap<Long, Long> known = marksOf(key);
        if (known.size() == MARKS && !known.containsKey(timeMs)) {
            known.remove(known.higherKey(known.firstKey()));
        }
        known.merge(timeMs, position, Math::max);
        marks.makeRoom(ENTRY_BYTES + MARK_BYTES);
        marks.put(key, known, ENTRY_BYTES + known.size() * MARK_BYTES);
    }

    private TreeMap<Long, Long> marksOf(Key key) {
        return Objects.requireNonNullElseGet(marks.get(key), TreeMap::new);
    }
}
