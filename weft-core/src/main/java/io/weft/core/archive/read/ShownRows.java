package io.weft.core.archive.read;

import io.weft.core.archive.file.MergedRows;
import io.weft.core.archive.file.Rows;
import io.weft.protocol.batch.Body;
import io.weft.protocol.topic.Topic;
import java.util.HashMap;
import java.util.Map;

/** Those of a file's messages that no floor hides from a reader. */
final class ShownRows {
    private final Map<String, Topic> topics;

    /** See {@link Topic#floorOfTombstones}. */
    private final Map<String, Long> floorsOfTombstones = new HashMap<>();

    private final Body body = new Body();

    ShownRows(Map<String, Topic> topics, boolean acrossPartitions) {
        this.topics = topics;
        topics.values().stream()
                .filter(topic -> acrossPartitions && topic.floorOfTombstones() != Long.MAX_VALUE)
                .forEach(topic -> floorsOfTombstones.put(topic.name(), topic.floorOfTombstones()));
    }

    /** None lies below this position. */
    long from(String topic, int partition) {
        return Math.min(floor(topic, partition), floorsOfTombstones.getOrDefault(topic, Long.MAX_VALUE));
    }

    /** For a message that is not below {@link #from}. */
    boolean has(MergedRows message) {
        Rows rows = message.rows();
        return floorsOfTombstones.isEmpty()
                || message.position() >= floor(rows.topic(), rows.partition(message.row()))
                || rows.isTombstone(message.row(), body);
    }

    private long floor(String topic, int partition) {
        Topic known = topics.get(topic);
        return known == null ? Long.MAX_VALUE : known.floor(partition);
    }
}
