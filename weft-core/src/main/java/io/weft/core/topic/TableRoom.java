package io.weft.core.topic;

import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.protocol.topic.Topic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes room in the table during one command, by dropping the records of deleted topics that hide nothing. */
final class TableRoom {
    enum Unit {
        BYTES,
        PARTITIONS,
        TOPICS
    }

    private final ClusterView view;
    private final TopicStore store;
    private final boolean checkOnly;
    private @Nullable List<String> candidates;

    TableRoom(ClusterView view, TopicStore store, boolean checkOnly) {
        this.view = view;
        this.store = store;
        this.checkOnly = checkOnly;
    }

    /** Returns whether so much can be freed. From format 5 on it drops nothing otherwise, nor for a change that is only checked. */
    boolean make(long wanted, Unit unit) {
        if (wanted <= 0) {
            return true;
        }
        long start = ArchiveBounds.logStart(view);
        if (!view.hasFormat(5)) {
            return makeInFormat4(used(unit) - wanted, unit, start);
        }
        candidates = candidates == null ? store.droppable(start) : candidates;
        int count = 0;
        long freed = 0;
        for (int i = 0; i < candidates.size() && freed < wanted; i++) {
            Topic topic = store.find(candidates.get(i));
            if (topic != null && store.mayDrop(topic, start)) {
                count++;
                freed += freedBy(topic, unit);
            }
        }
        if (freed < wanted) {
            // A search in vain reads every record, so a command makes only one.
            candidates = List.of();
            return false;
        }
        for (int i = 0; i < count && !checkOnly; i++) {
            store.dropAny(start);
        }
        return true;
    }

    private boolean makeInFormat4(long most, Unit unit, long start) {
        while (used(unit) > most) {
            if (!store.dropOldest(start)) {
                return false;
            }
        }
        return true;
    }

    private long used(Unit unit) {
        return switch (unit) {
            case BYTES -> store.bytes();
            case PARTITIONS -> store.deletedPartitions();
            case TOPICS -> store.deletedTopics();
        };
    }

    private static long freedBy(Topic topic, Unit unit) {
        return switch (unit) {
            case BYTES -> TopicStore.freedBytes(topic);
            case PARTITIONS -> topic.partitions();
            case TOPICS -> 1;
        };
    }
}
