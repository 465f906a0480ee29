package io.weft.kafka.fetch;

import io.weft.kafka.common.LruMap;
import io.weft.protocol.memory.MemoryShare;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * What searches for offsets have learned, so that a retry or a search for a later time goes on from there. Any thread may use
 * it. It keeps a few marks for each partition, and at its bound drops the one with the earliest time but one.
 */
final class Searched {
    private static final int MARKS = 8;
    private static final int ENTRY_BYTES = 224;
    private static final int MARK_BYTES = 80;

    /** For each time, a position below which every record's timestamp is earlier. */
    private final LruMap<Key, TreeMap<Long, Long>> marks;

    /** For each partition, the highest latest offset that was given out without knowing that a record lies just below it. */
    private final LruMap<TopicPartition, Long> guessedEnds;

    /** Users with other rights see other records in the whole log. */
    record Key(TopicPartition partition, int partitions, long readScope) {}

    /** The marks may take two such parts of the share, and the ends one. */
    Searched(MemoryShare share, int parts) {
        marks = new LruMap<>(share, share.limitBytes() / parts * 2, (key, known) -> true);
        guessedEnds = new LruMap<>(share, share.limitBytes() / parts, (partition, end) -> true);
    }

    synchronized long guessedEnd(TopicPartition partition) {
        return Objects.requireNonNullElse(guessedEnds.get(partition), 0L);
    }

    synchronized void guessed(TopicPartition partition, long end) {
        long highest = Math.max(end, guessedEnd(partition));
        guessedEnds.makeRoom(ENTRY_BYTES);
        guessedEnds.put(partition, highest, ENTRY_BYTES);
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
