package io.weft.kafka.fetch;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * What searches by time have learned, so that a retry or a search for a later time goes on from there. Any thread may use
 * it. It keeps a few marks for each partition, and at its bound drops the one with the earliest time but one.
 */
final class Searched {
    private static final int MARKS = 8;

    /** For each time, a position below which every record's timestamp is earlier. */
    private final Map<Key, TreeMap<Long, Long>> marks = new HashMap<>();

    /** Users with other rights see other records in the whole log. */
    record Key(TopicPartition partition, int partitions, long readScope) {}

    synchronized long from(Key key, long timeMs) {
        return marks.getOrDefault(key, new TreeMap<>()).headMap(timeMs, true).values().stream()
                .reduce(0L, Math::max);
    }

    synchronized void reached(Key key, long timeMs, long position) {
        TreeMap<Long, Long> known = marks.computeIfAbsent(key, absent -> new TreeMap<>());
        if (known.size() == MARKS && !known.containsKey(timeMs)) {
            known.remove(known.higherKey(known.firstKey()));
        }
        known.merge(timeMs, position, Math::max);
    }
}
