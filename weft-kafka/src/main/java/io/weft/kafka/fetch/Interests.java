package io.weft.kafka.fetch;

import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Partitions;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that have been fetched from this listener lately. Blocks keep only their messages, so the cache reaches
 * much further back than if it held the whole log. Any thread may use it.
 *
 * <p>A partition is in every selection from the version at which it was added, for as long as any walk holds it. Only
 * one that nobody holds can be forgotten. That is done early when they outgrow their memory.
 */
final class Interests {
    private static final int ENTRY_BYTES = 160;

    private final Map<Key, Entry> entries = new HashMap<>();
    private final MemoryShare share;
    private final LongSupplier clockNs;
    private final long maxEntries;
    private int keptEntries;
    private long version;
    private int epoch = Integer.MIN_VALUE;
    /** Blocks of earlier versions may have messages that a recovery has given up. */
    private long epochSince;

    private @Nullable Selection selection;
    private long sweptNs;

    /** A deleted topic can come back with another number of partitions. One that has gained some is kept whole. */
    private record Key(TopicPartition name, int partitions) {
        static Key of(Partition partition) {
            Topic topic = partition.extent.topic();
            return topic != null && topic.spans().size() == 1
                    ? new Key(partition.name, topic.partitions())
                    : new Key(new TopicPartition(partition.topic, 0), 1);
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
    record Selection(long version, int epoch, boolean everything, Map<String, boolean[]> partitions, Filter filter) {
        boolean has(String topic, int partitioning) {
            return everything || names(topic, partitioning);
        }

        /** Whether the partition is fetched for itself, and not only as a part of the whole log. */
        boolean names(String topic, int partitioning) {
            boolean[] wanted = partitions.get(topic);
            return wanted != null && wanted[partitioning % wanted.length];
        }
    }

    Interests(MemoryShare share, int parts, LongSupplier clockNs) {
        this.clockNs = clockNs;
        this.sweptNs = clockNs.getAsLong();
        this.share = share;
        this.maxEntries = share.limitBytes() / parts / ENTRY_BYTES;
    }

    /** Returns the version from which selections have all of these, and are of that leader epoch or a later one. */
    synchronized long hold(List<? extends Partition> partitions, int leaderEpoch) {
        if (leaderEpoch > epoch) {
            epoch = leaderEpoch;
            epochSince = ++version;
        }
        long since = epochSince;
        int before = entries.size();
        for (Partition partition : partitions) {
            Entry entry = entries.computeIfAbsent(Key.of(partition), absent -> new Entry(++version));
            entry.holders++;
            entry.usedSinceSweep = true;
            since = Math.max(since, entry.since);
        }
        share.take((long) ENTRY_BYTES * (entries.size() - before));
        if (entries.size() > keptEntries + maxEntries) {
            sweep(true);
        }
        return since;
    }

    synchronized void release(List<? extends Partition> partitions) {
        partitions.forEach(partition -> Objects.requireNonNull(entries.get(Key.of(partition))).holders--);
    }

    synchronized Selection selection() {
        if (clockNs.getAsLong() - sweptNs > Times.FORGET_NS) {
            sweep(false);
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
            selection =
                    new Selection(version, epoch, wanted.containsKey(TopicTable.WHOLE_LOG), wanted, filterFor(wanted));
        }
        return selection;
    }

    private static Filter filterFor(Map<String, boolean[]> wanted) {
        if (wanted.containsKey(TopicTable.WHOLE_LOG) || wanted.size() > Filter.MAX_TOPICS) {
            return Filter.ALL;
        }
        Filter byTopic = new Filter(List.copyOf(wanted.keySet()), Slots.ALL);
        return wanted.size() > Filter.MAX_TOPICS_WITH_PARTITIONS
                ? byTopic
                : byTopic.with(byTopic.topics().stream()
                        .map(topic -> Objects.requireNonNull(wanted.get(topic)))
                        .map(fetched -> Partitions.where(fetched.length, partition -> fetched[partition]))
                        .toList());
    }

    private void sweep(boolean early) {
        int before = entries.size();
        sweptNs = clockNs.getAsLong();
        entries.values().removeIf(entry -> entry.holders == 0 && (early || !entry.usedSinceSweep));
        entries.values().forEach(entry -> entry.usedSinceSweep = false);
        keptEntries = (int)
                entries.values().stream().filter(entry -> entry.holders > 0).count();
        share.giveBack((long) ENTRY_BYTES * (before - entries.size()));
        selection = null;
    }
}
