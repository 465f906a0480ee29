package io.weft.kafka.fetch;

import io.weft.kafka.topic.TopicTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that have been fetched from this listener lately. Blocks keep only their messages, so the cache reaches
 * much further back than if it held the whole log. Any thread may use it.
 *
 * <p>A partition is in every selection from the version at which it was added, for as long as any walk holds it. Only
 * one that nobody holds can be forgotten. There are no more entries than the cluster has partitions.
 */
final class Interests {
    private static final long FORGET_NS = 60_000_000_000L;

    private final Map<Key, Entry> entries = new HashMap<>();
    private long version;
    private @Nullable Selection selection;
    private long sweptNs = System.nanoTime();

    /** A deleted topic can come back with another number of partitions. */
    private record Key(TopicPartition name, int partitions) {
        static Key of(Partition partition) {
            return new Key(partition.name, partition.partitions);
        }
    }

    private static final class Entry {
        final long since;
        int holders;
        boolean usedSinceSweep;

        Entry(long since) {
            this.since = since;
        }
    }

    /** Which messages a block keeps. It never changes. */
    record Selection(long version, boolean everything, Map<String, boolean[]> partitions) {
        boolean has(String topic, int routing) {
            boolean[] wanted = partitions.get(topic);
            return everything || (wanted != null && wanted[routing % wanted.length]);
        }
    }

    /** Returns the version from which selections have all of these. */
    synchronized long hold(List<? extends Partition> partitions) {
        long since = 0;
        for (Partition partition : partitions) {
            Entry entry = entries.computeIfAbsent(Key.of(partition), absent -> new Entry(++version));
            entry.holders++;
            entry.usedSinceSweep = true;
            since = Math.max(since, entry.since);
        }
        return since;
    }

    synchronized void release(List<? extends Partition> partitions) {
        partitions.forEach(partition -> Objects.requireNonNull(entries.get(Key.of(partition))).holders--);
    }

    synchronized Selection selection() {
        if (System.nanoTime() - sweptNs > FORGET_NS) {
            sweptNs = System.nanoTime();
            entries.values().removeIf(entry -> entry.holders == 0 && !entry.usedSinceSweep);
            entries.values().forEach(entry -> entry.usedSinceSweep = false);
            selection = null;
        }
        if (selection == null || selection.version() != version) {
            Map<String, boolean[]> wanted = new HashMap<>();
            for (Key key : entries.keySet()) {
                boolean[] ofTopic = wanted.computeIfAbsent(key.name.topic(), absent -> new boolean[key.partitions]);
                if (ofTopic.length == key.partitions) {
                    ofTopic[key.name.partition()] = true;
                } else {
                    wanted.put(key.name.topic(), new boolean[] {true});
                }
            }
            selection = new Selection(version, wanted.containsKey(TopicTable.WHOLE_LOG), wanted);
        }
        return selection;
    }
}
